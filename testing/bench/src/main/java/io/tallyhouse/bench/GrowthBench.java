package io.tallyhouse.bench;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.google.common.base.Preconditions;
import io.tallyhouse.bench.faults.Expansion;
import io.tallyhouse.bench.faults.ExpansionReport;
import io.tallyhouse.bench.load.Target;
import io.tallyhouse.bench.load.Workload;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "growth",
        sortOptions = false,
        description = {
            "Time the Java client's writes while the cluster gains nodes and its shards split, and see where the old tables end up.",
            "On a given cluster it waits for you to add the nodes, and its splits cannot be undone.",
            "--seconds is the length of the windows before and after (default: 10)."
        },
        footerHeading = "%nExample:%n",
        footer = "  tallyhouse bench growth --to 9 --rate 300")
final class GrowthBench extends Benchmark {
    /** It leaves a machine that all the nodes share the cores to start them. */
    private static final int SHARE_OF_PEAK = 20;

    @Option(
            names = "--to",
            paramLabel = "N",
            description = "How many nodes it ends with (default: three times as many).")
    @Nullable
    Integer endNodes;

    @Option(names = "--splits", paramLabel = "N", description = "How many shards split, in turn (default: each once).")
    @Nullable
    Integer splits;

    @Mixin
    LoadOptions load;

    record Outcome(@JsonUnwrapped ExpansionReport growth) implements Benchmark.Report {
        @Override
        public boolean passed() {
            return growth.problems().isEmpty();
        }

        @Override
        public void print(PrintWriter out) {
            growth.print(out);
        }
    }

    @Override
    Workload workload() {
        Preconditions.checkArgument(splits == null || splits >= 0, "--splits must be at least 0");
        int rate = load.rateOr(Workload.peakRateFor(CORES) / SHARE_OF_PEAK);
        return load.oneFileEach(rate, load.secondsOr(10), load.tablesOr(Math.clamp(3L * rate, 1, 30_000)));
    }

    @Override
    Benchmark.Report run(Target target, Workload workload) throws InterruptedException {
        int founders = target.admin().cluster().nodes().size();
        int shards = target.admin().cluster().shards().size();
        try {
            return new Outcome(Expansion.run(
                    target,
                    workload,
                    Objects.requireNonNullElse(endNodes, 3 * founders),
                    Objects.requireNonNullElse(splits, shards)));
        } catch (IOException failed) {
            throw new UncheckedIOException(failed);
        }
    }
}
