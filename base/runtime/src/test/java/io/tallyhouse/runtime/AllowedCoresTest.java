package io.tallyhouse.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class AllowedCoresTest {
    @Test
    void onlyTheAllowedCoresIdleTimeCounts() {
        List<String> stat = List.of(
                "cpu  9 9 9 7000 700 9 9 9 0 0",
                "cpu0 3 3 3 1000 100 3 3 3 0 0",
                "cpu1 3 3 3 2000 200 3 3 3 0 0",
                "cpu10 3 3 3 4000 400 3 3 3 0 0",
                "ctxt 5");

        assertThat(AllowedCores.parse("0-1").idleTimeIn(stat)).isEqualTo(Duration.ofSeconds(33));
    }

    @Test
    void thisKernelTellsBoth() throws IOException {
        AllowedCores cores = AllowedCores.read();

        assertThat(cores.numbers()).isNotEmpty();
        assertThat(cores.idleTime()).isPositive();
    }
}
