package io.tallyhouse.bench;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.google.common.base.Preconditions;
import io.tallyhouse.bench.faults.Incident;
import io.tallyhouse.bench.faults.IncidentReport;
import io.tallyhouse.bench.load.Target;
import io.tallyhouse.bench.load.Workload;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "incident",
        sortOptions = false,
        description = {
            "Time the Java client's writes while a node is slow or dead, a link is cut, or each node restarts.",
            "--seconds is the length of the windows before and after (default: 10). It needs Linux and a C compiler."
        },
        footerHeading = "%nExample:%n",
        footer = "  tallyhouse bench incident RESTART")
final class IncidentBench extends Benchmark {
    /** The Java client costs its process several times what the other benchmarks' generator does. */
    private static final int SHARE_OF_PEAK = 5;

    @Parameters(paramLabel = "KIND", description = "One of ${COMPLETION-CANDIDATES}.")
    Incident.Kind kind = Incident.Kind.RESTART;

    @Mixin
    LoadOptions load;

    record Outcome(@JsonUnwrapped IncidentReport incident) implements Benchmark.Report {
        @Override
        public boolean passed() {
            return incident.problems().isEmpty();
        }

        @Override
        public void print(PrintWriter out) {
            incident.print(out);
        }
    }

    @Override
    Workload workload() {
        Preconditions.checkArgument(
                !given.isNamed() && nodes >= 3, "it strikes its own cluster, of three nodes or more");
        int rate = load.rateOr(Workload.peakRateFor(CORES) / SHARE_OF_PEAK);
        return load.oneFileEach(rate, load.secondsOr(10), load.tablesOr(Math.clamp(3L * rate, 1, 30_000)));
    }

    @Override
    Benchmark.Report run(Target target, Workload workload) throws InterruptedException {
        try {
            return new Outcome(Incident.run(kind, target, workload));
        } catch (IOException failed) {
            throw new UncheckedIOException(failed);
        }
    }
}
