package io.tallyhouse.bench.mixed;

import io.tallyhouse.bench.load.Part;
import io.tallyhouse.bench.load.Plan;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * Draws the whole load, and keeps one generator's part. Every other request is a fixed share of the native commits'
 * arrivals, so it is Poisson too, climbs with them in the warm-up, and scales with the rate.
 */
final class MixScheduler {
    static final double BACKFILL_SHARE = 0.001;
    static final int LARGEST_TABLES_FILES_A_DAY = 2;

    private static final double SEVERAL_FILES_SHARE = 0.1;
    private static final double TICKING_SHARE = 1.0 / 3;
    private static final double APPEND_SHARE = 0.03;
    private static final double QUERY_SHARE = 0.01;
    private static final double SWAP_SHARE = 0.003;
    private static final int HISTORY_DAYS = 60;
    private static final int LARGEST_TABLES_FEWEST_DAYS = 720;
    private static final int LARGEST_TABLES_MOST_DAYS = 5040;
    private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(Mix.TICK_MS);
    private static final long BURST_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(10);
    private static final long BURST_NANOS = TimeUnit.SECONDS.toNanos(2);
    private static final long MINUTE_NANOS = TimeUnit.MINUTES.toNanos(1);
    private static final long MINUTE_BURST_NANOS = TimeUnit.SECONDS.toNanos(4);

    private record Draft(long dueNanos, int table, int files) {}

    private final Mix mix;
    private final Part part;
    private final SplittableRandom random;
    private final long warmUpNanos;
    private final long endNanos;
    private final List<Draft> writes = new ArrayList<>();
    private final List<Long> appendTimes = new ArrayList<>();
    private final Set<Long> burstTimes = new HashSet<>();
    private final List<Schedule.Query> queries = new ArrayList<>();
    private final List<Schedule.Swap> swaps = new ArrayList<>();

    private MixScheduler(Mix mix, Part part) {
        this.mix = mix;
        this.part = part;
        this.random = new SplittableRandom(mix.seed()).split().split();
        this.warmUpNanos = mix.workload().warmUpNanos();
        this.endNanos = mix.workload().endNanos();
    }

    static Schedule schedule(Mix mix, Part part) {
        return new MixScheduler(mix, part).draw();
    }

    private Schedule draw() {
        Shapes shapes = new Shapes(random.nextLong(), part, mix.tables());
        Shapes engineShapes = new Shapes(random.nextLong(), part, mix.engineTables());
        HotSet hot = new HotSet(random.nextLong(), mix.tables());
        Plan arrivals = new Plan(mix.workload(mix.tables(), 0), Part.WHOLE, mix.staggerSeconds());
        int staggered = arrivals.history();
        IntStream.range(0, staggered)
                .mapToObj(arrivals::commit)
                .forEach(batch -> keep(writes, batch.dueNanos(), batch.table(), batch.files()));
        for (int index = staggered; index < arrivals.commits(); index++) {
            long nanos = arrivals.commit(index).dueNanos();
            int table = hot.tableAt(arrivals.commit(index).table(), nanos);
            drawWrite(nanos, table);
            drawOthers(nanos, table);
        }
        for (long nanos = warmUpNanos; nanos < endNanos; nanos += MINUTE_NANOS) {
            for (int table = 0; table < mix.burstTables(); table++) {
                drawInBurstOfMinute(nanos);
            }
        }
        addHistories(writes, HotSet.BACKFILLED_TABLE, mix.tables());
        addLargestTablesHistory();
        return new Schedule(
                shapes, plan(writes, shapes), engineShapes, plan(appends(), engineShapes), burstTimes, queries, swaps);
    }

    private void drawWrite(long nanos, int table) {
        double size = random.nextDouble();
        long dueNanos = random.nextDouble() < TICKING_SHARE ? nanos / TICK_NANOS * TICK_NANOS : nanos;
        if (size < BACKFILL_SHARE) {
            int target = random.nextInt(10) == 0 ? HotSet.BACKFILLED_TABLE : table;
            keep(writes, dueNanos, target, random.nextInt(Shapes.FEWEST_BACKFILL_FILES, 501));
        } else {
            keep(writes, dueNanos, table, size < BACKFILL_SHARE + SEVERAL_FILES_SHARE ? random.nextInt(2, 7) : 1);
        }
    }

