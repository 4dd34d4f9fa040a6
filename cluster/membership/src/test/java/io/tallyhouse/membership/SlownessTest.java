package io.tallyhouse.membership;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.tallyhouse.membership.wire.Heartbeat;
import io.tallyhouse.model.KnownBug;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Nodes that judge themselves, and hear each other's heartbeats in every round. */
class SlownessTest {
    private static final Duration ROUND = Duration.ofMillis(500);
    private static final List<String> NODES = List.of("a", "b", "c");

    private final Liveness liveness = new Liveness();
    private final Map<String, Slowness> judges = Maps.toMap(NODES, node -> new Slowness(node, liveness));
    private final Set<String> down = new HashSet<>();

    @BeforeEach
    void startWithOneNodeLateWhichIsNotHeldAgainstIt() {
        for (int round = 0; round < 60; round++) {
            rounds(1, round < 25 ? 200 : 1, 1, 1);
            assertThat(liveness.slow()).isEmpty();
        }
    }

    @Test
    void aNodeThatStaysLateIsSlowWithinThreeSecondsAndUntilItHasRested() {
        rounds(10, 1, 1, 1);
        rounds(5, 100, 1, 1);
        assertThat(liveness.slow()).containsExactly("a");

        rounds(200, 100, 1, 1);
        assertThat(liveness.slow()).containsExactly("a");
        assertThat(roundsUntilWell()).isBetween(20, 25);
    }

    @Test
    void soIsOneThatHasJustStarted() {
        rounds(10, 2_000, 1, 1);
        Slowness restarted = new Slowness("a", liveness);
        for (int round = 0; round < 9; round++) {
            restarted.judge(ROUND);
        }

        KnownBug.stillFails(
                "was false", () -> assertThat(restarted.judge(ROUND)).isTrue());
    }

    @Test
    void aPauseMakesNobodySlowAndNorDoesASmallDelay() {
        for (int pause = 0; pause < 20; pause++) {
            rounds(2, 5_000, 0, 0);
            rounds(3, 15, 0, 0);
            assertThat(liveness.slow()).isEmpty();
        }
    }

    @Test
    void ifMostAreLateNobodyIsSlow() {
        rounds(20, 500, 300, 1);
        assertThat(liveness.slow()).isEmpty();
    }

    @Test
    void delaysThatStrikeAllAtRandomMakeNobodySlow() {
        Random random = new Random(1);
        for (int round = 0; round < 2_000; round++) {
            rounds(
                    1,
                    LongStream.generate(() -> (long) (40 * random.nextExponential()))
                            .limit(3)
                            .toArray());
            assertThat(liveness.slow()).isEmpty();
        }
    }

    @Test
    void aSlowNodeIsNeededAgainWhenAnotherDies() {
        rounds(10, 100, 1, 1);
        down.add("c");
        rounds(8, 100, 1, 1);
        assertThat(liveness.slow()).isEmpty();
    }

    @Test
    void aNodeThatOnlyRestsMakesWayForOneThatIsLateNow() {
        for (int relapse = 0; relapse < 3; relapse++) {
            roundsUntilWell();
            rounds(5, 100, 1, 1);
        }
        rounds(30, 1, 1, 1);
        assertThat(liveness.slow()).containsExactly("a");

        rounds(7, 1, 100, 1);

        assertThat(liveness.slow()).containsExactly("b");
    }

    @Test
    void aNodeThatIsLateOnlyUnderLoadIsTriedLessAndLessOften() {
        List<Long> restSeconds = new ArrayList<>();
        for (int relapse = 0; relapse < 6; relapse++) {
            rounds(5, 100, 1, 1);
            restSeconds.add(ROUND.multipliedBy(roundsUntilWell()).toSeconds() / 10 * 10);
        }
        assertThat(restSeconds).containsExactly(10L, 30L, 90L, 270L, 600L, 600L);

        rounds(400, 1, 1, 1);
        rounds(5, 100, 1, 1);
        assertThat(roundsUntilWell()).isBetween(20, 25);
    }

    private int roundsUntilWell() {
        int count = 0;
        for (; !liveness.slow().isEmpty(); count++) {
            rounds(1, 1, 1, 1);
        }
        return count;
    }

    private void rounds(int count, long... latenessMs) {
        for (int round = 0; round < count; round++) {
            liveness.listened(ROUND, Lists.transform(NODES, node -> TestMembers.node(node, 1, Set.of(Role.values()))));
            Map<String, Boolean> verdicts = Map.copyOf(Maps.transformValues(judges, judge -> judge.judge(ROUND)));
            for (String node : Sets.difference(judges.keySet(), down)) {
                liveness.hear(
                        node,
                        Heartbeat.newBuilder()
                                .setSlow(verdicts.get(node))
                                .putLatenessUs("threads", 1000 * latenessMs[NODES.indexOf(node)])
                                .build());
            }
        }
    }
}
