package io.tallyhouse.bench;

import com.fasterxml.jackson.annotation.JsonValue;
import com.google.common.base.Preconditions;
import io.tallyhouse.bench.compare.Alternation;
import io.tallyhouse.bench.compare.ClusterSide;
import io.tallyhouse.bench.compare.ComparedSide;
import io.tallyhouse.bench.load.Fleet;
import io.tallyhouse.bench.load.Part;
import io.tallyhouse.bench.load.Plan;
import io.tallyhouse.bench.load.Target;
import io.tallyhouse.bench.load.Workload;
import io.tallyhouse.bench.load.Writers;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.Map;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The load of a benchmark that gives the same whole writes to two sides in turn. */
final class TurnOptions {
    private static final int BUSY_TABLES = 1000;

    @Option(names = "--rounds", paramLabel = "N", description = "Timed turns of each side (default: 3).")
    int rounds = 3;

    @Option(
            names = "--rehearsals",
            paramLabel = "N",
            description = "Unreported turns of each side first, so that both are warm (default: 1).")
    int rehearsals = 1;

    @Option(names = "--one-call", description = "Post each file to its table, in place of an upload and a commit.")
    boolean oneCall;

    @Mixin
    LoadOptions load = new LoadOptions();

    private record Result(@JsonValue Alternation alternation) implements Benchmark.Report {
        @Override
        public boolean passed() {
            return alternation.check().passed();
        }

        @Override
        public void print(PrintWriter out) {
            alternation.print(out);
        }
    }

    Workload workload(boolean clusterIsNamed) {
        Preconditions.checkArgument(!clusterIsNamed, "both sides must run on this machine, so name no cluster");
        Preconditions.checkArgument(
                rounds > 0 && rehearsals >= 0, "rounds must be positive, and rehearsals cannot be negative");
        int rate = load.rateOr(Workload.peakRateFor(Benchmark.CORES) * 2 / 5);
        return load.oneFileEach(rate, load.secondsOr(60), load.tablesOr(Math.clamp(rate / 4, 1, BUSY_TABLES)));
    }

    static Map<String, String> settings() {
        return SteadyOptions.withKeysOf(SteadyOptions.SHORT_RETENTION_SECONDS);
    }

    static Plan firstPlan(Workload workload) {
        return new Plan(workload, Part.WHOLE, SteadyOptions.STAGGER_SECONDS);
    }

    ComparedSide side(String name, Target target, Plan first) throws IOException {
        Fleet fleet = Fleet.create(target, first.workload(), Map.of());
        return new ClusterSide(
                name, target, fleet, first, rehearsals + rounds, new Writers.Style(true, false, true, oneCall));
    }

    Benchmark.Report alternate(ComparedSide first, ComparedSide second, Plan plan, Target machine)
            throws InterruptedException {
        return new Result(Alternation.run(first, second, plan, rehearsals, rounds, machine));
    }
}
