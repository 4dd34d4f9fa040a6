package io.tallyhouse.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SureClockTest {
    private static final Instant START = Instant.parse("2027-01-01T00:00:00Z");
    private static final Duration MONTHS = Duration.ofDays(60);

    @TempDir
    Path directory;

    private Duration running = Duration.ZERO;
    private Duration ahead = Duration.ZERO;
    private boolean isSettled = true;

    @Test
    void aTimeThatNoOtherMachineHasBorneOutMakesNothingOld() {
        isSettled = false;
        ahead = MONTHS;
        SureClock clock = start();
        assertThat(clock.instant()).isEqualTo(Instant.EPOCH);

        isSettled = true;
        ahead = Duration.ZERO;
        assertThat(clock.instant()).isEqualTo(START);
    }

    @Test
    void aJumpThatIsCorrectedWithinADayNeverCountsEvenAcrossRestarts() {
        start().save();
        ahead = MONTHS;
        for (int hour = 0; hour < 23; hour++) {
            SureClock clock = start();
            assertThat(clock.instant()).isEqualTo(START.plus(running));
            running = running.plusHours(1);
            clock.save();
        }

        ahead = Duration.ZERO;
        SureClock clock = start();
        running = running.plusDays(2);
        assertThat(clock.instant()).isEqualTo(START.plus(running));
    }

    @Test
    void aLongOutageCountsAfterADayButAFurtherJumpWaitsItsOwnDay() {
        start().save();
        ahead = MONTHS;
        SureClock clock = start();
        assertThat(clock.instant()).isEqualTo(START);

        running = SureClock.DOUBT;
        ahead = MONTHS.multipliedBy(2);
        assertThat(clock.instant()).isEqualTo(START.plus(running).plus(MONTHS));

        running = running.plus(SureClock.DOUBT);
        assertThat(clock.instant()).isEqualTo(START.plus(running).plus(ahead));
    }

    @Test
    void aShortOutageAndAStepBackCountAtOnce() {
        start().save();
        ahead = Duration.ofMinutes(30);
        SureClock clock = start();
        assertThat(clock.instant()).isEqualTo(START.plus(ahead));

        ahead = MONTHS.negated();
        assertThat(clock.instant()).isEqualTo(START.plus(ahead));
    }

    @Test
    void aDamagedFileIsNoReasonToBelieveTheClock() throws IOException {
        Files.writeString(directory.resolve("time"), "?");

        assertThat(start().instant()).isEqualTo(Instant.EPOCH);
    }

    private SureClock start() {
        return new SureClock(
                directory.resolve("time"),
                () -> Optional.of(START.plus(running).plus(ahead)).filter(_ -> isSettled),
                () -> running.toMillis());
    }
}
