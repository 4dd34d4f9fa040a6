package io.tallyhouse.bench.mixed;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import io.tallyhouse.bench.http.Driver;
import io.tallyhouse.bench.http.Reply;
import io.tallyhouse.bench.load.Background;
import io.tallyhouse.bench.load.Fleet;
import io.tallyhouse.bench.load.Latency;
import io.tallyhouse.bench.load.Leaders;
import io.tallyhouse.bench.load.Ledger;
import io.tallyhouse.bench.load.Part;
import io.tallyhouse.bench.load.Plan;
import io.tallyhouse.bench.load.RunClock;
import io.tallyhouse.bench.load.Target;
import io.tallyhouse.bench.load.TimedRun;
import io.tallyhouse.bench.load.Timings;
import io.tallyhouse.bench.load.Verdict;
import io.tallyhouse.bench.load.Workload;
import io.tallyhouse.bench.load.WriterReport;
import io.tallyhouse.bench.load.Writers;
import io.tallyhouse.client.http.RestJson;
import io.tallyhouse.client.http.RoutePath;
import io.tallyhouse.model.Futures;
import java.io.PrintWriter;
import java.net.URI;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.iceberg.types.Types;

/** A {@link WideLoad} from its tables' creation to the check, with readers who pin the wide table meanwhile. */
public final class WideRun {
    private static final long QUERY_GAP_NANOS = 50_000_000;
    private static final int LEASE_SECONDS = 60;

    /** @param misses those of the readers */
    public record Result(
            Map<String, Latency> kinds,
            WriterReport writers,
            Map<String, Ledger.Trouble> misses,
            Map<String, Background.Tally> background,
            Verdict check) {
        public void print(PrintWriter out) {
            writers.print(out);
            misses.forEach((kind, trouble) ->
                    WriterReport.line(out, "missed", "%d x %s %s".formatted(trouble.count(), kind, trouble.example())));
            background.forEach((name, tally) -> WriterReport.line(out, name, tally));
            kinds.forEach((kind, latency) -> out.printf("%-28s %s%n", kind, latency));
            WriterReport.line(out, "check", check);
        }
    }

    private final Target target;
    private final WideLoad load;
    private final TimedRun writes;
    private final Fleet.Member wide;
    private final Leaders leaders;
    private final Tally tally = new Tally();
    private final Sightings sightings = new Sightings();
    private final AtomicInteger schemaChanges = new AtomicInteger();

    public WideRun(Target target, WideLoad load, Writers.Style style) {
        this.target = target;
        this.load = load;
        Workload each = load.workload().shareOf(new Part(1, 2));
        Fleet own = Fleet.create(target, each, Map.of(), load::columnsOf);
        Fleet other = Fleet.create(target, each, Map.of(), table -> load.columnsOf(WideLoad.TABLES_EACH + table));
        Fleet fleet = new Fleet(
                ImmutableList.copyOf(Iterables.concat(own.tenants(), other.tenants())),
                ImmutableList.copyOf(Iterables.concat(own.tables(), other.tables())));
        this.wide = fleet.tables().get(WideLoad.WIDE_TABLE);
        if (load.changingColumns() > 0) {
            wide.table()
                    .updateSchema(schema -> IntStream.range(0, load.changingColumns())
                            .forEach(column -> schema.addColumn("sparse_" + column, Types.StringType.get())));
        }
        this.writes = TimedRun.prepare(target, fleet, load.plan(), style);
        this.leaders = new Leaders(target.urls());
    }

