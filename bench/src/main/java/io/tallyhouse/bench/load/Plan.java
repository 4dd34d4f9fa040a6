package io.tallyhouse.bench.load;

import io.tallyhouse.bench.data.EventFile;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;

/** Every commit of a run, fixed before it starts, so that nothing the server does can change when one is due. */
public final class Plan {
    private static final Instant FIRST_DAY = Instant.parse("2027-01-01T00:00:00Z");
    private static final double FIRST_RATE_SHARE = 0.05;

    /** Its files have the serials from {@code firstFile}. */
    public record Entry(long dueNanos, int table, int firstFile, int files) {}

    private final Workload workload;
    private final List<Entry> commits = new ArrayList<>();
    private final int firstFile;
    private final int firstDay;
    private int files;

    public Plan(Workload workload) {
        this(workload, 0, 0);
    }

    private Plan(Workload workload, int firstFile, int firstDay) {
        this.workload = workload;
        this.firstFile = firstFile;
        this.firstDay = firstDay;
        SplittableRandom random = new SplittableRandom(workload.seed());
        Zipf tables = new Zipf(workload.tables(), workload.skew());
        long tickNanos = Math.max(1, TimeUnit.MILLISECONDS.toNanos(workload.tickMs()));
        for (double nanos = 0; nanos < workload.endNanos(); nanos += 1e9 * random.nextExponential() / rateAt(nanos)) {
            int count = random.nextDouble() < workload.largeShare()
                    ? Workload.LARGE_COMMIT_FILES
                    : workload.filesPerCommit();
            commits.add(new Entry((long) nanos / tickNanos * tickNanos, tables.draw(random), firstFile + files, count));
            files += count;
        }
    }

    /** The same commits again, with other files in later partitions, for the same tables. */
    public Plan next() {
        return next(workload);
    }

    public Plan next(Workload later) {
        int days = Math.ceilDiv(workload.warmUpSeconds() + workload.seconds(), workload.daySeconds());
        return new Plan(later, Math.addExact(firstFile, files), firstDay + days);
    }

    public int firstFile() {
        return firstFile;
    }

    /** No event in its files is earlier. */
    public long startMicros() {
        return startOfDayMicros(firstDay);
    }

    public Workload workload() {
        return workload;
    }

    public int commits() {
        return commits.size();
    }

    public int files() {
        return files;
    }

    public Entry commit(int index) {
        return commits.get(index);
    }

    public EventFile file(Entry commit, int ordinal) {
        long dayMicros = TimeUnit.DAYS.toMicros(1);
        double days = commit.dueNanos() / 1e9 / workload.daySeconds();
        return new EventFile(
                commit.firstFile() + ordinal,
                startMicros() + (long) (days * dayMicros),
                workload.columnsOf(commit.table()),
                workload.rowsPerFile());
    }

    public static long startOfDayMicros(int day) {
        return TimeUnit.SECONDS.toMicros(FIRST_DAY.getEpochSecond()) + TimeUnit.DAYS.toMicros(day);
    }

    /** The warm-up climbs for its first two thirds, so that cold code builds no backlog for the timed part to meet. */
    private double rateAt(double nanos) {
        double climbNanos = workload.warmUpNanos() * 2.0 / 3;
        return workload.rate() * (nanos >= climbNanos ? 1 : Math.max(FIRST_RATE_SHARE, nanos / climbNanos));
    }
}
