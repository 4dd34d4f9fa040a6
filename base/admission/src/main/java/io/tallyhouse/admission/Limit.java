package io.tallyhouse.admission;

import io.tallyhouse.model.Failure;
import io.tallyhouse.runtime.Setting;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;

/** What a tenant may use, over the whole cluster. Nodes report by position, so add constants only at the end. */
public enum Limit {
    COMMITS(true, 50_000, "Cost of a tenant's commits a second; one file of ten columns costs 1"),
    LARGE_COMMITS(true, 4_000, "Cost a second of a tenant's restores and commits of over 64 KiB"),
    DDL(true, 100, "Cost a second of a tenant's creates, renames, drops and tags"),
    READS(true, 20_000, "Cost of a tenant's reads a second: 1 each, and more for a long reply"),
    PINS(true, 500, "Pins that a tenant takes, renews or ends a second"),
    TOKENS(true, 100, "Tokens issued to a tenant a second"),
    BYTES(true, 1L << 30, "Bytes that a tenant moves through S3 a second; a call counts as 16 KiB more"),
    CONNECTIONS(false, 5_000, "A tenant's open HTTP and S3 connections, on all nodes"),
    TABLES(false, 500_000, "A tenant's tables and views"),
    QUERIES(true, 200, "Cost a second of the SQL statements that a tenant submits or cancels"),
    OPEN_QUERIES(false, 100, "A tenant's queries that are queued or running"),
    PINS_PER_SHARD(false, 10_000, "Pins that a tenant holds at once in one shard; engines' holds do not count"),
    STORED_BYTES(false, Limit.NONE, "A tenant's live files' size, at which it can add no more rows"),
    CPU_SECONDS_PER_DAY(
            false, Limit.NONE, "CPU time of a tenant's SQL in a UTC day, after which it can only delete and drop");

    /** The default of a quota. */
    public static final long NONE = Long.MAX_VALUE;

    static final List<Limit> RATES =
            Arrays.stream(values()).filter(limit -> limit.rate).toList();

    private final boolean rate;
    private final long defaultValue;
    private final String description;

    Limit(boolean rate, long defaultValue, String description) {
        this.rate = rate;
        this.defaultValue = defaultValue;
        this.description = description;
    }

    /** Refuses a name that no limit has. */
    public static Map<Limit, Long> byName(Map<String, Long> values) {
        return values.entrySet().stream()
                .collect(Collectors.toMap(entry -> named(entry.getKey()), Map.Entry::getValue));
    }

    private static Limit named(String key) {
        return Arrays.stream(values())
                .filter(limit -> limit.key().equals(key))
                .findAny()
                .orElseThrow(() -> Failure.INVALID.because("there is no limit '%s'; the limits are %s"
                        .formatted(key, Arrays.stream(values()).map(Limit::key).toList())));
    }

    public String key() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }

    /** Whether it is compared with what has been metered. */
    public boolean isQuota() {
        return this == STORED_BYTES || this == CPU_SECONDS_PER_DAY;
    }

    /** How much of a rate can be spent at once. Short where the rate itself is a large part of a cluster. */
    Duration burst() {
        return Duration.ofSeconds(this == COMMITS || this == LARGE_COMMITS || this == READS ? 2 : 10);
    }

    long defaultValue() {
        return defaultValue;
    }

    Setting<Long> setting() {
        return Setting.bytes("limit." + key(), defaultValue, description);
    }
}
