package io.tallyhouse.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;

final class IdFloorTest {
    private static final byte[] KEY = {1};
    private static final long NOW_MS = Instant.parse("2027-01-01T00:00:00Z").toEpochMilli();
    private static final long HOUR_MS = Duration.ofHours(1).toMillis();
    /** An hour of commits to one table, at the whole cluster's peak rate. */
    private static final long ISSUED_IN_AN_HOUR = 36_000_000;

    @Test
    void itPassesAnEarlierFloorThatWasLost() {
        long first = raise(new MemoryRows(), 0, 0, NOW_MS);
        long second = raise(new MemoryRows(), HOUR_MS, 0, NOW_MS + HOUR_MS);

        assertThat(second).isGreaterThan(first + ISSUED_IN_AN_HOUR).isLessThan(1L << 53);
    }

    @Test
    void itPassesWhatFollowedTheLastFloorThoughTheClockHasGoneBack() {
        MemoryRows rows = new MemoryRows();
        long first = raise(rows, 0, 0, NOW_MS + 1000 * HOUR_MS);
        long second = raise(rows, -HOUR_MS, HOUR_MS, NOW_MS);
        long third = raise(rows, HOUR_MS, HOUR_MS, NOW_MS);

        assertThat(second).isGreaterThan(first + ISSUED_IN_AN_HOUR);
        assertThat(third).isGreaterThan(second + ISSUED_IN_AN_HOUR);
    }

    @Test
    void itPassesOneThatWasLostThoughTheClockIsBehindTheCopy() {
        long first = raise(new MemoryRows(), -9 * HOUR_MS, 0, NOW_MS);
        long second = raise(new MemoryRows(), -8 * HOUR_MS, 0, NOW_MS);
        long corrected = raise(new MemoryRows(), HOUR_MS, 0, NOW_MS + HOUR_MS);

        assertThat(second).isGreaterThan(first + ISSUED_IN_AN_HOUR);
        assertThat(corrected).isGreaterThan(second + ISSUED_IN_AN_HOUR);
    }

    private static long raise(MemoryRows rows, long gapMs, long logTimeMs, long wallTimeMs) {
        rows.put(
                KEY,
                IdFloor.of(rows.get(KEY))
                        .raised(Duration.ofMillis(gapMs), new LogPosition(1, logTimeMs, wallTimeMs))
                        .toBytes());
        return IdFloor.of(rows.get(KEY)).value();
    }
}
