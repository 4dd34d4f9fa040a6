package io.tallyhouse.bench.scale;

import com.google.common.base.Preconditions;
import io.tallyhouse.bench.data.EventFile;
import io.tallyhouse.bench.load.Fleet;
import io.tallyhouse.bench.load.Latency;
import io.tallyhouse.bench.load.Plan;
import io.tallyhouse.bench.load.RunClock;
import io.tallyhouse.bench.load.Target;
import io.tallyhouse.bench.load.TimedRun;
import io.tallyhouse.bench.load.Timings;
import io.tallyhouse.bench.load.Verdict;
import io.tallyhouse.bench.load.Workload;
import io.tallyhouse.bench.load.WriterReport;
import io.tallyhouse.bench.load.Writers;
import io.tallyhouse.client.Table;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.apache.iceberg.expressions.Expressions;

/**
 * One table with a very long history against a new one, which take commits side by side.
 *
 * @param listLastDay as the Java client sees it, with every page fetched and parsed
 * @param listPage the same for the last {@value #PAGE_FILES} files, chosen by their bounds
 */
public record LargestTable(
        long snapshots,
        long files,
        Latency commit,
        Latency smallTableCommit,
        double p99Ratio,
        long lastDayFiles,
        long listedFiles,
        Latency listLastDay,
        Latency listPage,
        Verdict check) {
    static final String NAME = "largest";

    private static final int FULL_SNAPSHOTS = 1_000_000;
    private static final int FILES_PER_SNAPSHOT = 10;
    private static final Duration BETWEEN_FILES = Duration.ofSeconds(3);
    private static final int WARM_UP_LISTINGS = 20;
    private static final int LISTINGS = 100;
    private static final int PAGE_FILES = 1000;

    /** @param rate of both tables' commits together, which last as long as those of {@code busy} */
    public static LargestTable measure(Target target, Growth growth, Workload busy, int rate, double factor)
            throws InterruptedException {
        int snapshots = Size.scaled(FULL_SNAPSHOTS, factor);
        long files = (long) snapshots * FILES_PER_SNAPSHOT;
        target.progress().printf(Locale.ROOT, "Seeding one table with %,d files%n", files);
        Fleet.Member large = growth.addTable(NAME, new Seeder.History(snapshots, FILES_PER_SNAPSHOT, BETWEEN_FILES));
        Fleet.Member small = growth.addTable("small", new Seeder.History(1, 1, BETWEEN_FILES));

        long dayStartMicros = Plan.startOfDayMicros(-1);
        long pageStartMicros =
                Plan.startOfDayMicros(0) - TimeUnit.MICROSECONDS.convert(BETWEEN_FILES.multipliedBy(PAGE_FILES));
        Latency listLastDay = time(() -> listSince(large.table(), dayStartMicros));
        Latency listPage = time(() -> listSince(large.table(), pageStartMicros));
        long listed = listSince(large.table(), dayStartMicros);
        long listedOfPage = listSince(large.table(), pageStartMicros);
        Preconditions.checkState(listedOfPage == Math.min(files, PAGE_FILES), "%s files were listed", listedOfPage);

        Plan plan = new Plan(IdleTables.evenly(2, rate, busy.warmUpSeconds(), busy));
        TimedRun run =
                TimedRun.prepare(target, Growth.fleet(List.of(large, small)), plan, new Writers.Style(false, false));
        run.measure(RunClock.startingSoon(plan.workload()));
        Timings times = run.writers().commitTimes();
        Latency onLarge = times.of(commit -> commit.table() == 0 && commit.dueNanos() >= busy.warmUpNanos());
        Latency onSmall = times.of(commit -> commit.table() == 1 && commit.dueNanos() >= busy.warmUpNanos());
        return new LargestTable(
                snapshots,
                files,
                onLarge,
                onSmall,
                onLarge.p99Ms() / onSmall.p99Ms(),
                Math.min(files, Duration.ofDays(1).dividedBy(BETWEEN_FILES)),
                listed,
                listLastDay,
                listPage,
                run.check(plan.startMicros()));
    }

    public boolean passed() {
        return check.passed() && listedFiles == lastDayFiles;
    }

    public void print(PrintWriter out) {
        out.printf(Locale.ROOT, "%nThe largest table: %,d snapshots, %,d live files%n", snapshots, files);
        WriterReport.line(out, "commit", commit);
        WriterReport.line(out, "small table", smallTableCommit);
        WriterReport.line(out, "p99 ratio", String.format(Locale.ROOT, "%.2f", p99Ratio));
        WriterReport.line(out, "last day", "%,d of its %,d files listed".formatted(listedFiles, lastDayFiles));
        WriterReport.line(out, "listing", listLastDay);
        WriterReport.line(out, "last 1,000", listPage);
        WriterReport.line(out, "check", check);
    }

    private static Latency time(Runnable listing) {
        LongStream.Builder nanos = LongStream.builder();
        for (int round = -WARM_UP_LISTINGS; round < LISTINGS; round++) {
            long startNanos = System.nanoTime();
            listing.run();
            if (round >= 0) {
                nanos.add(System.nanoTime() - startNanos);
            }
        }
        return Latency.of(nanos.build());
    }

    private static long listSince(Table table, long micros) {
        return table.files(Expressions.greaterThanOrEqual(EventFile.TIME_COLUMN, micros)).stream()
                .count();
    }
}
