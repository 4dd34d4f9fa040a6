package io.tallyhouse.iceberg.compat;

import io.tallyhouse.iceberg.commit.CommitRequest;
import org.apache.iceberg.MetadataUpdate.AddSnapshot;

/**
 * A dynamic overwrite looks for a partition's files and conflicts under the true spec, so it is blind to those that {@link
 * NullPartitionLists} moved. So is a program that removes a file by the object that it once appended. Only the client knows what
 * it looked for. So its commit gets a conflict, and the load with which Iceberg retries it names plain lists. The client carries
 * this state from one request to the next.
 *
 * <p>A client's threads share the state, and their replies come in any order. So it names the refused snapshot, whose id a retry
 * keeps, and only a refusal sets that. A retry whose own load was guarded has therefore cleared it.
 *
 * @param refusedId the snapshot whose retry is expected, or 0
 * @param loadedForId the snapshot for which plain lists have been named, or 0
 */
public record PlainRetry(long refusedId, long loadedForId) {
    public static final PlainRetry OFF = new PlainRetry(0, 0);

    public static PlainRetry afterConflict(CommitRequest commit) {
        return commit.guards().coverManifests() && mayBeBlind(commit) ? new PlainRetry(snapshotId(commit), 0) : OFF;
    }

    public SparkGuards forLoad(SparkGuards usual) {
        return isDue() && usual.coverManifests() ? SparkGuards.SELECTS : usual;
    }

    public PlainRetry afterLoad() {
        return isDue() ? new PlainRetry(refusedId, refusedId) : OFF;
    }

    public CommitRequest applyTo(CommitRequest commit) {
        boolean isRetry = refusedId != 0 && !isDue() && snapshotId(commit) == refusedId;
        return isRetry ? commit.with(SparkGuards.SELECTS) : commit;
    }

    private boolean isDue() {
        return refusedId != 0 && loadedForId != refusedId;
    }

    private static long snapshotId(CommitRequest commit) {
        return commit.updates(AddSnapshot.class).stream()
                .mapToLong(added -> added.snapshot().snapshotId())
                .findFirst()
                .orElse(0);
    }

    private static boolean mayBeBlind(CommitRequest commit) {
        return commit.replacesPartitions() || commit.removesOutsideSpark();
    }
}
