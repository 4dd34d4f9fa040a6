package io.tallyhouse.bench.noisy;

import com.google.common.collect.Maps;
import io.tallyhouse.bench.load.Metrics;
import java.util.List;
import java.util.Map;

/**
 * What a stretch of time took out of all nodes together.
 *
 * @param percentOver2Ms by step of replication, which shows where a tail comes from
 */
public record Strain(double cores, Map<String, Double> percentOver2Ms) {
    private static final List<String> STEPS =
            List.of("entry_queued", "entry_replicating", "entry_applying", "log_sync");

    public static Strain between(Metrics before, Metrics after, int seconds) {
        return new Strain((after.cpuNanos() - before.cpuNanos()) / 1e9 / seconds, Maps.toMap(STEPS, step -> {
            double all = within("+Inf", step, after) - within("+Inf", step, before);
            double quick = within("0.002", step, after) - within("0.002", step, before);
            return 100 * (all - quick) / Math.max(1, all);
        }));
    }

    private static double within(String seconds, String step, Metrics metrics) {
        return metrics.sum("replication_" + step + "_seconds_bucket", "le=\"" + seconds + "\"");
    }
}
