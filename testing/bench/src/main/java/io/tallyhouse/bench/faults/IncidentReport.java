package io.tallyhouse.bench.faults;

import io.tallyhouse.bench.load.Latency;
import io.tallyhouse.bench.load.WriterReport;
import java.io.PrintWriter;
import java.util.List;
import java.util.Locale;
import java.util.LongSummaryStatistics;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What an incident did to whole writes.
 *
 * @param p99MsBySecond from the incident's start
 * @param commandsPerSecond by the node that led them, at the end
 * @param problems failed writes, and tables with the wrong number of rows
 */
public record IncidentReport(
        List<Timed> phases, List<Long> p99MsBySecond, Map<String, Long> commandsPerSecond, List<String> problems) {
    private static final int PRINTED_PROBLEMS = 10;

    public record Timed(
            String name,
            double seconds,
            Latency writes,
            Latency uploads,
            @Nullable Goal goal) {}

    /** A bound on the slowest write in milliseconds, or else on the p99 as a multiple of the quiet one. */
    public record Goal(boolean ofSlowest, double bound) {
        static Goal slowestMs(double ms) {
            return new Goal(true, ms);
        }

        static Goal timesQuietP99(double times) {
            return new Goal(false, times);
        }

        String judge(Latency writes, double quietMs) {
            double measured = ofSlowest ? writes.maxMs() : writes.p99Ms() / quietMs;
            return String.format(
                    Locale.ROOT,
                    ofSlowest
                            ? "the slowest write took %.0f ms, against %.0f: %s"
                            : "%.2f times the quiet p99, against %.1f: %s",
                    measured,
                    bound,
                    measured <= bound ? "within the target" : "OVER THE TARGET");
        }
    }

    public void print(PrintWriter out) {
        double quietMs = phases.getFirst().writes().p99Ms();
        for (Timed phase : phases) {
            WriterReport.line(
                    out,
                    phase.name(),
                    String.format(
                            Locale.ROOT,
                            "%s in %.1f s, %.2f times the quiet p99; uploads' p99 %.1f ms",
                            phase.writes(),
                            phase.seconds(),
                            phase.writes().p99Ms() / quietMs,
                            phase.uploads().p99Ms()));
        }
        WriterReport.line(out, "p99 by second", p99MsBySecond);
        for (Timed phase : phases) {
            if (phase.goal() != null) {
                WriterReport.line(out, phase.name(), phase.goal().judge(phase.writes(), quietMs));
            }
        }
        LongSummaryStatistics led =
                commandsPerSecond.values().stream().mapToLong(Long::longValue).summaryStatistics();
        WriterReport.line(
                out,
                "commands led",
                String.format(
                        Locale.ROOT,
                        "%s, at most %.2f times the mean",
                        commandsPerSecond,
                        led.getMax() / led.getAverage()));
        problems.stream().limit(PRINTED_PROBLEMS).forEach(problem -> WriterReport.line(out, "FAILED", problem));
        if (problems.isEmpty()) {
            WriterReport.line(out, "check", "no write failed, and each table has as many rows as were written");
        }
    }
}
