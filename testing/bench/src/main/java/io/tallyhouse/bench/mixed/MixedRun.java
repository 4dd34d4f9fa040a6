package io.tallyhouse.bench.mixed;

import com.google.common.collect.ImmutableMap;
import io.tallyhouse.bench.http.Driver;
import io.tallyhouse.bench.load.Fleet;
import io.tallyhouse.bench.load.Latency;
import io.tallyhouse.bench.load.Leaders;
import io.tallyhouse.bench.load.Part;
import io.tallyhouse.bench.load.Plan;
import io.tallyhouse.bench.load.RunClock;
import io.tallyhouse.bench.load.Target;
import io.tallyhouse.bench.load.TimedRun;
import io.tallyhouse.bench.load.Verdict;
import io.tallyhouse.bench.load.Workload;
import io.tallyhouse.bench.load.WriterReport;
import io.tallyhouse.bench.load.Writers;
import io.tallyhouse.model.Futures;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** One generator's part of a mixed load, from its tables' creation to the check. */
public final class MixedRun {
    /** Prepares new tables for the plans that will run on them. */
    public interface Seeding {
        void seed(Map<Plan, Fleet> busy) throws InterruptedException;
    }

    private record Due(long nanos, int shard, String tenant, boolean isEngine, Consumer<Errand> work) {}

    private final Target target;
    private final Schedule schedule;
    private final TimedRun writes;
    private final TimedRun appends;
    private final Tally tally = new Tally();
    private final Sightings sightings = new Sightings();
    private final MixedReaders queries;
    private final Engines engines;
    private final Swaps swaps;

    /** Creates the tables and writes their histories. */
    public MixedRun(Target target, Mix mix, Part part, Map<String, String> tableProperties, Seeding seeding)
            throws InterruptedException {
        this.target = target;
        this.schedule = MixScheduler.schedule(mix, part);
        // The engines' tables come first, since the last of a fleet are spread evenly over its tenants.
        int first = schedule.engineShapes().tables();
        Workload size = mix.workload(part.of() * (first + schedule.shapes().tables()), 0)
                .shareOf(part);
        Fleet all = Fleet.create(
                target,
                size,
                tableProperties,
                table -> table < first
                        ? schedule.engineShapes().columnsOf(table)
                        : schedule.shapes().columnsOf(table - first));
        Fleet engineFleet = new Fleet(all.tenants(), all.tables().subList(0, first));
        Fleet fleet = new Fleet(all.tenants(), all.tables().subList(first, size.tables()));
        seeding.seed(ImmutableMap.of(schedule.appends(), engineFleet, schedule.writes(), fleet));
        Writers.Style style = new Writers.Style(true, false);
        this.appends = TimedRun.prepare(target, engineFleet, schedule.appends(), style);
        this.writes = TimedRun.prepare(target, fleet, schedule.writes(), style);
        Leaders leaders = new Leaders(target.urls());
        this.queries = new MixedReaders(fleet.forReaders(target), part, leaders, sightings);
        this.engines =
                new Engines(engineFleet, schedule.appends(), appends.writers().ledger(), leaders);
        this.swaps = new Swaps(fleet, leaders);
    }

    /** Call on a platform thread. */
    public MixedReport measure(String timed, RunClock clock) throws InterruptedException {
        List<Due> errands = errands();
        CompletableFuture<Void> others = CompletableFuture.runAsync(
                () -> runAll(errands, clock),
                Thread.ofPlatform().name("errands").daemon()::start);
        WriterReport writers = writes.measure(clock);
        Futures.await(others);
        Map<String, Latency> kinds =
                latencies(Slice.between(schedule.writes().workload().warmUpNanos(), Long.MAX_VALUE));
        return new MixedReport(
                timed,
                writers,
                kinds,
                tally.misses(),
                tally.loadSizes(),
                sightings.count() + engines.loadsSeen(),
                check());
    }

    /** By kind, once the run has ended. */
    public Map<String, Latency> latencies(Slice slice) {
        Map<String, Latency> kinds = new LinkedHashMap<>();
        Stream.of(RequestKind.values()).forEach(kind -> kinds.put(kind.key(), latency(kind, slice)));
        return kinds;
    }

