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
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.iceberg.Schema;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.data.GenericRecord;
import org.apache.iceberg.types.Types;

/** Queries that each have another filter, over a table of 10,000 rows in 10 files. */
public final class SmallQueries {
    private static final int FILES = 10;
    private static final int ROWS_PER_FILE = 1_000;
    private static final int WARM_UP_QUERIES = 50;
    private static final int FILTERS = 600;
    /** It keeps one core busy. */
    private static final String MODEL = "SELECT max(hash(range)) FROM range(1000000000000000)";

    private static final int MOST_BESIDE_MODELS = 100;
    private static final Duration LONGEST_MODEL = Duration.ofMinutes(5);
    private static final Duration MODELS_HEAD_START = Duration.ofSeconds(15);

    /** @param firstMs the tenant's very first query, for which no process is warm and no file is cached */
    public record Times(double firstMs, Latency warm, boolean sameAnswers) {}

    /** @param first each tenant's first query, half a second after the last tenant's */
    public record Crowd(int tenants, Latency first, double perSecond, Latency warm, boolean sameAnswers) {}

    private final List<List<String>> answers;
    private final AtomicBoolean sameAnswers = new AtomicBoolean(true);

    public SmallQueries(PlainDuck plain) {
        plain.run("CREATE OR REPLACE TABLE events AS SELECT range AS id, 'kind' || range % 5 AS kind FROM range("
                + FILES * ROWS_PER_FILE + ")");
        answers = IntStream.range(0, FILTERS)
                .mapToObj(filter -> Timed.of(() -> plain.rows(sql(filter))).rows())
                .toList();
    }

    /** One after another. */
    public Times alone(Tenant tenant, int count) {
        Queries queries = fill(tenant);
        double firstMs = nanosOf(queries, 0) / 1e6;
        IntStream.range(1, Math.min(count, WARM_UP_QUERIES)).forEach(number -> nanosOf(queries, number));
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
        var _ = together(all, clients, length);
        long[] nanos = together(all, clients, length);
        return new Crowd(
                tenants.size(),
                first,
                (double) nanos.length / length.toSeconds(),
                Latency.of(Arrays.stream(nanos)),
                sameAnswers.get());
    }

    private long[] together(List<Queries> tenants, int clients, Duration length) {
        long endNanos = System.nanoTime() + length.toNanos();
        Supplier<long[]> client = () -> new Random()
                .doubles()
                .takeWhile(_ -> System.nanoTime() - endNanos < 0)
                .mapToLong(draw ->
                        nanosOf(tenants.get((int) (draw * draw * tenants.size())), (int) (draw * Integer.MAX_VALUE)))
                .toArray();
        return Stream.generate(() -> CompletableFuture.supplyAsync(client, Thread::startVirtualThread))
                .limit(clients)
                .toList()
                .stream()
                .flatMapToLong(each -> Arrays.stream(each.join()))
                .toArray();
    }

    private long nanosOf(Queries queries, int number) {
        Timed ours = Timed.of(() -> Race.rows(queries, sql(number % FILTERS)));
        if (!ours.rows().equals(answers.get(number % FILTERS))) {
            sameAnswers.set(false);
        }
        return (long) (ours.ms() * 1e6);
    }

    private static String sql(int filter) {
        return "SELECT kind, count(*), sum(id) FROM events WHERE id >= %d GROUP BY kind"
                .formatted(filter * 37 % (FILES * ROWS_PER_FILE));
    }

    private static Queries fill(Tenant tenant) {
        tenant.createNamespace(Namespace.of("app"));
        Table table = tenant.createTable(
                TableIdentifier.of("app", "events"),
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
