package io.tallyhouse.bench.load;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.io.PrintWriter;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;

/**
 * What the writers saw. Only {@code warmUp} and {@code misses} include the warm-up.
 *
 * @param write the whole wait from when a write was due, with its upload if that is live
 * @param acknowledgedMeanwhile between the two scrapes of {@code usage}, at the ends of the timed part
 * @param connectionWait the part of {@code write} that was spent in the generator, waiting for a connection
 * @param windows of the commits
 */
public record WriterReport(
        Latency commit,
        Latency write,
        long acknowledgedPerSecond,
        long acknowledgedMeanwhile,
        ClusterUsage usage,
        long generatorCpuMicros,
        Latency generatorLateness,
        Latency connectionWait,
        Latency warmUp,
        Upload upload,
        Map<String, Ledger.Trouble> misses,
        List<Timings.Window> windows,
        List<Timings.Window> writeWindows) {

    /** Unless they were live, files went up before the clock started, in a closed loop that kept the store saturated. */
    public record Upload(boolean live, long files, long filesPerSecond, Latency latency, List<Timings.Window> windows) {
        @JsonProperty(access = JsonProperty.Access.READ_ONLY)
        public List<Timings.Window> worstWindows() {
            return Timings.Window.worst(windows);
        }

        Upload plus(Upload other) {
            return new Upload(
                    live,
                    files + other.files,
                    filesPerSecond + other.filesPerSecond,
                    latency.plus(other.latency),
                    Timings.Window.plus(windows, other.windows));
        }
    }

    @JsonProperty(access = JsonProperty.Access.READ_ONLY)
    public List<Timings.Window> worstWindows() {
        return Timings.Window.worst(windows);
    }

    @JsonProperty(access = JsonProperty.Access.READ_ONLY)
    public Timings.Window worstTenSecondsOfCommits() {
        return Timings.Window.worstStretch(windows);
    }

    @JsonProperty(access = JsonProperty.Access.READ_ONLY)
    public Timings.Window worstTenSecondsOfWrites() {
        return Timings.Window.worstStretch(writeWindows);
    }

    /** All that the nodes and their children did meanwhile, maintenance and live uploads included. */
    @JsonProperty(access = JsonProperty.Access.READ_ONLY)
    public long serverCpuMicrosPerCommit() {
        return usage.cpuMicros() / Math.max(1, acknowledgedMeanwhile);
    }

    @JsonProperty(access = JsonProperty.Access.READ_ONLY)
    public long generatorCpuMicrosPerCommit() {
        return generatorCpuMicros / Math.max(1, acknowledgedMeanwhile);
    }

    /** With another generator's part of the same run. */
    public WriterReport plus(WriterReport other) {
        Map<String, Ledger.Trouble> allMisses = new TreeMap<>(misses);
        other.misses.forEach((kind, trouble) -> allMisses.merge(kind, trouble, Ledger.Trouble::plus));
        return new WriterReport(
                commit.plus(other.commit),
                write.plus(other.write),
                acknowledgedPerSecond + other.acknowledgedPerSecond,
                acknowledgedMeanwhile + other.acknowledgedMeanwhile,
                usage.or(other.usage),
                generatorCpuMicros + other.generatorCpuMicros,
                generatorLateness.plus(other.generatorLateness),
                connectionWait.plus(other.connectionWait),
                warmUp.plus(other.warmUp),
                upload.plus(other.upload),
                allMisses,
                Timings.Window.plus(windows, other.windows),
                Timings.Window.plus(writeWindows, other.writeWindows));
    }

    public void print(PrintWriter out) {
        line(out, "commit", commit);
        if (upload.live()) {
            line(out, "whole write", write);
        }
        line(out, "rate", String.format(Locale.ROOT, "%,d acknowledged a second", acknowledgedPerSecond));
        worstWindows().stream().limit(3).forEach(window -> line(out, "second " + window.second(), window.latency()));
        printWorst(out, "commits", worstTenSecondsOfCommits());
        if (upload.live()) {
            printWorst(out, "writes", worstTenSecondsOfWrites());
        }
        line(out, "warm-up", warmUp);
        if (upload.latency().count() > 0) {
            printUploads(out);
        }
        line(
                out,
                "CPU",
                "%d us a commit on the nodes together, %d us in the generator"
                        .formatted(serverCpuMicrosPerCommit(), generatorCpuMicrosPerCommit()));
        usage.print(out, acknowledgedMeanwhile);
        line(out, "sent late by", generatorLateness);
        line(out, "no connection", connectionWait);
        misses.forEach((kind, trouble) ->
                line(out, "missed", "%d x %s %s".formatted(trouble.count(), kind, trouble.example())));
    }

    private static void printWorst(PrintWriter out, String what, Timings.Window worst) {
        line(
                out,
                "worst " + Timings.STRETCH_SECONDS + " s",
                "of %s %s from second %d".formatted(what, worst.latency(), worst.second()));
    }

    private void printUploads(PrintWriter out) {
        line(out, "upload", upload.latency());
        line(
                out,
                "",
                String.format(
                        Locale.ROOT,
                        "%,d files at %,d a second, %s",
                        upload.files(),
                        upload.filesPerSecond(),
                        upload.live() ? "each just before its commit" : "all at full speed before the clock started"));
    }

    public static void line(PrintWriter out, String label, Object value) {
        out.printf("%-13s %s%n", label, value);
    }
}
