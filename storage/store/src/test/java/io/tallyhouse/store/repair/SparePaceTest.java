package io.tallyhouse.store.repair;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhouse.runtime.Settings;
import io.tallyhouse.store.StoreSettings;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SparePaceTest {
    private static final double DEFAULT =
            Settings.DEFAULTS.get(StoreSettings.SCRUB_RATE).doubleValue();

    private long nowNanos;
    private boolean strained;

    @Test
    void risesWhileTheNodeIsPromptAndFallsFastToTheDefaultWhenItIsNot() {
        SparePace pace = pace(Map.of());
        assertThat(run(pace, 30, Double.MAX_VALUE) / DEFAULT).isBetween(31.9, 32.1);

        strained = true;
        assertThat(run(pace, 3, Double.MAX_VALUE) / DEFAULT).isBetween(0.99, 1.01);
    }

    @Test
    void staysNearWhatTheWorkCanUse() {
        assertThat(run(pace(Map.of()), 30, 2 * DEFAULT) / DEFAULT).isBetween(2.0, 4.01);
    }

    @Test
    void anOperatorsRateBinds() {
        assertThat(run(pace(Map.of(StoreSettings.SCRUB_RATE.key(), "1000")), 30, Double.MAX_VALUE))
                .isBetween(999.0, 1001.0);
    }

    private SparePace pace(Map<String, String> given) {
        return new SparePace(new Settings(given), StoreSettings.SCRUB_RATE, () -> strained, () -> nowNanos);
    }

    private double run(SparePace pace, int seconds, double mostUsed) {
        double rate = pace.count(0);
        for (int step = 0; step < 2 * seconds; step++) {
            nowNanos += 500_000_000;
            rate = pace.count((long) (Math.min(rate, mostUsed) / 2));
        }
        return rate;
    }
}
