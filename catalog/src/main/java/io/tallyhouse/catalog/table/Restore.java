package io.tallyhouse.catalog.table;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Comparators;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.catalog.ChangeScan;
import io.tallyhouse.model.catalog.Commit;
import io.tallyhouse.model.catalog.CommitResult;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.FilePage;
import io.tallyhouse.model.catalog.Head;
import io.tallyhouse.model.catalog.Operation;
import io.tallyhouse.model.catalog.Pin;
import io.tallyhouse.model.catalog.Pins;
import io.tallyhouse.model.catalog.RequestKey;
import io.tallyhouse.model.catalog.Snapshot;
import io.tallyhouse.model.catalog.SnapshotDraft;
import io.tallyhouse.model.catalog.TableLayout;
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

/** Commits the difference between the head and an earlier snapshot. If writers keep overtaking it, it pauses them. */
final class Restore {
    private static final int ATTEMPTS_BEFORE_PAUSING = 2;
    private static final int MAX_ATTEMPTS = 10;
    /** Also how long writers may be kept out if this node dies. */
    private static final Duration LONGEST_PAUSE = Duration.ofSeconds(30);

    private static final Duration LEASE = Duration.ofMinutes(30);

    interface Pauser {
        /** Returns the head. A duration of zero lets the writers go on. */
        Head pause(Duration duration);
    }

    private final Tables tables;
    private final Pins pins;
    private final TableRef table;
    private final long snapshotId;
    private final Pauser pauseWriters;

    /** By path, what the snapshot has and {@link #head} lacks, and the other way round. */
    private final Map<String, FileEntry> missing = new LinkedHashMap<>();

    private final Set<String> surplus = new LinkedHashSet<>();
    private long head;

    Restore(Tables tables, Pins pins, TableRef table, long snapshotId, Pauser pauseWriters) {
        this.pauseWriters = pauseWriters;
        this.tables = tables;
        this.pins = pins;
        this.table = table;
        this.snapshotId = snapshotId;
        this.head = snapshotId;
    }

    CommitResult run(List<RequestKey> keys, Function<Commit, CommitResult> committer) {
        Pin pinned = pins.pin(table, OptionalLong.of(snapshotId), Comparators.min(LEASE, pins.longestLife()));
        long pin = pinned.getNumber();
        boolean pausing = false;
        try {
            Stopwatch lastAttempt = Stopwatch.createStarted();
            for (int attempt = 1; ; attempt++) {
                pausing = attempt > ATTEMPTS_BEFORE_PAUSING;
                Duration pause = Comparators.min(
                        LONGEST_PAUSE, lastAttempt.elapsed().multipliedBy(2).plusSeconds(1));
                lastAttempt.reset().start();
                Head now = pausing ? pauseWriters.pause(pause) : tables.head(table);
                catchUp(now.getSnapshotId());
                // Without the pin, files of the snapshot might have gone unnoticed.
                pins.find(table.id(), pin);
                try {
                    return committer.apply(commit(keys, pinned.getSnapshot(), now));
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
            if (pausing) {
                endEarly(() -> pauseWriters.pause(Duration.ZERO));
            }
            endEarly(() -> pins.release(table.id(), pin));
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

    private Commit commit(List<RequestKey> keys, Snapshot restored, Head now) {
        Commit.Builder commit = Commit.newBuilder().setSchemaId(now.getSchemaId());
        if (restored.getSchemaId() != now.getSchemaId()) {
            TableLayout layout = tables.layout(table.id(), now.getDefinitionVersion());
            commit.setDefinitionVersion(now.getDefinitionVersion());
            new RestoredColumns(tables, table.id(), layout, restored)
                    .change(head, missing.values())
                    .ifPresent(commit::setDefinitionChange);
        }
        return commit.setBaseSnapshotId(head)
                .addAllKeys(keys)
                .addSnapshots(SnapshotDraft.newBuilder()
                        .setOperation(Operation.OVERWRITE)
                        .addAllAdd(missing.values())
                        .addAllRemove(surplus)
                        .putSummary("restored-snapshot-id", Long.toString(snapshotId)))
                .build();
    }

    private static void endEarly(Runnable lease) {
        try {
            lease.run();
        } catch (RequestException failed) {
            // The lease ends by itself, and this must not hide the commit's outcome.
            LoggerFactory.getLogger(Restore.class).debug("could not end a restore's pin or pause", failed);
        }
    }
}
