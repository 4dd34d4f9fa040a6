package io.tallyhouse.runtime.scheduler;

/** One tenant's long work of one kind. A node has only a few kinds. */
public record WorkLine(int tenant, String kind) {
    /** What jobs on any node ask of a shard's leader. They have begun, and fail if it waits long. */
    public static final String SHARD_QUERY = "shard query";

    /** A read of an Iceberg file that may have to be rendered first. */
    public static final String RENDERING = "rendering";
}
