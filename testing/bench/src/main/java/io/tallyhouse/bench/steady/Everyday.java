package io.tallyhouse.bench.steady;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.tallyhouse.bench.load.Background;
import io.tallyhouse.bench.load.RunClock;
import io.tallyhouse.bench.load.Target;
import io.tallyhouse.bench.load.TimedRun;
import io.tallyhouse.bench.load.Verdict;
import io.tallyhouse.bench.load.Workload;
import io.tallyhouse.bench.load.WriterReport;
import io.tallyhouse.bench.load.Writers;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.Map;
import org.apache.iceberg.TableProperties;

/** One run of the everyday load: commits with their uploads, beside queries and the deletion of old days. */
public record Everyday(TimedRun run, RunClock clock, Background background, Janitor janitor) {
    public record Result(@JsonUnwrapped WriterReport writers, Verdict check, Map<String, Background.Tally> background) {
        public boolean passed() {
            return check.passed() && background.values().stream().allMatch(tally -> tally.failed() == 0);
        }

        public void print(PrintWriter out) {
            writers.print(out);
            background.forEach((name, tally) -> WriterReport.line(out, name, tally));
            WriterReport.line(out, "check", check);
        }
    }

    /** Creates the tables and starts the readers. Call {@link #measure} next. */
    public static Everyday start(Target target, Workload workload, Duration retention) {
        TimedRun run = TimedRun.prepare(
                target,
                workload,
                Map.of(TableProperties.MAX_SNAPSHOT_AGE_MS, Long.toString(retention.toMillis())),
                new Writers.Style(true, false));
        RunClock clock = RunClock.startingSoon(workload);
        Background background = new Background();
        SteadyReaders readers = new SteadyReaders(run.fleet(), background, retention);
        Janitor janitor = new Janitor(run.fleet(), clock, Duration.ofSeconds(workload.daySeconds()), background);
        background.repeat("pinned-reads", Math.max(3, workload.rate() / 50), readers::readPinned);
        background.repeat("iceberg-reads", Math.max(1, workload.rate() / 500), readers::readThroughIceberg);
        background.repeat("holds", Math.max(2, workload.rate() / 100), readers::checkHold);
        background.repeat("deletes", Math.max(1, workload.tables() / 30), janitor::visitNextTable);
        return new Everyday(run, clock, background, janitor);
    }

    public Result measure() throws InterruptedException {
        WriterReport writers;
        Map<String, Background.Tally> tallies;
        try {
            writers = run.measure(clock);
        } finally {
            tallies = background.stop();
        }
        return new Result(writers, run.check(janitor.keptFromMicros()), tallies);
    }
}
