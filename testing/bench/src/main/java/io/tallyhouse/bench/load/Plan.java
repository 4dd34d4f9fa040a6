package io.tallyhouse.bench.load;

import io.tallyhouse.bench.data.EventFile;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** Every commit of a run, fixed before it starts, so that nothing the server does can change when one is due. */
public final class Plan {
    private static final Instant FIRST_DAY = Instant.parse("2027-01-01T00:00:00Z");
    private static final double FIRST_RATE_SHARE = 0.05;

    /** Its files have the serials from {@code firstFile}. One that is due before 0 is history, landed beforehand. */
    public record Entry(long dueNanos, int table, int firstFile, int files) {}

    /** Always gives the same file for the same arguments. */
    public interface Contents {
        EventFile file(Entry commit, int ordinal);
    }

    private record CatchUp(double nanos, int table) {}

    private final Workload workload;
    private final List<Entry> commits = new ArrayList<>();
    private final int firstFile;
    private final int firstDay;
    private final Contents contents;
    private int files;

    public Plan(Workload workload) {
        this(workload, Part.WHOLE, 0);
    }

    /**
     * One generator's commits, which with the other parts' make up exactly the whole load.
     *
     * @param staggerSeconds if not 0, the warm-up climbs by starting tables over that long, as {@link Stagger} says
     */
    public Plan(Workload whole, Part part, int staggerSeconds) {
        this(whole, part, staggerSeconds, 0, 0);
    }

    /** Commits of the caller's own making, in the order in which they are due, with files numbered from 0. */
    public Plan(Workload workload, List<Entry> entries, Contents contents) {
        this.workload = workload;
        this.firstFile = 0;
        this.firstDay = 0;
        this.contents = contents;
        commits.addAll(entries);
        files = entries.stream().mapToInt(Entry::files).sum();
    }

    private Plan(Workload whole, Part part, int staggerSeconds, int firstFile, int firstDay) {
        this.workload = whole.shareOf(part);
        this.firstFile = firstFile;
        this.firstDay = firstDay;
        this.contents = this::uniformFile;
        Zipf tables = new Zipf(whole.tables(), whole.skew());
        double[] startNanos = new double[whole.tables()];
        Queue<CatchUp> catchUps =
                staggerSeconds == 0 ? new ArrayDeque<>() : stagger(whole, tables, staggerSeconds, startNanos);
        SplittableRandom random = new SplittableRandom(whole.seed());
        for (double nanos = 0; nanos < whole.endNanos(); ) {
            while (!catchUps.isEmpty() && catchUps.element().nanos() <= nanos) {
                CatchUp owed = catchUps.remove();
                add(part, owed.nanos(), owed.table(), whole.filesPerCommit());
            }
            int count = random.nextDouble() < whole.largeShare() ? Workload.LARGE_COMMIT_FILES : whole.filesPerCommit();
            int table = tables.draw(random);
            if (nanos >= startNanos[table]) {
                add(part, nanos, table, count);
            }
            nanos += 1e9 * random.nextExponential() / (staggerSeconds == 0 ? rateAt(whole, nanos) : whole.rate());
        }
    }

    /** Fills in when each table starts, and returns the commits to be made up. */
    private static Queue<CatchUp> stagger(Workload whole, Zipf tables, int seconds, double[] startNanos) {
        SplittableRandom random = new SplittableRandom(whole.seed()).split();
        Queue<CatchUp> catchUps = new PriorityQueue<>(Comparator.comparingDouble(CatchUp::nanos));
        IntStream.range(0, whole.tables()).forEach(table -> {
            Stagger stagger = new Stagger(seconds, whole.rate() * tables.share(table), whole.filesPerCommit(), random);
            startNanos[table] = stagger.startNanos();
            stagger.catchUpNanos(random).forEach(nanos -> catchUps.add(new CatchUp(nanos, table)));
        });
        return catchUps;
    }

    private void add(Part part, double nanos, int table, int count) {
        if (part.has(table)) {
            long tickNanos = Math.max(1, TimeUnit.MILLISECONDS.toNanos(workload.tickMs()));
            commits.add(new Entry((long) nanos / tickNanos * tickNanos, part.local(table), firstFile + files, count));
            files += count;
        }
    }

    /** The same commits again, with other files in later partitions, for the same tables. */
    public Plan next() {
        return next(workload);
    }

    public Plan next(Workload later) {
        int days = Math.ceilDiv(workload.warmUpSeconds() + workload.seconds(), workload.daySeconds());
        return new Plan(later, Part.WHOLE, 0, Math.addExact(firstFile, files), firstDay + days);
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

    /** How many commits, at the start, are history. */
    public int history() {
        return (int) commits.stream().takeWhile(commit -> commit.dueNanos() < 0).count();
    }

    public int files() {
        return files;
    }

    public Entry commit(int index) {
        return commits.get(index);
    }

    public EventFile file(Entry commit, int ordinal) {
        return contents.file(commit, ordinal);
    }

    private EventFile uniformFile(Entry commit, int ordinal) {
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
    private static double rateAt(Workload workload, double nanos) {
        double climbNanos = workload.warmUpNanos() * 2.0 / 3;
        return workload.rate() * (nanos >= climbNanos ? 1 : Math.max(FIRST_RATE_SHARE, nanos / climbNanos));
    }
}
