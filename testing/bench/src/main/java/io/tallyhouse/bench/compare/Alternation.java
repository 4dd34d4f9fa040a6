package io.tallyhouse.bench.compare;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import com.google.common.math.Quantiles;
import io.tallyhouse.bench.load.Plan;
import io.tallyhouse.bench.load.Target;
import io.tallyhouse.bench.load.Verdict;
import io.tallyhouse.bench.load.WriterReport;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;

/**
 * Two sides' turns, taken alternately so that a change in the machine's speed meets both.
 *
 * @param ratios the second side's median over the first's, by figure
 * @param check of the rehearsals too
 */
public record Alternation(List<TimedTurn> turns, Map<String, Double> ratios, Verdict check) {
    public static Alternation run(
            ComparedSide first, ComparedSide second, Plan firstPlan, int rehearsals, int rounds, Target machine)
            throws InterruptedException {
        List<TimedTurn> all = new ArrayList<>();
        for (Plan plan = firstPlan; all.size() < 2 * (rehearsals + rounds); plan = plan.next()) {
            all.add(TimedTurn.take(first, second, plan, machine));
            all.add(TimedTurn.take(second, first, plan, machine));
        }
        List<TimedTurn> turns = all.subList(2 * rehearsals, all.size());
        Map<String, ToDoubleFunction<TimedTurn>> figures = ImmutableMap.of(
                "p50",
                turn -> turn.write().p50Ms(),
                "p99",
                turn -> turn.write().p99Ms(),
                "p99.9",
                turn -> turn.write().p999Ms(),
                "cpu",
                TimedTurn::cpuMicrosPerWrite);
        return new Alternation(
                turns,
                ImmutableMap.copyOf(Maps.transformValues(
                        figures, figure -> median(turns, second, figure) / median(turns, first, figure))),
                all.stream().map(TimedTurn::check).reduce(Verdict::plus).orElseThrow());
    }

    public void print(PrintWriter out) {
        turns.forEach(turn -> turn.print(out));
        WriterReport.line(
                out,
                "ratios",
                ratios.entrySet().stream()
                        .map(ratio -> String.format(Locale.ROOT, "%s %.2f", ratio.getKey(), ratio.getValue()))
                        .collect(Collectors.joining(
                                "  ",
                                "",
                                "  (medians, %s over %s)"
                                        .formatted(
                                                turns.get(1).side(),
                                                turns.getFirst().side()))));
        WriterReport.line(out, "check", check);
    }

    private static double median(List<TimedTurn> turns, ComparedSide side, ToDoubleFunction<TimedTurn> figure) {
        return Quantiles.median()
                .compute(turns.stream()
                        .filter(turn -> turn.side().equals(side.name()))
                        .mapToDouble(figure)
                        .toArray());
    }
}
