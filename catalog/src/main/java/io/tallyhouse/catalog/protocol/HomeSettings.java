package io.tallyhouse.catalog.protocol;

import io.tallyhouse.runtime.Setting;
import java.time.Duration;
import java.util.List;

/** The options of tenants and names. */
public final class HomeSettings {
    public static final Setting<Long> NAME_CACHE_BYTES =
            Setting.bytes("name-cache.bytes", 128 << 20, "Memory for remembering which table has which name.");

    /** Leaves a request that was let in at the last moment ten seconds of the minute that is promised. */
    public static final int LONGEST_LEASE_SECONDS = 50;

    public static final Setting<Duration> ACCESS_LEASE = new Setting<>(
            "access.lease-seconds",
            Integer.toString(LONGEST_LEASE_SECONDS),
            "How long a node honours a tenant's credentials without word from its home shard: 2 to 50.",
            HomeSettings::lease);

    public static final Setting<Duration> METERING_PERIOD = Setting.seconds(
            "metering.report-seconds", 30, "How often shards and workers tell tenants' homes what those have used.");

    public static final List<Setting<?>> ALL = List.of(NAME_CACHE_BYTES, ACCESS_LEASE, METERING_PERIOD);

    private HomeSettings() {}

    private static Duration lease(String text) {
        int seconds = Integer.parseInt(text);
        if (seconds < 2 || seconds > LONGEST_LEASE_SECONDS) {
            throw new IllegalArgumentException("expected 2 to " + LONGEST_LEASE_SECONDS);
        }
        return Duration.ofSeconds(seconds);
    }
}
