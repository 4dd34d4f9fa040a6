package io.tallyhouse.catalog.client.copy;

import com.google.common.collect.Lists;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.Commit;
import io.tallyhouse.model.catalog.Commits;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.SnapshotDraft;
import io.tallyhouse.model.catalog.TablePaths;
import io.tallyhouse.model.catalog.TableRef;
import io.tallyhouse.model.store.ObjectStore;
import io.tallyhouse.model.store.StoredObject;
import io.tallyhouse.replication.platform.Messages;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** Lands the commits of a {@link TableCopier}, whose files may be too many to hold in memory. */
public record BatchedCommits(Commits commits, ObjectStore store) {
    /** This only schedules the sweep for what a failed copy leaves, so a copy may take longer. */
    public static final Duration COPYING_TIME = Duration.ofHours(1);

    /** @param batchPaths of objects that each hold a {@link SnapshotDraft} with some of its one snapshot's files */
    public void land(TableId table, Commit commit, List<String> batchPaths) {
        if (batchPaths.isEmpty()) {
            commits.commit(TableRef.byId(table), commit);
            return;
        }
        List<String> batches = Lists.transform(batchPaths, path -> TablePaths.key(table, path));
        commits.commitFromBackup(table, commit, Lists.transform(batches, this::filesIn));
        store.deleteAll(store.findAll(batches).stream()
                .flatMap(Optional::stream)
                .map(StoredObject::version)
                .toList());
    }

    private List<FileEntry> filesIn(String batch) {
        // An earlier copy of this request may just have ended, which the next will see.
        StoredObject object =
                store.find(batch).orElseThrow(() -> Failure.UNAVAILABLE.because("the store does not have " + batch));
        return Messages.parse(SnapshotDraft.parser(), store.readWhole(object.sized()))
                .getAddList();
    }
}