    public Latency uploads(Slice slice) {
        return writes.writers().uploadTimes().of(in(slice));
    }

    private List<Due> errands() {
        List<Due> errands = new ArrayList<>();
        schedule.queries()
                .forEach(query -> errands.add(new Due(
                        query.dueNanos(),
                        shardOf(writes, query.table()),
                        tenantOf(writes, query.table()),
                        false,
                        errand -> queries.run(errand, query))));
        Plan plan = schedule.appends();
        IntStream.range(plan.history(), plan.commits()).forEach(index -> {
            long nanos = plan.commit(index).dueNanos();
            errands.add(new Due(
                    nanos,
                    shardOf(appends, plan.commit(index).table()),
                    tenantOf(appends, plan.commit(index).table()),
                    true,
                    errand -> engines.run(errand, index, schedule.burstTimes().contains(nanos))));
        });
        IntStream.range(0, schedule.swaps().size()).forEach(index -> {
            Schedule.Swap swap = schedule.swaps().get(index);
            errands.add(new Due(
                    swap.dueNanos(),
                    Slice.UNKNOWN_SHARD,
                    tenantOf(writes, swap.table()),
                    false,
                    errand -> swaps.run(errand, index, swap)));
        });
        errands.sort(Comparator.comparingLong(Due::nanos));
        return errands;
    }

    private void runAll(List<Due> errands, RunClock clock) {
        int nodes = Target.nodesReached(target.urls(), target.admin());
        // Engines are programs of their own, so a burst of them takes no connection from a reader.
        try (Driver ofEngines = Driver.secondary(target.trust(), nodes);
                Driver ofOthers = Driver.secondary(target.trust(), nodes);
                ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            for (Due due : errands) {
                clock.awaitUnlessPast(due.nanos());
                Driver driver = due.isEngine() ? ofEngines : ofOthers;
                threads.execute(
                        () -> new Errand(driver, tally, clock, due.nanos(), due.shard(), due.tenant()).run(due.work()));
            }
        } catch (InterruptedException stopped) {
            throw new IllegalStateException("the generator was interrupted", stopped);
        }
    }

    private Latency latency(RequestKind kind, Slice slice) {
        long tickNanos = TimeUnit.MILLISECONDS.toNanos(Mix.TICK_MS);
        return switch (kind) {
            case COMMIT_OF_1_FILE -> commits(slice, commit -> commit.files() == 1);
            case WHOLE_WRITE_OF_1_FILE ->
                writes.writers().writeTimes().of(in(slice).and(commit -> commit.files() == 1));
            case COMMIT_OF_2_TO_6_FILES ->
                commits(slice, commit -> commit.files() > 1 && commit.files() < Shapes.FEWEST_BACKFILL_FILES);
            case COMMIT_OF_50_TO_500_FILES -> commits(slice, commit -> commit.files() >= Shapes.FEWEST_BACKFILL_FILES);
            case COMMIT_ON_A_TICK -> commits(slice, commit -> commit.dueNanos() % tickNanos == 0);
            case COMMIT_BETWEEN_TICKS -> commits(slice, commit -> commit.dueNanos() % tickNanos != 0);
            default -> tally.latency(kind, slice);
        };
    }

    private Latency commits(Slice slice, Predicate<Plan.Entry> which) {
        return writes.writers().commitTimes().of(which.and(in(slice)));
    }

    private Predicate<Plan.Entry> in(Slice slice) {
        return commit -> slice.has(commit.dueNanos(), shardOf(writes, commit.table()));
    }

    private static int shardOf(TimedRun run, int table) {
        return run.fleet().tables().get(table).shard();
    }

    private static String tenantOf(TimedRun run, int table) {
        return run.fleet().tables().get(table).tenant().name();
    }

    private Verdict check() {
        List<String> reads = sightings.problems(writes);
        List<String> others = Stream.of(tally.problems(), reads, engines.problems(), swaps.problems(target.progress()))
                .flatMap(List::stream)
                .toList();
        return writes.check(0).plus(appends.check(0)).plus(Verdict.of(0, others));
    }
}
