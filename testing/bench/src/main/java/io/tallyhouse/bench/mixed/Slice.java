package io.tallyhouse.bench.mixed;

import java.util.function.IntPredicate;

/** Some of a run's requests: by when they, or the sequence that they are part of, were due, and by their table's shard. */
public record Slice(long fromNanos, long toNanos, IntPredicate shards) {
    /** DDL is for a table whose shard the server picks. */
    public static final int UNKNOWN_SHARD = -1;

    public static Slice between(long fromNanos, long toNanos) {
        return new Slice(fromNanos, toNanos, _ -> true);
    }

    public Slice on(IntPredicate only) {
        return new Slice(fromNanos, toNanos, only);
    }

    public boolean has(long dueNanos, int shard) {
        return dueNanos >= fromNanos && dueNanos < toNanos && shards.test(shard);
    }
}
