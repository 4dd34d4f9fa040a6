package io.tallyhouse.iceberg.compat;

import io.tallyhouse.iceberg.commit.CommitRequest;

/**
 * A dynamic overwrite looks for a partition's files and conflicts under the true spec, so it is blind to those that {@link
 * NullPartitionLists} moved. So is a program that removes a file by the object that it once appended. Only the client knows what
 * it looked for. So its commit gets a conflict, and the load with which Iceberg retries it names plain lists. The client carries
 * this state from one request to the next.
 */
public enum PlainRetry {
    OFF,

    /** The next load is the retry's. */
    DUE,

    /** The last load was. */
    LOADED;

    public static PlainRetry afterConflict(CommitRequest commit) {
        return commit.guards().coverManifests() && mayBeBlind(commit) ? DUE : OFF;
    }

    public SparkGuards forLoad(SparkGuards usual) {
        return this == DUE && usual.coverManifests() ? SparkGuards.SELECTS : usual;
    }

    public PlainRetry afterLoad() {
        return this == DUE ? LOADED : OFF;
    }

    public CommitRequest applyTo(CommitRequest commit) {
        return this == LOADED && mayBeBlind(commit) ? commit.with(SparkGuards.SELECTS) : commit;
    }

    private static boolean mayBeBlind(CommitRequest commit) {
        return commit.replacesPartitions() || commit.removesOutsideSpark();
    }
}
