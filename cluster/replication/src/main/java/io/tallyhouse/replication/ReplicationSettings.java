package io.tallyhouse.replication;

import io.tallyhouse.runtime.Setting;
import java.time.Duration;
import java.util.List;

/** The options of replication. */
public final class ReplicationSettings {
    public static final Setting<Integer> THREADS = Setting.count(
            "replication.threads",
            8,
            "Threads that apply commands as leader; as many apply as follower, and read. At most half the cores");
    public static final Setting<Long> CACHE_BYTES =
            Setting.bytes("replication.cache-bytes", 1L << 30, "Block cache shared by all groups");
    public static final Setting<Long> WRITE_BUFFER_BYTES =
            Setting.bytes("replication.write-buffer-bytes", 512L << 20, "Unflushed rows of all groups together");
    public static final Setting<Long> LOG_RETAINED_BYTES = Setting.bytes(
            "replication.log-retained-bytes", 512L << 20, "Log kept so that a short outage needs no copy of the rows");
    public static final Setting<Long> LOG_HELD_BYTES =
            Setting.bytes("replication.log-held-bytes", 8L << 30, "Most log kept for replicas that are catching up");
    public static final Setting<Long> COPY_BYTES_PER_SECOND = Setting.bytes(
            "replication.copy-bytes-per-second", 100L << 20, "How fast this node copies rows from others");
    public static final Setting<Long> RESERVED_BYTES = Setting.bytes(
            "replication.reserved-bytes", 256L << 20, "Free space below which the replicas' disk counts as full");
    public static final Setting<Duration> LEADER_TIMEOUT = Setting.millis(
            "replication.leader-timeout-ms",
            1000,
            "Silence after which a connected leader is replaced; half of it, if its heartbeats were punctual");
    public static final Setting<Duration> ROUND_GAP = Setting.micros(
            "replication.round-gap-us",
            500,
            "Longest wait of a command for others to share its packets, on a busy node");
    public static final Setting<Duration> SPARE_GAP = Setting.micros(
            "replication.spare-gap-us",
            3000,
            "Time between a busy leader's packets to a follower that no majority needs");

    public static final List<Setting<?>> ALL = List.of(
            THREADS,
            CACHE_BYTES,
            WRITE_BUFFER_BYTES,
            LOG_RETAINED_BYTES,
            LOG_HELD_BYTES,
            COPY_BYTES_PER_SECOND,
            RESERVED_BYTES,
            LEADER_TIMEOUT,
            ROUND_GAP,
            SPARE_GAP);

    private ReplicationSettings() {}
}
