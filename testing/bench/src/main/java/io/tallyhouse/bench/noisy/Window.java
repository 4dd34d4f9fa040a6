package io.tallyhouse.bench.noisy;

import io.tallyhouse.bench.load.Latency;
import io.tallyhouse.bench.load.WriterReport;
import java.io.PrintWriter;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * The honest tenants' requests during one stretch of noise, by kind.
 *
 * @param sharing those of them on a shard whose table is attacked
 * @param nodes in this window and the gap after it
 */
public record Window(
        String noise, Map<String, Latency> kinds, Map<String, Latency> sharing, Strain nodes, Noise.Result offenders) {
    /** With fewer, a p99 is only the worst time, so just the misses are judged. */
    private static final int FEWEST_JUDGED = 100;

    /** The target: none missed, and a p99 within 1.2 times its quiet value plus 1 ms. */
    public static boolean isUnharmed(Latency loud, Latency quiet) {
        return loud.misses() == 0 && loud.p99Ms() <= 1.2 * quiet.p99Ms() + 1;
    }

    /** The kinds that are over the target. */
    public List<String> harmed(Window quiet) {
        return Stream.concat(
                        harmed(kinds, quiet.kinds),
                        harmed(sharing, quiet.sharing).map(kind -> kind + " on the attacked shards"))
                .toList();
    }

    public void print(PrintWriter out, Window quiet) {
        List<String> harmed = harmed(quiet);
        out.printf(
                Locale.ROOT,
                "%n%s: %.1f cores, %s%n%-29s %8s %7s %9s %9s %9s %9s %9s%n",
                noise,
                nodes.cores(),
                harmed.isEmpty() ? "within the target" : "OVER THE TARGET for " + String.join(", ", harmed),
                "in ms",
                "count",
                "missed",
                "p50",
                "p99",
                "quiet p99",
                "attacked",
                "quiet");
        kinds.forEach((kind, latency) -> out.printf(
                Locale.ROOT,
                "%-29s %,8d %,7d %9.2f %9.2f %9.2f %9.2f %9.2f%s%n",
                kind.replace('-', ' '),
                latency.count(),
                latency.misses(),
                latency.p50Ms(),
                latency.p99Ms(),
                of(quiet.kinds, kind).p99Ms(),
                of(sharing, kind).p99Ms(),
                of(quiet.sharing, kind).p99Ms(),
                areEnough(latency, of(quiet.kinds, kind)) ? "" : "  too few to judge"));
        offenders.answers().forEach((answer, count) -> WriterReport.line(out, "neighbours", count + " x " + answer));
        offenders.times().forEach((request, latency) -> WriterReport.line(out, "neighbours", request + ": " + latency));
    }

    private static Stream<String> harmed(Map<String, Latency> loud, Map<String, Latency> quiet) {
        return loud.keySet().stream().filter(kind -> {
            Latency latency = of(loud, kind);
            return areEnough(latency, of(quiet, kind)) ? !isUnharmed(latency, of(quiet, kind)) : latency.misses() > 0;
        });
    }

    private static boolean areEnough(Latency loud, Latency quiet) {
        return Math.min(loud.count(), quiet.count()) >= FEWEST_JUDGED;
    }

    private static Latency of(Map<String, Latency> kinds, String kind) {
        return Objects.requireNonNull(kinds.get(kind));
    }
}
