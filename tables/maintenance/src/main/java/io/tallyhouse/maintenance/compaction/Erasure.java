package io.tallyhouse.maintenance.compaction;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import io.tallyhouse.data.deletes.DeleteScope;
import io.tallyhouse.maintenance.Pages;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.FileKind;
import io.tallyhouse.model.catalog.FileScan;
import io.tallyhouse.model.catalog.PartitionId;
import io.tallyhouse.model.catalog.TablePaths;
import io.tallyhouse.model.store.StoredObject;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Finds the files whose deleted rows must leave the store although too few are deleted to pay for a rewrite. It goes
 * by the data file's age, so none is rewritten for this more than once in a period, however often rows are deleted.
 */
final class Erasure {
    private static final int LOOKS_PER_PERIOD = 4;
    private static final int REMEMBERED_TABLES = 100_000;

    private final Duration period;
    private final InstantSource clock;
    private final Rejects uncopyable;
    private final Cache<TableId, Instant> nextLook =
            Caffeine.newBuilder().maximumSize(REMEMBERED_TABLES).build();

    Erasure(Duration period, InstantSource clock, Rejects uncopyable) {
        this.uncopyable = uncopyable;
        this.period = period;
        this.clock = clock;
    }

    /** The files that cannot be copied even in their own schemas. */
    Rejects uncopyable() {
        return uncopyable;
    }

    Duration betweenLooks() {
        return period.dividedBy(LOOKS_PER_PERIOD);
    }

    boolean isLookDue(TableId table) {
        Instant next = nextLook.getIfPresent(table);
        return next == null || !clock.instant().isBefore(next);
    }

    void looked(TableId table) {
        nextLook.put(table, clock.instant().plus(betweenLooks()));
    }

    /** Deletes are listed first, so the data files are read only if some delete applies to every partition. */
    static Set<PartitionId> partitionsWithDeletes(Job job) {
        Set<PartitionId> partitions = new LinkedHashSet<>();
        boolean everywhere = false;
        for (FileEntry file : Pages.files(
                job.catalog().tables(),
                job.table(),
                FileScan.newBuilder().setSnapshotId(job.snapshotId()).setWithoutStatistics(true))) {
            if (file.getKind() == FileKind.DATA && !everywhere) {
                break;
            }
            job.keepAlive();
            everywhere |= DeleteScope.isTableWide(file) && job.layout().specs().size() > 1;
            partitions.add(DeleteScope.partitionOf(file));
        }
        return partitions;
    }

    List<FileEntry> overdue(Job job, List<FileEntry> data, List<FileEntry> deletes) {
        long writtenBeforeMs = clock.millis() - period.toMillis();
        List<FileEntry> overdue = new ArrayList<>();
        for (List<FileEntry> some : Lists.partition(data, Pages.SIZE)) {
            job.keepAlive();
            List<Optional<StoredObject>> objects = job.context()
                    .store()
                    .statAll(some.stream()
                            .map(file -> TablePaths.key(job.table(), file.getPath()))
                            .toList());
            Streams.forEachPair(some.stream(), objects.stream(), (file, object) -> {
                if (object.filter(stored -> stored.writtenAtMs() <= writtenBeforeMs)
                                .isPresent()
                        && deletes.stream().anyMatch(delete -> DeleteScope.applies(delete, file))) {
                    overdue.add(file);
                }
            });
        }
        return overdue;
    }
}
