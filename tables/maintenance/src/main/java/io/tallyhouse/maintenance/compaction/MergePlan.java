package io.tallyhouse.maintenance.compaction;

import io.tallyhouse.data.decoder.RowOrder;
import io.tallyhouse.data.parquet.RowWriter;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.FileKind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/** Chooses a partition's merges: full tiers first, then files that are worth rewriting for their deletes or their order. */
final class MergePlan {
    private static final double WORTHWHILE_DELETED_SHARE = 0.3;

    /** One file is rewritten in one go, so a much larger one would outlast the table's lease. */
    private static final int LARGEST_INPUT_IN_TARGETS = 8;

    private final List<FileEntry> candidates;
    private final Tiers tiers;
    private final Optional<RowOrder> order;
    private final Map<String, Long> positionDeletesByPath = new HashMap<>();
    private final NavigableMap<Long, Long> equalityDeletesFrom = new TreeMap<>();
    private final long rows;

    /** @param candidates those of the partition's data files that may be rewritten */
    MergePlan(PartitionFiles files, List<FileEntry> candidates, Tiers tiers, Optional<RowOrder> order) {
        this.order = order;
        this.candidates = candidates;
        this.tiers = tiers;
        this.rows = files.data().stream().mapToLong(FileEntry::getRecordCount).sum();
        for (FileEntry delete : files.deletes()) {
            if (delete.getKind() == FileKind.EQUALITY_DELETES) {
                equalityDeletesFrom.merge(delete.getDataSequenceNumber(), delete.getRecordCount(), Long::sum);
            } else {
                positionDeletesByPath.merge(delete.getReferencedPath(), delete.getRecordCount(), Long::sum);
            }
        }
        long newer = 0;
        for (Map.Entry<Long, Long> deletes : equalityDeletesFrom.descendingMap().entrySet()) {
            newer += deletes.getValue();
            deletes.setValue(newer);
        }
    }

    List<List<FileEntry>> merges(boolean quiet) {
        List<List<FileEntry>> merges = new ArrayList<>(tiers.merges(candidates, quiet));
        Set<FileEntry> taken = new HashSet<>();
        merges.forEach(taken::addAll);
        merges.addAll(tiers.pack(
                candidates.stream()
                        .filter(file -> !taken.contains(file)
                                && (isWorthRewriting(file, quiet) || (quiet && isWorthSorting(file))))
                        .toList(),
                1));
        return merges;
    }

    private boolean isWorthRewriting(FileEntry file, boolean quiet) {
        Map.Entry<Long, Long> newer = equalityDeletesFrom.higherEntry(file.getDataSequenceNumber());
        // Which rows an equality delete matches is not known, so take them to be spread over the partition.
        double share = (newer == null ? 0 : newer.getValue() / (double) Math.max(1, rows))
                + positionDeletesByPath.getOrDefault(file.getPath(), 0L) / (double) Math.max(1, file.getRecordCount());
        if (quiet && !tiers.isFull(file)) {
            return share > 0;
        }
        return share >= WORTHWHILE_DELETED_SHARE && fitsOneMerge(file, tiers);
    }

    /** A reader gains nothing from the order of a file that has only one row group. */
    private boolean isWorthSorting(FileEntry file) {
        return order.filter(wanted -> wanted.id() != file.getSortOrderId()).isPresent()
                && (file.getRecordCount() > RowWriter.ROW_GROUP_ROWS || tiers.isFull(file))
                && fitsOneMerge(file, tiers);
    }

    private static boolean fitsOneMerge(FileEntry file, Tiers tiers) {
        return file.getSizeBytes() <= LARGEST_INPUT_IN_TARGETS * tiers.targetBytes()
                && file.getRecordCount() <= LARGEST_INPUT_IN_TARGETS * tiers.targetRows();
    }
}
