package io.tallyhouse.bench.load;

import java.io.PrintWriter;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Whether the tables hold exactly what was acknowledged. It lists the first few problems. */
public record Verdict(boolean passed, long acknowledged, long problemCount, List<String> problems) {
    private static final int LISTED_PROBLEMS = 20;

    /**
     * Every acknowledged commit has a snapshot id of its own, and each of its rows is in the table once. No other row
     * is. Rows with an event time before {@code keptFromMicros} may have been deleted, and are ignored.
     */
    public static Verdict check(Fleet fleet, Plan plan, Ledger ledger, long keptFromMicros, PrintWriter progress) {
        Map<Integer, List<Integer>> commitsByTable = IntStream.range(0, plan.commits())
                .boxed()
                .collect(Collectors.groupingBy(index -> plan.commit(index).table()));
        List<String> problems = Parallel.map(
                        "Checking tables",
                        fleet.tables().size(),
                        Parallel.callers(),
                        progress,
                        index -> new TableCheck(
                                        fleet.tables().get(index).table(),
                                        plan,
                                        ledger,
                                        commitsByTable.getOrDefault(index, List.of()),
                                        keptFromMicros)
                                .problems())
                .stream()
                .flatMap(List::stream)
                .toList();
        return of(ledger.acknowledged(), problems);
    }

    public static Verdict of(long acknowledged, List<String> problems) {
        return new Verdict(
                problems.isEmpty(),
                acknowledged,
                problems.size(),
                problems.stream().limit(LISTED_PROBLEMS).toList());
    }

    public Verdict plus(Verdict other) {
        return new Verdict(
                passed && other.passed,
                acknowledged + other.acknowledged,
                problemCount + other.problemCount,
                Stream.concat(problems.stream(), other.problems.stream())
                        .limit(LISTED_PROBLEMS)
                        .toList());
    }

    @Override
    public String toString() {
        return passed
                ? String.format(
                        Locale.ROOT,
                        "all %,d acknowledged commits are there exactly once, and no other is",
                        acknowledged)
                : "FAILED with %d problems:%n  %s".formatted(problemCount, String.join("\n  ", problems));
    }
}
