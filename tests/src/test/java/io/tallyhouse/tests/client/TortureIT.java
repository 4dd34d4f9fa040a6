package io.tallyhouse.tests.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhouse.bench.torture.check.Promise;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class TortureIT {
    /** A slow machine makes this longer, and fails it only if ten more minutes do not get enough acknowledged. */
    @Test
    @Timeout(value = 30, unit = TimeUnit.MINUTES)
    void aMinuteOfFaultsBreaksNoPromise() {
        List<String> lines = Run.of("torture --seconds 60 --seed 1 --scratch target/clusters --faults"
                        + " kill,pause,partition,lost_replies,power_off_all,old_disk_beside_laggard")
                .lines();

        assertThat(lines).filteredOn(line -> line.startsWith("kept")).hasSize(Promise.values().length);
    }
}
