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

    /** Its files have the serials from {@code firstFile}. One that is due before 0 is history, landed beforehand. */
    public record Entry(long dueNanos, int table, int firstFile, int files) {
        public boolean isHistory() {
            return dueNanos < 0;
        }

        public boolean isOfPastDays() {
            return dueNanos <= -TimeUnit.DAYS.toNanos(1);
        }
    }

    /** Always gives the same file for the same arguments. */
    public interface Contents {
        EventFile file(Entry commit, int ordinal);
    }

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
     * @param staggerSeconds if not 0, tables first get the files of a {@link Stagger}, over that long
     */
    public Plan(Workload whole, Part part, int staggerSeconds) {
        this(whole, part, staggerSeconds, 0, 0);
    }

    /** Commits of the caller's own making, in the order in which they are due, with files numbered consecutively. */
    public Plan(Workload workload, List<Entry> entries, Contents contents) {
        this.workload = workload;
        this.firstFile = entries.isEmpty() ? 0 : entries.getFirst().firstFile();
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
        if (staggerSeconds > 0) {
            Stagger.batches(whole, staggerSeconds)
                    .forEach(batch -> add(part, batch.dueNanos(), batch.table(), batch.files()));
        }
        SplittableRandom random = new SplittableRandom(whole.seed());
        for (double nanos = 0; nanos < whole.endNanos(); ) {

            int count = random.nextDouble() < whole.largeShare() ? Workload.LARGE_COMMIT_FILES : whole.filesPerCommit();
            add(part, (long) nanos, tables.draw(random), count);
            nanos += 1e9 * random.nextExponential() / rateAt(whole, nanos);
        }
    }

    private void add(Part part, long nanos, int table, int count) {
        if (part.has(table)) {
            long tickNanos = Math.max(1, TimeUnit.MILLISECONDS.toNanos(workload.tickMs()));
            commits.add(new Entry(
                    Math.floorDiv(nanos, tickNanos) * tickNanos, part.local(table), firstFile + files, count));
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
        return (int) commits.stream().takeWhile(Entry::isHistory).count();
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
        double days = Math.max(0, commit.dueNanos()) / 1e9 / workload.daySeconds();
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
