package io.tallyhouse.iceberg.compat;

import io.tallyhouse.iceberg.commit.CommitRequest;
import io.tallyhouse.iceberg.metadata.TableListing;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.catalog.Partitions;
import io.tallyhouse.model.catalog.SnapshotDraft;
import io.tallyhouse.model.catalog.TableLayout;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.StructLike;

/**
 * Refuses the commits that may be wrong because of what their sender was shown.
 *
 * @param seen the head, with the guards of the lists that the sender built on
 */
record GuardedCommits(TableListing seen, TableLayout layout) {
    /**
     * See {@link PlainRetry}.
     *
     * @param keepsRelisted the sender's list has manifests under void specs
     */
    void refuseIfBlind(CommitRequest request, List<SnapshotDraft> drafts, boolean keepsRelisted) {
        boolean replacesNullPartition = seen.guards().coverManifests()
                && seen.snapshotId() > 0
                && request.replacesPartitions()
                && drafts.stream()
                        .flatMap(draft -> draft.getAddList().stream())
                        .anyMatch(file ->
                                NullPartitionLists.nullFields(layout.spec(file.getSpecId()), file.getPartition()) != 0);
        if (replacesNullPartition || (keepsRelisted && request.removesOutsideSpark())) {
            throw Failure.CONFLICT.because(
                    "this commit may have missed files of a NULL partition. Allow it one retry, with cookies passed on, or send "
                            + SparkGuards.HEADER + " as the manual says");
        }
    }

    /**
     * Takes a data file that Spark's delete drops, as Spark's own manifest describes it, which is as Spark saw it. The commit
     * does not carry its condition, so a rightful drop of an unguarded file is refused too.
     */
    void refuseIfUnguarded(ContentFile<?> dropped, int shownSpecId) {
        PartitionSpec spec = layout.spec(VoidSpecs.originalId(shownSpecId));
        boolean showsNullPartition = shownSpecId == spec.specId()
                && NullPartitionLists.nullFields(spec, Partitions.encode(spec, dropped.partition())) != 0;
        if (showsNullPartition || hasNegativeZero(dropped.partition()) || GuardedEntries.showsNulls(dropped)) {
            throw Failure.UNSUPPORTED.because("this DELETE drops a file with a NULL or -0.0, which Spark may have"
                    + " misjudged. Run it in Tallyhouse's SQL, or set spark.sql.optimizer.excludedRules="
                    + "org.apache.spark.sql.execution.datasources.v2.OptimizeMetadataOnlyDeleteFromTable and the catalog's header."
                    + SparkGuards.HEADER + "=selects");
        }
    }

    private static boolean hasNegativeZero(StructLike partition) {
        return IntStream.range(0, partition.size())
                .mapToObj(position -> partition.get(position, Object.class))
                .anyMatch(value -> Objects.equals(value, -0.0) || Objects.equals(value, -0.0f));
    }
}
