package io.tallyhouse.maintenance.compaction;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.tallyhouse.data.deletes.DeleteScope;
import io.tallyhouse.data.pruning.Misfiling;
import io.tallyhouse.maintenance.Pages;
import io.tallyhouse.maintenance.compaction.PartitionCompaction.Outcome;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.FileKind;
import io.tallyhouse.model.catalog.Head;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Moves the rows that release 0.1.0 misfiled to their partitions, since an engine that reads manifests misses them.
 * It looks at each file's entry once. Forgetting how far it has come costs one more listing.
 */
final class Refiling {
    private static final int REMEMBERED_TABLES = 100_000;

    private record Progress(long throughSnapshot, Instant nextLook) {}

    private final PartitionLister lister;
    private final Duration rest;
    private final InstantSource clock;
    private final Cache<TableId, Progress> progress =
            Caffeine.newBuilder().maximumSize(REMEMBERED_TABLES).build();

    /** @param rest the wait after a write has got in the way */
    Refiling(PartitionLister lister, Duration rest, InstantSource clock) {
        this.lister = lister;
        this.rest = rest;
        this.clock = clock;
    }

    Outcome lookIfDue(TableId table, Head head, Supplier<Outcome> look) {
        Progress known = progressOf(table);
        if (known.throughSnapshot() == head.getSnapshotId()) {
            return Outcome.SETTLED;
        }
        return clock.instant().isBefore(known.nextLook()) ? Outcome.UNSETTLED : look.get();
    }

    /** @param tolerating runs the work on one file, and passes over a failure that waiting will not cure */
    Outcome run(Job job, Instant turnEnds, Function<Supplier<Outcome>, Outcome> tolerating) {
        TableId table = job.table();
        long after = progressOf(table).throughSnapshot();
        Map<Integer, Misfiling> bySpec = new HashMap<>();
        for (FileEntry file : Pages.additions(job.catalog().tables(), table, after, job.snapshotId())) {
            job.keepAlive();
            long through = file.getAddedSnapshot() - 1;
            if (through > after && clock.instant().isAfter(turnEnds)) {
                progress.put(table, new Progress(through, Instant.MIN));
                return Outcome.UNFINISHED;
            }
            Misfiling misfiling = bySpec.computeIfAbsent(
                    file.getSpecId(),
                    id -> new Misfiling(job.layout().spec(id), job.layout().schema()));
            if (file.getKind() == FileKind.DATA
                    && file.getRemovedSnapshot() == 0
                    && misfiling.suspects(file)
                    && tolerating.apply(() -> refile(job, misfiling, file)) != Outcome.SETTLED) {
                progress.put(table, new Progress(through, clock.instant().plus(rest)));
                return Outcome.UNSETTLED;
            }
        }
        progress.put(table, new Progress(job.snapshotId(), Instant.MIN));
        return Outcome.SETTLED;
    }

    private Outcome refile(Job job, Misfiling misfiling, FileEntry file) {
        PartitionFiles files = lister.list(job, DeleteScope.partitionOf(file));
        if (job.isReserved(file) || !files.hasAllDeletes()) {
            return Outcome.UNSETTLED;
        }
        boolean isDone = new Split(job, file)
                .write(misfiling, files.deletes())
                .map(move -> move.commitRefiling(job))
                .orElse(true);
        return isDone ? Outcome.SETTLED : Outcome.UNSETTLED;
    }

    private Progress progressOf(TableId table) {
        return progress.get(table, _ -> new Progress(0, Instant.MIN));
    }
}
