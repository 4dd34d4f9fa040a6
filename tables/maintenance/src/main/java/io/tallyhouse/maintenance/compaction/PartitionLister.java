package io.tallyhouse.maintenance.compaction;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.EvictingQueue;
import io.tallyhouse.maintenance.Pages;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.FileKind;
import io.tallyhouse.model.catalog.FileScan;
import io.tallyhouse.model.catalog.PartitionId;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;

/**
 * Lists a partition at a job's snapshot. In one that has gathered many full files it remembers where they end and
 * skips them next time, so a turn costs no more as the partition grows. Forgetting that costs one whole listing.
 */
final class PartitionLister {
    private static final int MAX_FILES = 200_000;
    private static final int RECENT_FULL_FILES = 200;

    /** So few small files among so many full ones are not worth a longer listing. */
    private static final int MAX_SKIPPED_SMALL_FILES = 4 * Tiers.FAN_IN;

    private static final int REMEMBERED_PARTITIONS = 10_000;

    private record Key(TableId table, PartitionId partition) {}

    private final Tiers tiers;
    private final Cache<Key, Long> fullThrough =
            Caffeine.newBuilder().maximumSize(REMEMBERED_PARTITIONS).build();

    PartitionLister(Tiers tiers) {
        this.tiers = tiers;
    }

    PartitionFiles list(Job job, PartitionId id) {
        return list(job, id, Objects.requireNonNullElse(fullThrough.getIfPresent(new Key(job.table(), id)), 0L));
    }

    private PartitionFiles list(Job job, PartitionId id, long afterSnapshot) {
        List<FileEntry> data = new ArrayList<>();
        List<FileEntry> deletes = new ArrayList<>();
        Queue<Long> fullFilesAddedAt = EvictingQueue.create(RECENT_FULL_FILES);
        Queue<FileEntry> fullButUnsorted = EvictingQueue.create(RECENT_FULL_FILES);
        FileScan.Builder scan = FileScan.newBuilder()
                .setSnapshotId(job.snapshotId())
                .setPartition(id)
                .setWithoutStatistics(true)
                .setDataAddedAfter(afterSnapshot);
        // Deletes are listed first, so a listing that is cut short has either all of them or no data.
        for (FileEntry file : Pages.files(job.catalog().tables(), job.table(), scan)) {
            job.keepAlive();
            if (data.size() + deletes.size() == MAX_FILES) {
                return new PartitionFiles(id, data, deletes, false);
            }
            if (file.getKind() != FileKind.DATA) {
                if (afterSnapshot > 0) {
                    return list(job, id, 0);
                }
                deletes.add(file);
            } else if (!deletes.isEmpty() || !tiers.isFull(file)) {
                data.add(file);
            } else {
                fullFilesAddedAt.add(file.getAddedSnapshot());
                job.order()
                        .filter(order -> order.id() != file.getSortOrderId())
                        .ifPresent(_ -> fullButUnsorted.add(file));
            }
        }
        if (fullFilesAddedAt.size() == RECENT_FULL_FILES) {
            long through = fullFilesAddedAt.element();
            if (data.stream().filter(file -> file.getAddedSnapshot() <= through).count() <= MAX_SKIPPED_SMALL_FILES) {
                fullThrough.put(new Key(job.table(), id), through);
            }
        }
        data.addAll(fullButUnsorted);
        return new PartitionFiles(id, data, deletes, true);
    }
}
