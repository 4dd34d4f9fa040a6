package io.tallyhouse.bench.load;

import java.io.PrintWriter;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/**
 * What the writers saw. Only {@code warmUp} and {@code misses} include the warm-up.
 *
 * @param serverCpuMicrosPerCommit all that the nodes did meanwhile, maintenance and live uploads included
 */
public record WriterReport(
        Latency commit,
        List<Timings.Window> worstWindows,
        long acknowledgedPerSecond,
        long serverCpuMicrosPerCommit,
        long generatorCpuMicrosPerCommit,
        Latency generatorLateness,
        Latency warmUp,
        Upload upload,
        Map<String, Ledger.Trouble> misses) {

    /** Unless they were live, files went up before the clock started, in a closed loop that kept the store saturated. */
    public record Upload(
            boolean live, long files, long filesPerSecond, Latency latency, List<Timings.Window> worstWindows) {}

    public void print(PrintWriter out) {
        line(out, "commit", commit);
        line(out, "rate", String.format(Locale.ROOT, "%,d acknowledged a second", acknowledgedPerSecond));
        worstWindows.stream().limit(3).forEach(window -> line(out, "second " + window.second(), window.latency()));
        line(out, "warm-up", warmUp);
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
        line(
                out,
                "CPU",
                "%d us a commit on the nodes together, %d us in the generator"
                        .formatted(serverCpuMicrosPerCommit, generatorCpuMicrosPerCommit));
        line(out, "sent late by", generatorLateness);
        misses.forEach((kind, trouble) ->
                line(out, "missed", "%d x %s %s".formatted(trouble.count(), kind, trouble.example())));
    }

    public static void line(PrintWriter out, String label, Object value) {
        out.printf("%-13s %s%n", label, value);
    }
}
