package io.tallyhouse.iceberg.render;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.tallyhouse.data.pruning.Misfiling;
import io.tallyhouse.iceberg.metadata.TableEra;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.ChangeScan;
import io.tallyhouse.model.catalog.FileKind;
import io.tallyhouse.model.catalog.TableLayout;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListSet;

/**
 * Refuses engines a snapshot with a file that release 0.1.0 put in the wrong partition. No manifest can describe such a
 * file, so a filter would miss its rows. See journal/bugs/rows-filed-in-the-other-era.md.
 */
final class MisfiledSnapshots {
    private static final int REMEMBERED_TABLES = 10_000;
    private static final int REMEMBERED_SNAPSHOTS = 16;

    /** By table, some snapshots that have no such file. Only what was added since needs a look. */
    private final Cache<TableEra, NavigableSet<Long>> sound =
            Caffeine.newBuilder().maximumSize(REMEMBERED_TABLES).build();

    void requireSound(TableId table, TableLayout layout, long snapshotId, ChangePages changes) {
        NavigableSet<Long> known =
                sound.get(TableEra.of(table, layout.definition()), _ -> new ConcurrentSkipListSet<>());
        long after = Objects.requireNonNullElse(known.floor(snapshotId), 0L);
        if (after == snapshotId) {
            return;
        }
        Map<Integer, Misfiling> bySpec = new HashMap<>();
        changes.forEach(ChangeScan.Direction.ADDED, after, snapshotId, file -> {
            Misfiling misfiling =
                    bySpec.computeIfAbsent(file.getSpecId(), id -> new Misfiling(layout.spec(id), layout.schema()));
            if (file.getKind() == FileKind.DATA && misfiling.suspects(file)) {
                throw Failure.UNSUPPORTED.because(("'%s' has rows of another partition, which an engine would miss:"
                                + " read this snapshot in SQL, or a later one once compaction or an UPDATE has rewritten the file")
                        .formatted(file.getPath()));
            }
        });
        if (known.size() >= REMEMBERED_SNAPSHOTS) {
            known.pollFirst();
        }
        known.add(snapshotId);
    }
}
