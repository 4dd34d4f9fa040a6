package io.tallyhouse.runtime.scheduler;

/** One tenant's long work of one kind. A node has only a few kinds. */
public record WorkLine(int tenant, String kind) {
    /** What jobs on any node ask of a shard's leader. They have begun, and fail if it waits long. */
    public static final String SHARD_QUERY = "shard query";

    /** A commit that is too large to run at once. */
    public static final String LARGE_COMMIT = "large commit";

    /** It ends a visit that began with a load. */
    public static final String ENGINE_COMMIT = "engine's commit";

    /** A read of an Iceberg file that may have to be rendered first. */
    public static final String RENDERING = "rendering";
}
