package io.tallyhouse.catalog.table;

import com.google.common.collect.Comparators;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.catalog.ChangeScan;
import io.tallyhouse.model.catalog.Commit;
import io.tallyhouse.model.catalog.CommitResult;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.FilePage;
import io.tallyhouse.model.catalog.Operation;
import io.tallyhouse.model.catalog.Pins;
import io.tallyhouse.model.catalog.RequestKey;
import io.tallyhouse.model.catalog.SnapshotDraft;
import io.tallyhouse.model.catalog.TableRef;
import io.tallyhouse.model.catalog.Tables;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import org.slf4j.LoggerFactory;

/** Commits the difference between the head and an earlier snapshot, catching up with writers as it goes. */
final class Restore {
    private static final int MAX_ATTEMPTS = 50;
    private static final Duration LEASE = Duration.ofMinutes(30);

    private final Tables tables;
    private final Pins pins;
    private final TableRef table;
    private final long snapshotId;

    /** By path, what the snapshot has and {@link #head} lacks, and the other way round. */
    private final Map<String, FileEntry> missing = new LinkedHashMap<>();

    private final Set<String> surplus = new LinkedHashSet<>();
    private long head;

    Restore(Tables tables, Pins pins, TableRef table, long snapshotId) {
        this.tables = tables;
        this.pins = pins;
        this.table = table;
        this.snapshotId = snapshotId;
        this.head = snapshotId;
    }

    CommitResult run(List<RequestKey> keys, Function<Commit, CommitResult> committer) {
        long pin = pins.pin(table, OptionalLong.of(snapshotId), Comparators.min(LEASE, pins.longestLife()))
                .getNumber();
        try {
            for (int attempt = 1; ; attempt++) {
                catchUp(tables.head(table).getSnapshotId());
                // Without the pin, files of the snapshot might have gone unnoticed.
                pins.find(table.id(), pin);
                try {
                    return committer.apply(commit(keys));
                } catch (RequestException refused) {
                    if (refused.failure() != Failure.CONFLICT) {
                        throw refused;
                    }
                    if (attempt == MAX_ATTEMPTS) {
                        // Not a conflict, which would be final: a copy of this request elsewhere may still land.
                        throw Failure.UNAVAILABLE.because("other commits kept overtaking the restore", refused);
                    }
                }
            }
        } finally {
            release(pin);
        }
    }

    private void catchUp(long newHead) {
        forEachChange(ChangeScan.Direction.REMOVED, newHead, file -> {
            if (file.getAddedSnapshot() <= head && !surplus.remove(file.getPath())) {
                missing.put(file.getPath(), file);
            }
        });
        forEachChange(ChangeScan.Direction.ADDED, newHead, file -> {
            boolean inNewHead = file.getRemovedSnapshot() == 0 || file.getRemovedSnapshot() > newHead;
            if (inNewHead && missing.remove(file.getPath()) == null) {
                surplus.add(file.getPath());
            }
        });
        head = newHead;
    }

    private void forEachChange(ChangeScan.Direction direction, long newHead, Consumer<FileEntry> action) {
        ChangeScan.Builder scan = ChangeScan.newBuilder()
                .setDirection(direction)
                .setAfterSnapshot(head)
                .setThroughSnapshot(newHead);
        do {
            FilePage page = tables.changes(table.id(), scan.build());
            page.getFilesList().forEach(action);
            scan.setPageToken(page.getNextPageToken());
        } while (!scan.getPageToken().isEmpty());
    }

    private Commit commit(List<RequestKey> keys) {
        return Commit.newBuilder()
                .setBaseSnapshotId(head)
                .addAllKeys(keys)
                .addSnapshots(SnapshotDraft.newBuilder()
                        .setOperation(Operation.OVERWRITE)
                        .addAllAdd(missing.values())
                        .addAllRemove(surplus)
                        .putSummary("restored-snapshot-id", Long.toString(snapshotId)))
                .build();
    }

    private void release(long pin) {
        try {
            pins.release(table.id(), pin);
        } catch (RequestException failed) {
            // The lease ends by itself, and this must not hide the commit's outcome.
            LoggerFactory.getLogger(Restore.class).debug("could not release a restore's pin", failed);
        }
    }
}
