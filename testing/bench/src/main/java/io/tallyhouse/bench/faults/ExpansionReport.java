package io.tallyhouse.bench.faults;

import io.tallyhouse.bench.load.Latency;
import io.tallyhouse.bench.load.WriterReport;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.ToLongFunction;

/**
 * What growth did to whole writes, and what each node has in the end.
 *
 * @param problems failed writes, tables with the wrong number of rows, and nodes that have got none of the old work
 */
public record ExpansionReport(List<Stretch> phases, List<NodeShare> nodes, List<String> problems) {
    private static final int PRINTED_PROBLEMS = 10;

    public record Stretch(String name, double seconds, Latency writes) {}

    /** @param tablesLed all were made before the cluster grew */
    public record NodeShare(String id, int shardsLed, int tablesLed, long commandsPerSecond, int placementGroups) {}

    static ExpansionReport of(List<Stretch> phases, List<NodeShare> nodes, List<String> problemsOfWrites) {
        List<String> problems = new ArrayList<>(problemsOfWrites);
        nodes.stream()
                .filter(node -> node.tablesLed() == 0 || node.placementGroups() == 0)
                .forEach(node -> problems.add(node.id() + " leads no old table, or holds no placement group"));
        return new ExpansionReport(phases, nodes, problems);
    }

    public void print(PrintWriter out) {
        for (Stretch phase : phases) {
            WriterReport.line(
                    out, phase.name(), String.format(Locale.ROOT, "%s in %.1f s", phase.writes(), phase.seconds()));
        }
        printSpread(out, "shards led", NodeShare::shardsLed);
        printSpread(out, "old tables led", NodeShare::tablesLed);
        printSpread(out, "commands led", NodeShare::commandsPerSecond);
        printSpread(out, "groups held", NodeShare::placementGroups);
        problems.stream().limit(PRINTED_PROBLEMS).forEach(problem -> WriterReport.line(out, "FAILED", problem));
        if (problems.isEmpty()) {
            WriterReport.line(out, "check", "no write failed, each table has its rows, and each node has old work");
        }
    }

    private void printSpread(PrintWriter out, String name, ToLongFunction<NodeShare> measure) {
        var all = nodes.stream().mapToLong(measure).summaryStatistics();
        WriterReport.line(
                out,
                name,
                String.format(
                        Locale.ROOT,
                        "%s, at most %.2f times the mean",
                        nodes.stream().map(measure::applyAsLong).toList(),
                        all.getMax() / all.getAverage()));
    }
}
