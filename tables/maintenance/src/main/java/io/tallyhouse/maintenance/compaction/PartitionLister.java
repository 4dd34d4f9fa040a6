package io.tallyhouse.maintenance.compaction;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.base.Suppliers;
import com.google.common.collect.EvictingQueue;
import com.google.common.collect.Maps;
import io.tallyhouse.data.deletes.DeleteScope;
import io.tallyhouse.maintenance.Pages;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.FileKind;
import io.tallyhouse.model.catalog.FilePage;
import io.tallyhouse.model.catalog.FileScan;
import io.tallyhouse.model.catalog.PartitionId;
import io.tallyhouse.model.catalog.TableRef;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Lists a partition at a job's snapshot. In one that has gathered many full files it remembers where they end and
 * skips them next time, so a turn costs no more as the partition grows. Forgetting that costs one whole listing.
 */
final class PartitionLister {
    static final int MAX_TOGETHER = 128;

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

    /** Lists all that it can in one read, when the first is asked for. */
    Function<PartitionId, PartitionFiles> together(Job job, List<PartitionId> ids) {
        Supplier<Map<PartitionId, List<FileEntry>>> shared = Suppliers.memoize(() -> readTogether(job, ids));
        return id -> {
            List<FileEntry> files = shared.get().get(id);
            return files == null ? list(job, id) : sift(job, id, files, 0);
        };
    }

    /** Empty if their files overflow a page. They are then large enough to be worth a read each. */
    private Map<PartitionId, List<FileEntry>> readTogether(Job job, List<PartitionId> all) {
        List<PartitionId> ids = all.stream()
                .filter(id -> fullThrough.getIfPresent(new Key(job.table(), id)) == null)
                .toList();
        if (ids.size() < 2) {
            return Map.of();
        }
        FileScan.Builder scan = scan(job, ids.getFirst()).addAllMorePartitions(ids.subList(1, ids.size()));
        FilePage page = job.catalog().tables().files(TableRef.byId(job.table()), scan.build());
        if (!page.getNextPageToken().isEmpty()) {
            return Map.of();
        }
        Map<PartitionId, List<FileEntry>> files = Maps.toMap(ids, _ -> new ArrayList<>());
        for (FileEntry file : page.getFilesList()) {
            if (DeleteScope.isTableWide(file)) {
                files.values().forEach(each -> each.add(file));
            } else {
                requireNonNull(files.get(DeleteScope.partitionOf(file))).add(file);
            }
        }
        return files;
    }

    private static FileScan.Builder scan(Job job, PartitionId id) {
        return FileScan.newBuilder()
                .setSnapshotId(job.snapshotId())
                .setPartition(id)
                .setWithoutStatistics(true);
    }

    private PartitionFiles list(Job job, PartitionId id, long afterSnapshot) {
        FileScan.Builder scan = scan(job, id).setDataAddedAfter(afterSnapshot);
        return sift(job, id, Pages.files(job.catalog().tables(), job.table(), scan), afterSnapshot);
    }

    private PartitionFiles sift(Job job, PartitionId id, Iterable<FileEntry> listed, long afterSnapshot) {
        List<FileEntry> data = new ArrayList<>();
        List<FileEntry> deletes = new ArrayList<>();
        Queue<Long> fullFilesAddedAt = EvictingQueue.create(RECENT_FULL_FILES);
        Queue<FileEntry> fullButUnsorted = EvictingQueue.create(RECENT_FULL_FILES);
        // Deletes are listed first, so a listing that is cut short has either all of them or no data.
        for (FileEntry file : listed) {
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
