package io.tallyhouse.maintenance.compaction;

import com.google.common.collect.Comparators;
import io.tallyhouse.data.deletes.DeleteScope;
import io.tallyhouse.maintenance.compaction.PartitionCompaction.Outcome;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.PartitionId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Lands small merges that applied no deletes in one commit. A table with thousands of busy partitions could not wait for a
 * commit each. If that fails they land one by one, so that only those which were overtaken are lost.
 */
final class MergeBatch {
    /** Larger merges take longer than their commits, and would keep the others waiting. */
    private static final long MAX_BYTES = 4 << 20;

    private final Job job;
    private final Function<Supplier<Outcome>, Outcome> tolerating;
    private final List<FileMerge> merges = new ArrayList<>();
    private final List<FileEntry> inputs = new ArrayList<>();
    private final Map<PartitionId, Outcome> failed = new HashMap<>();

    /** @param tolerating runs some work, and gives {@code SETTLED} after a failure that waiting will not cure */
    MergeBatch(Job job, Function<Supplier<Outcome>, Outcome> tolerating) {
        this.job = job;
        this.tolerating = tolerating;
    }

    /** Call it before a merge is written. */
    void makeRoomFor(List<FileEntry> files) {
        if (inputs.size() + files.size() > Tiers.MAX_INPUTS || bytes(inputs) + bytes(files) > MAX_BYTES) {
            land();
        }
    }

    void add(FileMerge merge) {
        merges.add(merge);
        inputs.addAll(merge.inputs());
    }

    void land() {
        if (merges.size() < 2 || tolerating.apply(this::landTogether) != Outcome.UNSETTLED) {
            for (FileMerge merge : merges) {
                Outcome outcome = tolerating.apply(() -> outcome(new MergeCommit(job, merge).land()));
                if (outcome != Outcome.UNSETTLED) {
                    failed.merge(DeleteScope.partitionOf(merge.inputs().getFirst()), outcome, Comparators::max);
                }
            }
        }
        merges.clear();
        inputs.clear();
    }

    /** @param hoped what the partition's look gave, which took its merges to land */
    Outcome outcomeOf(PartitionId id, Outcome hoped) {
        return hoped == Outcome.UNFINISHED ? hoped : failed.getOrDefault(id, hoped);
    }

    private Outcome landTogether() {
        List<FileEntry> outputs =
                merges.stream().flatMap(merge -> merge.output().stream()).toList();
        return outcome(new Replacement(List.copyOf(inputs), outputs).commit(job, job.snapshotId()));
    }

    private static Outcome outcome(boolean landed) {
        return landed ? Outcome.UNSETTLED : Outcome.OVERTAKEN;
    }

    private static long bytes(List<FileEntry> files) {
        return files.stream().mapToLong(FileEntry::getSizeBytes).sum();
    }
}
