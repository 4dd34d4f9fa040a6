package io.tallyhouse.maintenance;

import io.tallyhouse.runtime.Setting;
import java.time.Duration;
import java.util.List;

/** The options of collection and compaction. */
public final class WorkerSettings {
    public static final Setting<Duration> LEASE = Setting.seconds(
            "maintenance.lease-seconds", 60, "How long failed or interrupted work waits before it is offered again");
    public static final Setting<Integer> COLLECTION_RATE =
            Setting.count("collection.objects-per-second", 9_000, "The most objects that one worker deletes a second");
    public static final Setting<Integer> COMPACTION_THREADS = Setting.count(
            "compaction.threads", 4, "How many crowded tables one worker compacts at once, beside half as many others");
    public static final Setting<Long> TARGET_FILE_BYTES = Setting.bytes(
            "compaction.target-file-bytes", 128L << 20, "The size to merge towards; a file of half of it is full");
    public static final Setting<Duration> QUIET = Setting.seconds(
            "compaction.quiet-seconds", 900, "How long a partition goes unwritten before its leftovers are merged");

    public static final Setting<Duration> ERASE = Setting.seconds(
            "compaction.erase-seconds", 604_800, "The age at which a file is rewritten for even one deleted row");

    public static final List<Setting<?>> ALL =
            List.of(LEASE, COLLECTION_RATE, COMPACTION_THREADS, TARGET_FILE_BYTES, QUIET, ERASE);

    private WorkerSettings() {}
}
