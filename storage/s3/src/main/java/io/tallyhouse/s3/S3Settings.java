package io.tallyhouse.s3;

import io.tallyhouse.runtime.Setting;
import java.time.Duration;
import java.util.List;

/** The options of the S3 front. */
public final class S3Settings {
    public static final Setting<Duration> IDLE =
            Setting.seconds("s3.idle-seconds", 75, "How long an S3 connection may wait between requests");
    public static final Setting<Duration> STALL = Setting.seconds(
            "s3.stall-seconds", 30, "How far an S3 client may fall behind 1 KiB a second, sending or receiving");
    public static final Setting<Integer> MAX_CONNECTIONS = Setting.count(
            "s3.max-connections",
            16_384,
            "S3 connections that have sent a signed request; a quarter as many others are kept too");
    static final Setting<Long> MAX_OBJECT_BYTES =
            Setting.bytes("s3.max-object-bytes", 64L << 30, "The largest object that an S3 client may upload");
    static final Setting<Long> REQUEST_MEMORY_BYTES =
            Setting.bytes("s3.request-memory-bytes", 1L << 30, "Memory for the S3 requests under way on a node");

    public static final List<Setting<?>> ALL =
            List.of(IDLE, STALL, MAX_CONNECTIONS, MAX_OBJECT_BYTES, REQUEST_MEMORY_BYTES);

    private S3Settings() {}
}
