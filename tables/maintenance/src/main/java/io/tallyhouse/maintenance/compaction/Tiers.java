package io.tallyhouse.maintenance.compaction;

import io.tallyhouse.model.catalog.FileEntry;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Chooses which files to merge. A file's tier is the logarithm of its row count, to the base {@link #FAN_IN}, so merging
 * that many files of a tier gives one of a higher tier. Sizes would not do: a tiny file is mostly footer.
 */
record Tiers(long targetBytes, long targetRows) {
    static final int FAN_IN = 16;

    /** Keeps each commit short, and small enough to land in one step, for which no writer of the table need wait. */
    static final int MAX_INPUTS = 255;

    private static final int FEWEST_LEFTOVERS = 4;

    boolean isFull(FileEntry file) {
        return file.getSizeBytes() >= targetBytes / 2 || file.getRecordCount() >= targetRows / 2;
    }

    /** @param quiet no more files are expected, so tiers will not fill up */
    List<List<FileEntry>> merges(List<FileEntry> files, boolean quiet) {
        List<FileEntry> small = files.stream().filter(file -> !isFull(file)).toList();
        if (quiet) {
            List<FileEntry> leftovers = leftovers(small);
            if (leftovers.size() >= FEWEST_LEFTOVERS) {
                return pack(leftovers, 2);
            }
        }
        return small.stream()
                .collect(Collectors.groupingBy(Tiers::tier, TreeMap::new, Collectors.toList()))
                .values()
                .stream()
                .flatMap(tier -> pack(tier, FAN_IN).stream())
                .toList();
    }

    /** Cuts the files, oldest first, into merges of the target size. The remainder is one if it has enough files. */
    List<List<FileEntry>> pack(List<FileEntry> files, int fewest) {
        List<List<FileEntry>> merges = new ArrayList<>();
        List<FileEntry> merge = new ArrayList<>();
        long bytes = 0;
        long rows = 0;
        for (FileEntry file : sorted(files, Comparator.comparingLong(FileEntry::getDataSequenceNumber))) {
            merge.add(file);
            bytes += file.getSizeBytes();
            rows += file.getRecordCount();
            if (bytes >= targetBytes || rows >= targetRows || merge.size() == MAX_INPUTS) {
                merges.add(merge);
                merge = new ArrayList<>();
                bytes = 0;
                rows = 0;
            }
        }
        if (merge.size() >= fewest) {
            merges.add(merge);
        }
        return merges;
    }

    /** The most files of which the largest at least doubles by the merge, so a trickle never rewrites a large file. */
    private static List<FileEntry> leftovers(List<FileEntry> files) {
        List<FileEntry> rising = sorted(files, Comparator.comparingLong(FileEntry::getRecordCount));
        long smallerRows = 0;
        int count = 0;
        for (int index = 0; index < rising.size(); index++) {
            long rows = rising.get(index).getRecordCount();
            if (rows <= smallerRows) {
                count = index + 1;
            }
            smallerRows += rows;
        }
        return rising.subList(0, count);
    }

    private static int tier(FileEntry file) {
        int tier = 0;
        for (long rows = file.getRecordCount(); rows >= FAN_IN; rows /= FAN_IN) {
            tier++;
        }
        return tier;
    }

    private static List<FileEntry> sorted(List<FileEntry> files, Comparator<FileEntry> order) {
        return files.stream().sorted(order).toList();
    }
}
