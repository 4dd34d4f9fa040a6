package io.tallyhouse.catalog.protocol;

import com.google.common.math.LongMath;
import io.tallyhouse.catalog.protocol.metering.Amounts;
import io.tallyhouse.catalog.protocol.metering.Standing;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import java.time.Instant;
import java.util.function.LongBinaryOperator;

/** The arithmetic of metering, and the names of the quotas that rest on it. */
public final class Metered {
    public static final String STORED_BYTES = "stored-bytes";
    public static final String CPU_SECONDS_PER_DAY = "cpu-seconds-per-day";
    public static final int HOURS_PER_DAY = 24;

    /** Any 13 months. */
    public static final int KEPT_DAYS = 400;

    public static final int SHARD_METERS_PER_PAGE = 256;

    private static final long HOUR_MS = 3_600_000;

    private Metered() {}

    public static int hour(long wallTimeMs) {
        return Math.toIntExact(Math.floorDiv(wallTimeMs, HOUR_MS));
    }

    public static int day(long wallTimeMs) {
        return hour(wallTimeMs) / HOURS_PER_DAY;
    }

    public static Instant start(int hour) {
        return Instant.ofEpochMilli(hour * HOUR_MS);
    }

    public static Amounts plus(Amounts one, Amounts other) {
        return combine(one, other, LongMath::saturatedAdd);
    }

    public static Amounts combine(Amounts one, Amounts other, LongBinaryOperator by) {
        return Amounts.newBuilder()
                .setCommits(by.applyAsLong(one.getCommits(), other.getCommits()))
                .setEvents(by.applyAsLong(one.getEvents(), other.getEvents()))
                .setIngestedBytes(by.applyAsLong(one.getIngestedBytes(), other.getIngestedBytes()))
                .setGrowthBytes(by.applyAsLong(one.getGrowthBytes(), other.getGrowthBytes()))
                .setQueries(by.applyAsLong(one.getQueries(), other.getQueries()))
                .setCpuMs(by.applyAsLong(one.getCpuMs(), other.getCpuMs()))
                .setBytesRead(by.applyAsLong(one.getBytesRead(), other.getBytesRead()))
                .build();
    }

    public static long cpuSecondsOn(int day, Standing standing) {
        return standing.getCpuDay() >= day ? standing.getCpuMs() / 1000 : 0;
    }

    public static RequestException storageRefusal(long quotaBytes) {
        return Failure.FORBIDDEN.because(
                "this tenant is at its limit '%s' of %d, so it cannot add rows. Delete rows, drop tables, or have the limit raised"
                        .formatted(STORED_BYTES, quotaBytes));
    }
}
