package io.tallyhouse.bench.scale;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.tallyhouse.bench.load.Metrics;
import io.tallyhouse.bench.load.RunClock;
import io.tallyhouse.bench.load.TimedRun;
import io.tallyhouse.bench.load.Verdict;
import io.tallyhouse.bench.load.WriterReport;
import io.tallyhouse.model.Futures;
import java.io.PrintWriter;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;

/**
 * One timed run, and the catalog that it met.
 *
 * @param factor how much had been seeded, as a share of full size
 * @param residentBytes of each node, after the run
 */
public record ScaleStage(
        double factor,
        Census census,
        boolean censusMatches,
        @JsonUnwrapped WriterReport writers,
        Reads.Result reads,
        List<Long> residentBytes,
        Verdict check) {

    public static ScaleStage measure(
            double factor, Size seeded, Census census, TimedRun run, Reads reads, RunClock clock)
            throws InterruptedException {
        CompletableFuture<Reads.Result> timedReads = reads.beside(run.plan().workload(), clock);
        WriterReport writers = run.measure(clock);
        WriterReport.line(run.target().progress(), "Timed", writers.commit());
        List<Long> residentBytes = run.target().metrics().nodes().stream()
                .map(node -> (long) new Metrics(List.of(node)).sum("process_resident_bytes"))
                .toList();
        return new ScaleStage(
                factor,
                census,
                census.holds(seeded, run.fleet().tables().size()),
                writers,
                Futures.await(timedReads),
                residentBytes,
                run.check(run.plan().startMicros()));
    }

    boolean passed() {
        return censusMatches && check.passed();
    }

    void print(PrintWriter out) {
        out.printf(Locale.ROOT, "%nAt %.3f times full size%n", factor);
        WriterReport.line(out, "catalog", census + (censusMatches ? "" : "; FAILED, as that is not what was seeded"));
        writers.print(out);
        reads.print(out);
        WriterReport.line(
                out,
                "resident MB",
                residentBytes.stream().map(bytes -> bytes >> 20).toList());
        WriterReport.line(out, "check", check);
    }
}
