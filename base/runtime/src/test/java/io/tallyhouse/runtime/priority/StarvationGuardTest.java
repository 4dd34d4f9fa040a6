package io.tallyhouse.runtime.priority;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhouse.runtime.ThreadTimes;
import org.junit.jupiter.api.Test;

class StarvationGuardTest {
    private static final int NEVER = 2000;

    private final StarvationGuard guard = new StarvationGuard(8);
    private long ownMs;

    @Test
    void longWorkNeverYieldsOnAMachineThatIsAlwaysFull() {
        assertThat(periodsUntil(true, 150, 350)).isEqualTo(NEVER);
    }

    @Test
    void itGoesOnYieldingThroughEachSecondsBurstOfWriters() {
        assertThat(periodsUntil(true, 300, 30)).isEqualTo(10);
        for (int second = 0; second < 600; second++) {
            assertThat(after(100, 1500)).isTrue();
            assertThat(after(400, 100)).isTrue();
        }
    }

    @Test
    void itStopsSoonOnceOthersFillTheCoresAndWaitsLongerEachTime() {
        periodsUntil(true, 0, 0);
        assertThat(periodsUntil(false, 100, 1900))
                .as("four threads beside busy loops")
                .isEqualTo(2);
        int first = periodsUntil(true, 0, 0);
        assertThat(periodsUntil(false, 5, 495)).as("one thread").isEqualTo(5);

        assertThat(first).isGreaterThan(10);
        assertThat(periodsUntil(true, 0, 0)).isGreaterThan(2 * first);
    }

    @Test
    void itGoesOnYieldingOnABusyNodeWhoseCoresAreIdleBetweenTicks() {
        for (int period = 0; period < 10; period++) {
            after(400, 900, 800);
        }
        for (int second = 0; second < 600; second++) {
            assertThat(after(100, 2500, 100)).isTrue();
            assertThat(after(700, 2500, 1500)).isTrue();
        }
    }

    @Test
    void aBacklogThatTakesAllThatIsSpareGoesOnYieldingUntilShortWorkLeavesItATenth() {
        periodsUntil(true, 0, 0);

        assertThat(periodsUntil(false, 700, 5300)).isEqualTo(NEVER);
        assertThat(periodsUntil(false, 390, 3610)).isEqualTo(2);
    }

    @Test
    void afterAPeakOfTheNodesOwnItYieldsAgainAsSoonAsAtFirst() {
        ownMs = 3000;
        for (int peak = 0; peak < 3; peak++) {
            assertThat(periodsUntil(true, 600, 900)).isEqualTo(10);
            assertThat(periodsUntil(false, 200, 3000)).isEqualTo(2);
        }
    }

    private int periodsUntil(boolean yields, long ranMs, long waitedMs) {
        int periods = 1;
        while (after(ranMs, waitedMs) != yields && periods < NEVER) {
            periods++;
        }
        return periods;
    }

    private boolean after(long ranMs, long waitedMs) {
        return after(ranMs, waitedMs, 0);
    }

    private boolean after(long ranMs, long waitedMs, long idleMs) {
        return guard.after(
                new ThreadTimes.Count(ranMs * 1_000_000, waitedMs * 1_000_000, 0),
                new StarvationGuard.CoreUse(idleMs * 1_000_000, ownMs * 1_000_000));
    }
}
