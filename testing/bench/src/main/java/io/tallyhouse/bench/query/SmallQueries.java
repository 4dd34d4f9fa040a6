package io.tallyhouse.bench.query;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.util.concurrent.RateLimiter;
import com.google.common.util.concurrent.Uninterruptibles;
import io.tallyhouse.bench.load.Latency;
import io.tallyhouse.bench.query.Race.Timed;
import io.tallyhouse.client.Queries;
import io.tallyhouse.client.Query;
import io.tallyhouse.client.Table;
import io.tallyhouse.client.Tenant;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.function.ToLongBiFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.iceberg.Schema;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.data.GenericRecord;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.types.Types;

/** Groupings over a table of 10,000 rows in 10 files. Unless they are said to be repeated, no two have the same text. */
public final class SmallQueries {
    private static final int FILES = 10;
    private static final int ROWS_PER_FILE = 1_000;
    private static final int WARM_UP_QUERIES = 2_000;
    private static final int PANELS = 8;
    private static final Duration COMMIT_INTERVAL = Duration.ofSeconds(3);
    private static final TableIdentifier TABLE = TableIdentifier.of("app", "events");
    private static final int FILTERS = 600;
    /** It keeps one core busy. */
    private static final String MODEL = "SELECT max(hash(range)) FROM range(1000000000000000)";

    private static final int MOST_BESIDE_MODELS = 100;
    private static final Duration LONGEST_MODEL = Duration.ofMinutes(5);
    private static final Duration MODELS_HEAD_START = Duration.ofSeconds(15);

    /** @param firstMs the tenant's very first query, for which no process is warm and no file is cached */
    public record Times(double firstMs, Latency warm, boolean sameAnswers) {}

    /**
     * @param first each tenant's first query, half a second after the last tenant's
     * @param perSecond of new statements, while each table gets a commit every three seconds
     * @param besideWriters a dashboard's eight statements, again and again, with the same writers
     * @param unchanged those statements once the writers have stopped
     */
    public record Crowd(
            int tenants,
            Latency first,
            double perSecond,
            Latency warm,
            Rate besideWriters,
            Rate unchanged,
            boolean sameAnswers) {}

    public record Rate(double perSecond, Latency each) {}

    private final AtomicLong lastStatement = new AtomicLong(FILES * ROWS_PER_FILE);
    private final List<List<String>> answers;
    private final AtomicBoolean sameAnswers = new AtomicBoolean(true);

    public SmallQueries(PlainDuck plain) {
        plain.run("CREATE OR REPLACE TABLE events AS SELECT range AS id, 'kind' || range % 5 AS kind FROM range("
                + FILES * ROWS_PER_FILE + ")");
        answers = IntStream.range(0, FILTERS)
                .mapToObj(filter -> Timed.of(() -> plain.rows(sql(filter, -1))).rows())
                .toList();
    }

    /** One after another. */
    public Times alone(Tenant tenant, int count) {
        Queries queries = fill(tenant);
        double firstMs = nanosOf(queries, 0) / 1e6;
        IntStream.range(1, Math.min(4 * count, WARM_UP_QUERIES)).forEach(number -> nanosOf(queries, number));
        Latency warm = Latency.of(IntStream.range(0, count).mapToLong(number -> nanosOf(queries, number)));
        return new Times(firstMs, warm, sameAnswers.get());
    }

    /** The same, while each of the others runs a query that does not end. */
    public Times besideModels(Tenant tenant, List<Tenant> others, int count) {
        List<Query> models =
                others.stream().map(other -> other.queries().submit(MODEL)).toList();
        // A query that waits for the models then fails the run, and does not hang it.
        CompletableFuture<Void> limit = CompletableFuture.runAsync(
                () -> models.forEach(Query::cancel),
                CompletableFuture.delayedExecutor(LONGEST_MODEL.toSeconds(), TimeUnit.SECONDS));
        try {
            Uninterruptibles.sleepUninterruptibly(MODELS_HEAD_START);
            Times times = alone(tenant, Math.min(count, MOST_BESIDE_MODELS));
            checkState(
                    models.stream().noneMatch(model -> model.status().hasEnded()),
                    "the small queries outlasted the models");
            return times;
        } finally {
            limit.cancel(false);
            models.forEach(Query::cancel);
        }
    }