    private void drawOthers(long arrivalNanos, int table) {
        double kind = random.nextDouble();
        // At another moment of its second, so that it does not always meet that commit.
        long nanos = arrivalNanos / TICK_NANOS * TICK_NANOS + random.nextLong(TICK_NANOS);
        if (kind < APPEND_SHARE && mix.enginesTogether() && nanos >= warmUpNanos) {
            drawInBurstOfMinute(nanos);
        } else if (kind < APPEND_SHARE / 2) {
            appendTimes.add(nanos);
        } else if (kind < APPEND_SHARE) {
            drawInBurst(nanos / BURST_PERIOD_NANOS * BURST_PERIOD_NANOS, BURST_NANOS);
        } else if (kind < APPEND_SHARE + QUERY_SHARE) {
            // A tenth each go to the two tables that are reported apart.
            int choice = random.nextInt(10);
            int read = choice < HotSet.STEADY_TABLES ? choice : table;
            boolean loads = random.nextBoolean();
            if (part.has(read)) {
                queries.add(new Schedule.Query(nanos, part.local(read), loads));
            }
        } else if (kind < APPEND_SHARE + QUERY_SHARE + SWAP_SHARE && part.has(table)) {
            swaps.add(new Schedule.Swap(nanos, part.local(table)));
        }
    }

    /** A burst starts halfway through each timed minute, or through what the run has of its last. */
    private void drawInBurstOfMinute(long nanos) {
        long minuteNanos = nanos - (nanos - warmUpNanos) % MINUTE_NANOS;
        drawInBurst(minuteNanos + Math.min(MINUTE_NANOS, endNanos - minuteNanos) / 2, MINUTE_BURST_NANOS);
    }

    private void drawInBurst(long startNanos, long lengthNanos) {
        long nanos = startNanos + random.nextLong(Math.min(lengthNanos, endNanos - startNanos));
        appendTimes.add(nanos);
        burstTimes.add(nanos);
    }

    /** The tables take turns, so that two appends to one are seconds apart. */
    private List<Draft> appends() {
        List<Draft> appends = new ArrayList<>();
        addHistories(appends, 0, mix.engineTables());
        appendTimes.sort(Comparator.naturalOrder());
        for (int index = 0; index < appendTimes.size(); index++) {
            keep(appends, appendTimes.get(index), index % mix.engineTables(), 1);
        }
        return appends;
    }

    private void addHistories(List<Draft> drafts, int firstTable, int tables) {
        for (int table = firstTable; table < tables; table++) {
            if (random.nextInt(mix.historyEvery()) == 0) {
                keep(drafts, -TimeUnit.DAYS.toNanos(HISTORY_DAYS), table, HISTORY_DAYS);
            }
        }
    }

    /** Too few files a day to be compacted, so that a range of days always lists the same number. */
    private void addLargestTablesHistory() {
        int days = Math.clamp(mix.rate() / 2, LARGEST_TABLES_FEWEST_DAYS, LARGEST_TABLES_MOST_DAYS);
        for (int ago = HISTORY_DAYS; ago < days + HISTORY_DAYS; ago += HISTORY_DAYS) {
            for (int copy = 0; copy < LARGEST_TABLES_FILES_A_DAY; copy++) {
                keep(writes, -TimeUnit.DAYS.toNanos(ago), HotSet.LARGEST_TABLE, HISTORY_DAYS);
            }
        }
    }

    private void keep(List<Draft> drafts, long dueNanos, int table, int files) {
        if (part.has(table)) {
            drafts.add(new Draft(dueNanos, part.local(table), files));
        }
    }

    private Plan plan(List<Draft> drafts, Shapes shapes) {
        drafts.sort(Comparator.comparingLong(Draft::dueNanos));
        List<Plan.Entry> entries = new ArrayList<>(drafts.size());
        int files = 0;
        for (Draft draft : drafts) {
            entries.add(new Plan.Entry(draft.dueNanos(), draft.table(), files, draft.files()));
            files = Math.addExact(files, draft.files());
        }
        return new Plan(mix.workload().shareOf(part), entries, shapes);
    }
}
