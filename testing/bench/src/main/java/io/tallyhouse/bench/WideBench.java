package io.tallyhouse.bench;

import com.fasterxml.jackson.annotation.JsonValue;
import io.tallyhouse.bench.load.RunClock;
import io.tallyhouse.bench.load.Target;
import io.tallyhouse.bench.load.Workload;
import io.tallyhouse.bench.load.Writers;
import io.tallyhouse.bench.mixed.WideLoad;
import io.tallyhouse.bench.mixed.WideRun;
import java.io.PrintWriter;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "wide",
        sortOptions = false,
        description = {
            "Time commits of many files to one wide table, then check every answer.",
            "Each writer commits tens of files about every 3 s, and one time in twenty hundreds. The tenant's own small commits, heads, pins and releases are timed beside them."
        },
        footerHeading = "%nExamples:%n",
        footer = {"  tallyhouse bench wide --json wide.json", "  tallyhouse bench wide --changing-columns 2900"})
final class WideBench extends Benchmark {
    @Option(names = "--writers", paramLabel = "N", description = "(default: ${DEFAULT-VALUE})")
    int writers = 50;

    @Option(names = "--columns", paramLabel = "N", description = "In each file (default: ${DEFAULT-VALUE}).")
    int columns = 100;

    @Option(
            names = "--changing-columns",
            paramLabel = "N",
            description = "The table has N more, and a column is added, renamed or dropped each second.")
    int changingColumns;

    @Option(names = "--days", paramLabel = "N", description = "Partitions to write to (default: ${DEFAULT-VALUE}).")
    int days = 3000;

    @Option(names = "--seconds", paramLabel = "S", description = "The timed part (default: ${DEFAULT-VALUE}).")
    int seconds = 30;

    @Option(
            names = "--warm-up",
            paramLabel = "S",
            description = "Seconds of rising load before it (default: ${DEFAULT-VALUE}).")
    int warmUpSeconds = 30;

    @Option(names = "--no-live-uploads", description = "Upload all files before the clock starts.")
    boolean uploadsFirst;

    @Option(names = "--no-receipts", description = "Commits leave out their files' upload receipts.")
    boolean withoutReceipts;

    @Option(names = "--via-any-node", description = "Send each commit to a random node, not to its shard's leader.")
    boolean viaAnyNode;

    @Option(names = "--seed", paramLabel = "N", description = "(default: ${DEFAULT-VALUE})")
    long seed = 1;

    private record Result(@JsonValue WideRun.Result report) implements Report {
        @Override
        public boolean passed() {
            return report.check().passed();
        }

        @Override
        public void print(PrintWriter out) {
            report.print(out);
        }
    }

    @Override
    Workload workload() {
        return load().workload();
    }

    @Override
    Report run(Target target, Workload workload) throws InterruptedException {
        WideRun run =
                new WideRun(target, load(), new Writers.Style(!uploadsFirst, viaAnyNode, !withoutReceipts, false));
        return new Result(run.measure(RunClock.startingSoon(workload)));
    }

    private WideLoad load() {
        return new WideLoad(writers, columns, changingColumns, days, seconds, warmUpSeconds, seed);
    }
}
