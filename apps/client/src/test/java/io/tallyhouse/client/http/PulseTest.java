package io.tallyhouse.client.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class PulseTest {
    private final Pulse pulse = new Pulse(Duration.ofMillis(500));
    private long nowNanos;

    @Test
    void aNodeEarnsAShortPatienceByAnsweringPromptly() {
        assertThat(patienceMs()).isEqualTo(500);
        answer(500, 3);
        assertThat(patienceMs()).isEqualTo(25);

        answer(1, 100);
        assertThat(patienceMs()).isEqualTo(200);
    }

    @Test
    void onlySilenceWhileItOwesAnAnswerCountsAndAnyAnswerEndsIt() {
        answer(500, 3);
        pass(60_000);
        pulse.asked(nowNanos);
        for (int other = 0; other < 100; other++) {
            answer(1, 10);
            assertThat(patienceMs()).isEqualTo(25);
        }

        pass(25);
        assertThat(patienceMs()).isZero();
    }

    @Test
    void aFalseAlarmDoublesThePatienceOnce() {
        answer(500, 3);

        assertThat(pulse.stop()).isTrue();
        assertThat(pulse.stop()).isFalse();
        assertThat(patienceMs()).isZero();
        pulse.answered(nowNanos, false);
        assertThat(patienceMs()).isEqualTo(50);
    }

    private void answer(int calls, int eachMs) {
        for (int call = 0; call < calls; call++) {
            pulse.asked(nowNanos);
            pass(eachMs);
            pulse.answered(nowNanos, true);
            pulse.ended();
        }
    }

    private void pass(int ms) {
        nowNanos += MILLISECONDS.toNanos(ms);
    }

    private long patienceMs() {
        return NANOSECONDS.toMillis(pulse.patienceNanos(nowNanos));
    }
}
