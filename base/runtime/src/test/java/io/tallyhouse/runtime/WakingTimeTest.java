package io.tallyhouse.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class WakingTimeTest {
    @Test
    void aStallCountsAsOneLongGapBothBeforeAndAfterTheNextTick() {
        WakingTime time = new WakingTime(Duration.ofNanos(10), 100);

        assertThat(time.tick(107)).isEqualTo(107);
        assertThat(time.at(116)).isEqualTo(116);
        assertThat(time.at(5_000)).isEqualTo(117);
        assertThat(time.tick(6_000)).isEqualTo(117);
        assertThat(time.tick(6_004)).isEqualTo(121);
    }
}
