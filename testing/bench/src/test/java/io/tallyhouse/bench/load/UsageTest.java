package io.tallyhouse.bench.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class UsageTest {
    private static final URI A = URI.create("http://one:8100");
    private static final URI BESIDE_A = URI.create("http://one:8200");
    private static final URI B = URI.create("http://two:8100");

    @Test
    void aMachineCountsOnceAndEachOfItsNodesWithItsChildren() {
        ClusterUsage usage = ClusterUsage.between(
                Map.of(A, scrape(1, 10), BESIDE_A, scrape(1, 10), B, scrape(1, 50)),
                Map.of(A, scrape(1, 12), BESIDE_A, scrape(1, 12), B, scrape(1, 53)),
                3);

        assertThat(usage.packets()).isEqualTo(2 + 3);
        assertThat(usage.childrenCpuMicros()).isEqualTo((2 + 2 + 3) * 1_000_000);
        assertThat(usage.cpuMicros()).isEqualTo(2 * usage.childrenCpuMicros());
    }

    @Test
    void aNodeThatMissedAScrapeOrRestartedIsLeftOut() {
        ClusterUsage usage = ClusterUsage.between(
                Map.of(A, scrape(1, 10), B, scrape(1, 50)),
                Map.of(A, scrape(1, 12), BESIDE_A, scrape(1, 12), B, scrape(2, 1)),
                3);

        assertThat(usage.nodes()).isEqualTo(1);
        assertThat(usage.cpuMicros()).isEqualTo(4_000_000);
    }

    private static Metrics scrape(int started, int spent) {
        return new Metrics(List.of("""
                process_start_time_seconds %1$d
                process_cpu_time_ns_total %2$d000000000
                process_children_cpu_seconds_total %2$d
                machine_sent_packets_total %2$d
                """.formatted(started, spent)));
    }
}