    /** Each client sends one query after another, each for another tenant, and a few tenants get most of them. */
    public Crowd inACrowd(List<Tenant> tenants, int clients, Duration length) {
        List<Queries> all = tenants.parallelStream().map(SmallQueries::fill).toList();
        RateLimiter arrivals = RateLimiter.create(2);
        Latency first = Latency.of(all.stream().mapToLong(queries -> {
            arrivals.acquire();
            return nanosOf(queries, 0);
        }));
        Rate fresh;
        Rate besideWriters;
        try (ScheduledExecutorService writers = Executors.newScheduledThreadPool(clients)) {
            List<ScheduledFuture<?>> writing = tenants.stream()
                    .<ScheduledFuture<?>>map(tenant -> keepWriting(tenant.table(TABLE), writers))
                    .toList();
            var _ = together(all, clients, length, this::nanosOf);
            fresh = together(all, clients, length, this::nanosOf);
            besideWriters = together(all, clients, length, this::nanosOfPanel);
            checkState(writing.stream().noneMatch(Future::isDone), "a writer has failed");
        }
        Rate unchanged = together(all, clients, length, this::nanosOfPanel);
        return new Crowd(
                tenants.size(), first, fresh.perSecond(), fresh.each(), besideWriters, unchanged, sameAnswers.get());
    }

    /** No query's filter passes its rows. */
    private static ScheduledFuture<?> keepWriting(Table table, ScheduledExecutorService writers) {
        Record row = GenericRecord.create(table.schema()).copy("id", -1L, "kind", "late");
        long intervalMs = COMMIT_INTERVAL.toMillis();
        return writers.scheduleAtFixedRate(
                () -> table.append(List.of(row)),
                ThreadLocalRandom.current().nextLong(intervalMs),
                intervalMs,
                TimeUnit.MILLISECONDS);
    }

    private Rate together(
            List<Queries> tenants, int clients, Duration length, ToLongBiFunction<Queries, Integer> query) {
        long endNanos = System.nanoTime() + length.toNanos();
        Supplier<long[]> client = () -> new Random()
                .doubles()
                .takeWhile(_ -> System.nanoTime() - endNanos < 0)
                .mapToLong(draw -> query.applyAsLong(
                        tenants.get((int) (draw * draw * tenants.size())), (int) (draw * Integer.MAX_VALUE)))
                .toArray();
        long[] nanos = Stream.generate(() -> CompletableFuture.supplyAsync(client, Thread::startVirtualThread))
                .limit(clients)
                .toList()
                .stream()
                .flatMapToLong(each -> Arrays.stream(each.join()))
                .toArray();
        return new Rate((double) nanos.length / length.toSeconds(), Latency.of(Arrays.stream(nanos)));
    }

    private long nanosOf(Queries queries, int number) {
        return nanosOf(queries, number % FILTERS, lastStatement.incrementAndGet());
    }

    private long nanosOfPanel(Queries queries, int number) {
        return nanosOf(queries, number % PANELS, FILES * ROWS_PER_FILE);
    }

    private long nanosOf(Queries queries, int filter, long absentId) {
        Timed ours = Timed.of(() -> queries.read(sql(filter, absentId), List.of())
                .flatMap(page -> ArrowRows.of(page).stream())
                .toList());
        if (!ours.rows().equals(answers.get(filter))) {
            sameAnswers.set(false);
        }
        return (long) (ours.ms() * 1e6);
    }

    private static String sql(int filter, long absentId) {
        return "SELECT kind, count(*), sum(id) FROM events WHERE id >= %d AND id <> %d GROUP BY kind"
                .formatted(filter * 37 % (FILES * ROWS_PER_FILE), absentId);
    }

    private static Queries fill(Tenant tenant) {
        tenant.createNamespace(Namespace.of("app"));
        Table table = tenant.createTable(
                TABLE,
                new Schema(
                        Types.NestedField.required(1, "id", Types.LongType.get()),
                        Types.NestedField.required(2, "kind", Types.StringType.get())));
        GenericRecord blank = GenericRecord.create(table.schema());
        for (long first = 0; first < FILES * ROWS_PER_FILE; first += ROWS_PER_FILE) {
            table.append(LongStream.range(first, first + ROWS_PER_FILE)
                    .mapToObj(id -> blank.copy("id", id, "kind", "kind" + id % 5))
                    .toList());
        }
        return tenant.queries().in("app");
    }
}
