package io.tallyhouse.replication.route;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhouse.replication.platform.Loop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ParkedRequestsTest {
    private static final int CROWD = 1_000;

    private final Queue<Runnable> timers = new ArrayDeque<>();
    private final Queue<Runnable> aside = new ArrayDeque<>();
    private final ParkedRequests parked = new ParkedRequests(
            new Loop() {
                @Override
                public void execute(Runnable task) {
                    timers.add(task);
                }

                @Override
                public void schedule(Runnable task, Duration delay) {
                    timers.add(task);
                }
            },
            aside::add);
    private boolean hasLeader;
    private int attempts;

    @BeforeEach
    void parkACrowd() {
        IntStream.range(0, CROWD).forEach(_ -> park());
    }

    @Test
    void withoutALeaderTheLoopTriesOnlyAFewAndTheRestTryElsewhereAndSeldom() {
        IntStream.range(0, ParkedRequests.PAUSES_PER_FULL_ROUND)
                .forEach(_ -> timers.remove().run());

        assertThat(attempts).isEqualTo((ParkedRequests.PAUSES_PER_FULL_ROUND - 1) * ParkedRequests.SCOUTS);
        assertThat(aside).hasSize(1);
        attempts = 0;
        aside.remove().run();
        assertThat(attempts).isEqualTo(CROWD);
    }

    @Test
    void allFollowOnceOneHasFoundTheLeader() {
        hasLeader = true;

        timers.remove().run();
        timers.remove().run();

        assertThat(attempts).isEqualTo(ParkedRequests.SCOUTS);
        aside.remove().run();
        assertThat(attempts).isEqualTo(CROWD);
        assertThat(timers).isEmpty();
    }

    private void park() {
        assertThat(parked.park(100, () -> {
                    attempts++;
                    if (hasLeader) {
                        parked.leaderAnswered();
                    } else {
                        park();
                    }
                }))
                .isTrue();
    }
}
