package io.tallyhouse.query.engine;

import io.tallyhouse.runtime.Setting;
import java.time.Duration;
import java.util.List;

/** The limits of SQL on one worker. */
public final class EngineSettings {
    public static final Setting<Long> MEMORY_BYTES =
            Setting.bytes("sql.memory-bytes", 4L << 30, "Memory for one statement, beyond which it spills to disk");
    public static final Setting<Integer> THREADS =
            Setting.count("sql.threads", 8, "Threads for one statement; never more than the machine has cores");
    public static final Setting<Long> DISK_BYTES =
            Setting.bytes("sql.disk-bytes", 32L << 30, "Disk for a statement's spills and unsent files");
    public static final Setting<Long> RESERVED_BYTES =
            Setting.bytes("sql.reserved-bytes", 2L << 30, "Free disk space that SQL's cache and spills leave alone");
    public static final Setting<Duration> MAX_TIME =
            Setting.seconds("sql.max-seconds", 86_400, "How long one attempt at a statement may run");
    public static final Setting<Long> CACHE_BYTES =
            Setting.bytes("sql.cache-bytes", 16L << 30, "Disk for the parts of files that queries have read");
    public static final Setting<Duration> CACHE_LIFE = Setting.seconds(
            "sql.cache-seconds", 600, "How long after a query a file may stay cached, or in an idle process's memory");
    public static final Setting<Integer> IDLE_PROCESSES = Setting.count(
            "sql.idle-processes",
            256,
            "Processes kept warm for the tenants that last ran SQL, in at most an eighth of the memory");
    public static final Setting<Boolean> CONFINE = Setting.flag(
            "sql.confine",
            true,
            "Whether the kernel confines tenants' SQL, besides DuckDB. It needs Linux 6.2 with Landlock");
    public static final Setting<Boolean> PRUNE =
            Setting.flag("sql.prune", true, "Whether a query skips the files that its filters rule out");

    public static final List<Setting<?>> ALL = List.of(
            MEMORY_BYTES,
            THREADS,
            DISK_BYTES,
            RESERVED_BYTES,
            MAX_TIME,
            CACHE_BYTES,
            CACHE_LIFE,
            IDLE_PROCESSES,
            CONFINE,
            PRUNE);

    private EngineSettings() {}
}
