package io.tallyhouse.bench.noisy;

import io.tallyhouse.bench.load.Latency;
import java.util.Locale;
import java.util.Map;

/**
 * The honest tenants' commits during one stretch of noise.
 *
 * @param sharing those of them on a shard whose table is attacked
 * @param nodes in this window and the gap after it
 * @param offenders how often each kind of their requests got each answer
 */
public record Window(String noise, Latency others, Latency sharing, Strain nodes, Map<String, Long> offenders) {
    /** The target: none missed, and a p99 within 1.2 times its quiet value plus 1 ms. */
    public static boolean isUnharmed(Latency loud, Latency quiet) {
        return loud.misses() == 0 && loud.p99Ms() <= 1.2 * quiet.p99Ms() + 1;
    }

    public boolean isAsGoodAs(Window quiet) {
        return isUnharmed(others, quiet.others) && isUnharmed(sharing, quiet.sharing);
    }

    public String describe(Window quiet) {
        return String.format(
                Locale.ROOT,
                "p50 %.2f, p99 %.2f ms, %.2f on the attacked shards, %,d missed, %.1f cores: %s %s",
                others.p50Ms(),
                others.p99Ms(),
                sharing.p99Ms(),
                others.misses(),
                nodes.cores(),
                isAsGoodAs(quiet) ? "within the target" : "OVER THE TARGET",
                offenders);
    }
}
