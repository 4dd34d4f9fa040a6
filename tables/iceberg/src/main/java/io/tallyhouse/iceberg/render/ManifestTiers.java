package io.tallyhouse.iceberg.render;

import com.google.common.collect.ImmutableList;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;

/**
 * Chooses which neighbouring manifests to merge. Eight of a size become one of the next size, until one is full, so a
 * file is rewritten at most four times and a shelf has at most 28 small manifests at its end.
 */
final class ManifestTiers {
    static final int FULL_FILES = 4096;
    static final long FULL_BYTES = 4 << 20;

    private static final int FAN_IN = 8;

    private record Group(List<RenderedManifest> runs, int files, long bytes) {
        Group and(Group next) {
            return new Group(
                    ImmutableList.<RenderedManifest>builder()
                            .addAll(runs)
                            .addAll(next.runs)
                            .build(),
                    files + next.files,
                    bytes + next.bytes);
        }

        boolean isFull() {
            return files >= FULL_FILES || bytes >= FULL_BYTES;
        }

        int tier() {
            return (Integer.SIZE - 1 - Integer.numberOfLeadingZeros(files)) / Integer.numberOfTrailingZeros(FAN_IN);
        }
    }

    private ManifestTiers() {}

    /** Splits one shelf's runs, in order, into those that make one manifest each. */
    static List<List<RenderedManifest>> plan(Collection<RenderedManifest> runs) {
        List<Group> settled = new ArrayList<>();
        List<Group> small = new ArrayList<>();
        for (RenderedManifest run : runs) {
            if (run.remainingFiles() == 0) {
                continue;
            }
            small.add(new Group(List.of(run), run.remainingFiles(), run.remainingBytes()));
            mergeLastTier(small);
            if (small.getLast().isFull()) {
                // Nothing will ever arrive beside the small ones that a full one cuts off.
                Group full = small.removeLast();
                settled.addAll(packed(small));
                settled.add(full);
                small.clear();
            }
        }
        return Stream.concat(settled.stream(), small.stream()).map(Group::runs).toList();
    }

    private static void mergeLastTier(List<Group> small) {
        while (!small.getLast().isFull()) {
            int from = small.size();
            while (from > 0 && small.get(from - 1).tier() <= small.getLast().tier()) {
                from--;
            }
            List<Group> tier = small.subList(from, small.size());
            if (tier.size() < FAN_IN) {
                return;
            }
            Group merged = tier.stream().reduce(Group::and).orElseThrow();
            tier.clear();
            small.add(merged);
        }
    }

    private static List<Group> packed(List<Group> groups) {
        List<Group> packed = new ArrayList<>();
        for (Group group : groups) {
            packed.add(
                    packed.isEmpty() || packed.getLast().isFull()
                            ? group
                            : packed.removeLast().and(group));
        }
        return packed;
    }
}
