package io.tallyhouse.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhouse.model.KnownBug;
import io.tallyhouse.replication.rows.GroupTimes;
import io.tallyhouse.replication.wire.Applied;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LoneClockTest {
    private static final long DAY_MS = Duration.ofDays(1).toMillis();

    private Applied times = Applied.getDefaultInstance();

    @Test
    void aGroupOfOneHasTheRightTimeOnceItsFastClockIsCorrected(@TempDir Path directory) throws IOException {
        try (ReplicaCluster cluster = new ReplicaCluster(directory, 1, Map.of(), "a")) {
            cluster.awaitHealthy();
            LogPosition before = cluster.propose("a", "x").position();
            cluster.node("a").platform.wallOffsetMs.set(30 * DAY_MS);
            LogPosition ahead = cluster.propose("a", "x").position();
            cluster.node("a").platform.wallOffsetMs.set(0);

            LogPosition corrected = cluster.propose("a", "x").position();

            assertThat(corrected.wallTimeMs()).isBetween(before.wallTimeMs(), System.currentTimeMillis() + 1000);
            assertThat(ahead.wallTimeMs()).isGreaterThanOrEqualTo(before.wallTimeMs() + 30 * DAY_MS);
        }
    }

    @Test
    void anOutageIsBelievedAfterThreeDaysAndALaterJumpIsNot() {
        onDay(0, 100);
        assertThat(onDay(0, 110)).isEqualTo(new LogPosition(0, 0, 110 * DAY_MS, 100 * DAY_MS, 110 * DAY_MS));
        onDay(2, 142);

        assertThat(onDay(3, 143).sureWallMs()).isEqualTo(113 * DAY_MS);
        assertThat(onDay(4, 114).wallTimeMs()).isEqualTo(114 * DAY_MS);
    }

    @Test
    void aClockThatIsSurelyBehindUndoesNoOutage() {
        onDay(0, 100);
        onDay(0, 110);

        assertThat(onDay(1, 50).wallTimeMs()).isEqualTo(110 * DAY_MS);
    }

    @Test
    void norDoesOneThatIsSlowByUpToADay() {
        onDay(0, 100);
        onDay(0, 110);

        assertThat(onDay(0, 109).wallTimeMs()).isEqualTo(110 * DAY_MS);
    }

    @Test
    void norByLonger() {
        onDay(0, 100);
        onDay(0, 110);

        long day = onDay(0, 105).wallTimeMs() / DAY_MS;

        KnownBug.stillFails(
                "the group's day", () -> assertThat(day).as("the group's day").isEqualTo(110));
    }

    @Test
    void outagesOfUpToADayAreBelievedAtOnce() {
        for (int day = 100; day < 105; day++) {
            assertThat(onDay(0, day).sureWallMs()).isEqualTo(day * DAY_MS);
        }
    }

    @Test
    void aClockThatWasFastFromTheStartCanBeCorrectedToo() {
        onDay(0, 130);

        long day = onDay(0, 100).wallTimeMs() / DAY_MS;

        KnownBug.stillFails(
                "the group's day", () -> assertThat(day).as("the group's day").isEqualTo(100));
    }

    private LogPosition onDay(int ofTheLog, int byTheClock) {
        times = GroupTimes.advance(times, ofTheLog * DAY_MS, byTheClock * DAY_MS, true);
        return GroupTimes.position(0, times);
    }
}
