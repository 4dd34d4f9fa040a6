package io.tallyhouse.catalog.client.shard;

import io.tallyhouse.runtime.Setting;
import java.time.Duration;
import java.util.List;

/** How long the catalog keeps things. */
public final class TableSettings {
    public static final Setting<Duration> PIN_MAX =
            Setting.seconds("pin.max-seconds", 86_400, "The longest life of a pin, renewals included");
    public static final Setting<Duration> HOLD = Setting.seconds(
            "iceberg.hold-seconds", 90_000, "How long a snapshot that an Iceberg engine has loaded stays readable");
    public static final Setting<Duration> REQUEST_KEY = Setting.seconds(
            "request-key.seconds", 3_600, "How long a resend gets the first answer, even if its snapshot has expired");
    public static final Setting<Duration> ORPHAN_GRACE =
            Setting.seconds("orphan.grace-seconds", 259_200, "How long after its upload a file can still be committed");

    public static final Setting<Integer> TIDY_RATE = Setting.count(
            "maintenance.rows-per-second",
            48_000,
            "The most snapshots that one node expires a second; a file counts as 4");
    public static final Setting<Integer> STEP_ROWS =
            Setting.count("maintenance.step-rows", 64, "How many of those one step takes; commits wait behind a step");

    public static final Setting<Duration> SURVEY_PERIOD = Setting.millis(
            "maintenance.poll-ms", 1000, "How often a shard's leader looks for work that is due, and hands it out");

    public static final Setting<Long> BUFFER_BYTES = Setting.bytes(
            "buffer.shard-bytes",
            1L << 30,
            "The most small files that one shard buffers; further ones go straight to the store");
    public static final Setting<Duration> PACK_AFTER = Setting.seconds(
            "buffer.pack-seconds", 300, "How long a buffered file waits for others to share its object in the store");
    public static final Setting<Duration> REPACK_AFTER = Setting.seconds(
            "buffer.repack-seconds",
            3_600,
            "How long a collected file's bytes stay in an object that other files still need");

    public static final List<Setting<?>> ALL = List.of(
            PIN_MAX,
            HOLD,
            REQUEST_KEY,
            ORPHAN_GRACE,
            TIDY_RATE,
            STEP_ROWS,
            SURVEY_PERIOD,
            BUFFER_BYTES,
            PACK_AFTER,
            REPACK_AFTER);

    private TableSettings() {}
}
