package io.tallyhouse.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import org.junit.jupiter.api.Test;

class KernelMetricsTest {
    @Test
    void aChildsCpuCountsWhileItLivesAndAfterItExits() throws Exception {
        MeterRegistry metrics = new SimpleMeterRegistry();
        KernelMetrics.register(metrics, "127.0.0.1");
        FunctionCounter seconds = metrics.get("process.children.cpu.seconds").functionCounter();
        double before = seconds.count();

        Process child =
                new ProcessBuilder("bash", "-c", "for ((i = 0; i < 200000; i++)); do :; done; echo; read").start();
        assertThat(child.getInputStream().read()).isEqualTo('\n');
        double used = child.info().totalCpuDuration().orElseThrow().toMillis() / 1e3;
        double whileAlive = seconds.count() - before;
        child.getOutputStream().close();
        child.waitFor();

        assertThat(used).isGreaterThan(0.02);
        assertThat(whileAlive).isGreaterThan(used - 0.02);
        assertThat(seconds.count() - before).isGreaterThan(used - 0.02);
    }
}
