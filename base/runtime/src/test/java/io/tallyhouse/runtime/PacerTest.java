package io.tallyhouse.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class PacerTest {
    @Test
    void spacesWorkEvenlyAndTwiceAsWidelyWhileItYields() {
        AtomicBoolean yielding = new AtomicBoolean();
        Pacer pace = new Pacer(1_000_000_000, yielding::get);
        long now = System.nanoTime();

        assertThat(pace.reserve(10, now)).isEqualTo(now);
        yielding.set(true);
        assertThat(pace.reserve(10, now)).isEqualTo(now + 10);
        yielding.set(false);
        assertThat(pace.reserve(10, now)).isEqualTo(now + 30);
        assertThat(pace.reserve(10, now + 100)).as("no credit for idle time").isEqualTo(now + 100);
        assertThat(pace.reserve(10, now + 100)).isEqualTo(now + 110);
    }
}
