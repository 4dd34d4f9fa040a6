package io.tallyhouse.transport;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Two ends of one connection, second by second. */
class SilenceTest {
    private final Silence near = new Silence();
    private final Silence far = new Silence();
    private int heartbeats;

    @Test
    void anUnusedConnectionStaysOpenOnFewHeartbeats() {
        assertThat(secondsUntilGivenUp(600, false, true)).isEqualTo(600);
        assertThat(heartbeats).isEqualTo(2 * 600 / Silence.UNUSED_HEARTBEAT_SECONDS);
    }

    @Test
    void aMessageThatNeedsNoReplyIsStillAnswered() {
        near.wrote(false);
        far.read(false);
        assertThat(secondsUntilGivenUp(600, false, true)).isEqualTo(600);
    }

    @Test
    void aConnectionThatSwallowsAMessageIsGivenUpSoon() {
        near.wrote(false);
        assertThat(secondsUntilGivenUp(600, false, false)).isEqualTo(Silence.LIMIT_SECONDS);
    }

    @Test
    void aWatchedConnectionIsGivenUpSoonWithoutAnyMessage() {
        assertThat(secondsUntilGivenUp(600, true, true)).isEqualTo(600);
        assertThat(secondsUntilGivenUp(600, true, false)).isEqualTo(Silence.LIMIT_SECONDS);
    }

    @Test
    void anUnusedConnectionToADeadMachineEndsToo() {
        assertThat(secondsUntilGivenUp(600, false, false)).isEqualTo(Silence.UNUSED_LIMIT_SECONDS);
    }

    private int secondsUntilGivenUp(int most, boolean watched, boolean carries) {
        for (int second = 0; second < most; second++) {
            Silence.Step nearStep = near.secondPassed(watched);
            Silence.Step farStep = far.secondPassed(watched);
            if (nearStep == Silence.Step.GIVE_UP || farStep == Silence.Step.GIVE_UP) {
                return second;
            }
            take(nearStep, near, far, carries);
            take(farStep, far, near, carries);
        }
        return most;
    }

    private void take(Silence.Step step, Silence from, Silence to, boolean carries) {
        if (step == Silence.Step.HEARTBEAT) {
            heartbeats++;
            from.wrote(true);
            if (carries) {
                to.read(true);
            }
        }
    }
}
