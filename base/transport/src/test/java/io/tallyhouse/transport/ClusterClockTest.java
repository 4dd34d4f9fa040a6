package io.tallyhouse.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallyhouse.transport.wire.ClockReading;
import java.time.Instant;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClusterClockTest {
    private static final long START_MS = 1_800_000_000_000L;
    private static final long DAY_MS = 86_400_000;

    private long elapsedMs;

    private final class Machine {
        long errorMs;
        final ClusterClock clock;

        Machine(long errorAtStartMs) {
            errorMs = errorAtStartMs;
            clock = new ClusterClock(
                    () -> Instant.ofEpochMilli(START_MS + elapsedMs + errorMs), () -> elapsedMs * 1_000_000);
        }

        void compareWith(Machine... others) {
            clock.compare(
                    Stream.of(others)
                            .flatMap(other -> clock.heard(other.clock.reading(), clock.monotonicMs()).stream())
                            .toList(),
                    false);
        }

        long wrongByMs() {
            return clock.checked().millis() - START_MS - elapsedMs;
        }
    }

    private final Machine a = new Machine(0);
    private final Machine b = new Machine(0);

    @ParameterizedTest
    @ValueSource(longs = {3000, -3000, DAY_MS, -DAY_MS})
    void aStepOfOneClockMovesNoNodesTimeWhoeverCanBeHeard(long stepMs) {
        Machine stepped = new Machine(0);
        stepped.compareWith(a, b);
        a.compareWith(b, stepped);

        stepped.errorMs = stepMs;
        elapsedMs += 5000;

        assertThat(stepped.wrongByMs()).isZero();
        for (Machine[] heard : new Machine[][] {{}, {b}, {a, b}}) {
            stepped.compareWith(heard);
            assertThat(stepped.wrongByMs()).isZero();
        }
        a.compareWith(stepped);
        assertThat(a.wrongByMs()).isZero();
        a.compareWith(stepped, b);
        assertThat(a.wrongByMs()).isZero();
    }

    @ParameterizedTest
    @ValueSource(longs = {DAY_MS, -DAY_MS})
    void aNodeThatStartsWithAWrongClockGivesNoTimeUntilItHasTheRightOne(long errorMs) {
        Machine wrong = new Machine(errorMs);
        wrong.compareWith();
        wrong.compareWith(a);
        assertThatThrownBy(wrong::wrongByMs).hasMessageContaining("yet to check its clock");

        a.compareWith(b);
        wrong.compareWith(a);

        assertThat(wrong.wrongByMs()).isZero();
    }

    @Test
    void theTimeForShardsGoesOnThoughOneOfOnlyTwoClocksStepsBack() {
        a.compareWith(b);
        a.errorMs = -DAY_MS;
        elapsedMs += 5000;
        a.compareWith(b);

        assertThat(a.clock.machineUnlessWrong().millis()).isEqualTo(START_MS + elapsedMs);
    }

    @Test
    void aCorrectionOfMostClocksIsFollowed() {
        Machine late = new Machine(0);
        late.compareWith(a, b);
        a.errorMs = DAY_MS;
        b.errorMs = DAY_MS;

        late.compareWith(a, b);

        assertThat(late.wrongByMs()).isEqualTo(DAY_MS);
    }

    @Test
    void aReplyThatWasHeldUpIsNotBelieved() {
        long askedAtMs = a.clock.monotonicMs();
        ClockReading reading = b.clock.reading();
        elapsedMs += 5000;

        assertThat(a.clock.heard(reading, askedAtMs)).isEmpty();
    }
}
