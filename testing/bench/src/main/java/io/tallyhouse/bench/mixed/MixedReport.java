package io.tallyhouse.bench.mixed;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.google.common.base.Preconditions;
import io.tallyhouse.bench.load.Latency;
import io.tallyhouse.bench.load.Ledger;
import io.tallyhouse.bench.load.Verdict;
import io.tallyhouse.bench.load.WriterReport;
import java.io.PrintWriter;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * @param writers the native ones. Their cost is that of the whole mix, over their number
 * @param otherMisses those of all other requests, in the warm-up too
 */
public record MixedReport(
        String timed,
        @JsonUnwrapped WriterReport writers,
        Map<String, Latency> kinds,
        Map<String, Ledger.Trouble> otherMisses,
        LoadSizes loadSizes,
        long readsChecked,
        Verdict check) {

    /** With another generator's part of the same run. */
    public MixedReport plus(MixedReport other) {
        Preconditions.checkArgument(timed.equals(other.timed), "the parts were run with different options");
        Map<String, Latency> allKinds = new LinkedHashMap<>(kinds);
        other.kinds.forEach((kind, latency) -> allKinds.merge(kind, latency, Latency::plus));
        Map<String, Ledger.Trouble> allMisses = new TreeMap<>(otherMisses);
        other.otherMisses.forEach((kind, trouble) -> allMisses.merge(kind, trouble, Ledger.Trouble::plus));
        return new MixedReport(
                timed,
                writers.plus(other.writers),
                allKinds,
                allMisses,
                loadSizes.plus(other.loadSizes),
                readsChecked + other.readsChecked,
                check.plus(other.check));
    }

    public void print(PrintWriter out) {
        WriterReport.line(out, "timed", timed);
        writers.print(out);
        out.printf(
                "%n%-29s %10s %8s %9s %9s %9s  %s%n",
                "in ms", "count", "missed", "p50", "p99", "max", "target for p99");
        for (RequestKind kind : RequestKind.values()) {
            Latency latency = Objects.requireNonNull(kinds.get(kind.key()));
            out.printf(
                    Locale.ROOT,
                    "%-29s %,10d %,8d %9.2f %9.2f %9.1f%s%n",
                    kind.key().replace('-', ' '),
                    latency.count(),
                    latency.misses(),
                    latency.p50Ms(),
                    latency.p99Ms(),
                    latency.maxMs(),
                    againstTarget(kind, latency));
        }
        out.println();
        WriterReport.line(out, "a load", loadSizes);
        otherMisses.forEach((kind, trouble) ->
                WriterReport.line(out, "missed", "%d x %s %s".formatted(trouble.count(), kind, trouble.example())));
        WriterReport.line(
                out, "reads", String.format(Locale.ROOT, "%,d compared with the commits' answers", readsChecked));
        WriterReport.line(out, "check", check);
    }

    /** One refusal is enough to miss it. */
    private static String againstTarget(RequestKind kind, Latency latency) {
        if (kind.targetMs() == 0 || latency.count() == 0) {
            return "";
        }
        boolean met = latency.misses() == 0 && latency.p99Ms() <= kind.targetMs();
        return "  %d, %s".formatted(kind.targetMs(), met ? "met" : "MISSED");
    }
}