    /** Call on a platform thread. */
    public Result measure(RunClock clock) throws InterruptedException {
        Background background = new Background();
        background.repeat("new schemas", load.changingColumns() > 0 ? 1 : 0, () -> {
            changeSchema();
            background.pause(Duration.ofSeconds(1));
        });
        WriterReport writers;
        try (Driver driver = Driver.secondary(target.trust(), target.urls().size())) {
            List<CompletableFuture<Void>> queries = LongStream.range(
                            0, load.workload().endNanos() / QUERY_GAP_NANOS)
                    .map(query -> query * QUERY_GAP_NANOS)
                    .mapToObj(due -> CompletableFuture.runAsync(
                            () -> new Errand(
                                            driver,
                                            tally,
                                            clock,
                                            due,
                                            wide.shard(),
                                            wide.tenant().name())
                                    .run(this::query),
                            clock.at(due)))
                    .toList();
            writers = writes.measure(clock);
            queries.forEach(Futures::await);
        }
        return new Result(latencies(), writers, tally.misses(), background.stop(), check());
    }

    /** Adds a column, renames it and drops it, in turn. */
    private void changeSchema() {
        int change = schemaChanges.get();
        String added = "added_" + change / 3;
        String renamed = "renamed_" + change / 3;
        wide.table().updateSchema(schema -> {
            var _ = switch (change % 3) {
                case 0 -> schema.addColumn(added, Types.LongType.get());
                case 1 -> schema.renameColumn(added, renamed);
                default -> schema.deleteColumn(renamed);
            };
        });
        schemaChanges.incrementAndGet();
    }

    private void query(Errand errand) {
        URI node = leaders.of(wide.shard());
        RoutePath table = wide.tenant().route(wide.table().name());
        long askedNanos = errand.now();
        Reply head = errand.get(RequestKind.HEAD, node, wide.tenant(), table.to("head"));
        leaders.learn(wide.shard(), node, head);
        sightings.sawHead(WideLoad.WIDE_TABLE, askedNanos, RestJson.read(head.body()));
        askedNanos = errand.now();
        Map<String, Integer> lease = Map.of("lease-seconds", LEASE_SECONDS);
        JsonNode pin =
                RestJson.read(errand.change(RequestKind.PIN, node, wide.tenant(), "POST", table.to("pins"), lease)
                        .content());
        sightings.sawHead(
                WideLoad.WIDE_TABLE,
                RequestKind.PIN,
                askedNanos,
                pin.required("snapshot-id").asLong());
        RoutePath pinned =
                wide.tenant().prefix().to("pins", pin.required("pin-id").asText());
        errand.change(RequestKind.RELEASE, node, wide.tenant(), "DELETE", pinned, null);
    }

    private Map<String, Latency> latencies() {
        Map<String, Latency> kinds = new LinkedHashMap<>();
        kinds.put("commit-of-many-files", commits(commit -> commit.files() >= WideLoad.TENS));
        kinds.put(
                "commit-of-tens",
                commits(commit -> commit.files() >= WideLoad.TENS && commit.files() < WideLoad.HUNDREDS));
        kinds.put("commit-of-hundreds", commits(commit -> commit.files() >= WideLoad.HUNDREDS));
        kinds.put("one-file-to-the-wide-table", commits(commit -> commit.files() == 1 && isWide(commit)));
        kinds.put(
                "one-file-to-another-table",
                commits(commit -> !isWide(commit) && commit.table() < WideLoad.TABLES_EACH));
        kinds.put("one-file-of-another-tenant", commits(commit -> commit.table() >= WideLoad.TABLES_EACH));
        Slice timed = Slice.between(load.workload().warmUpNanos(), Long.MAX_VALUE);
        Stream.of(RequestKind.HEAD, RequestKind.PIN, RequestKind.RELEASE)
                .forEach(kind -> kinds.put(kind.key(), tally.latency(kind, timed)));
        return kinds;
    }

    private static boolean isWide(Plan.Entry commit) {
        return commit.table() == WideLoad.WIDE_TABLE;
    }

    private Latency commits(Predicate<Plan.Entry> which) {
        Timings times = writes.writers().commitTimes();
        long fromNanos = load.workload().warmUpNanos();
        return times.of(which.and(commit -> commit.dueNanos() >= fromNanos));
    }

    private Verdict check() {
        List<String> problems = Stream.of(tally.problems(), sightings.problems(writes))
                .flatMap(List::stream)
                .toList();
        return writes.check(0).plus(Verdict.of(0, problems));
    }
}
