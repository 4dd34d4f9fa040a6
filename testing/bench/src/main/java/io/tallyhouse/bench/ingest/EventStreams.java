package io.tallyhouse.bench.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Streams;
import com.google.common.util.concurrent.Uninterruptibles;
import io.tallyhouse.bench.http.RawRequest;
import io.tallyhouse.bench.http.Reply;
import io.tallyhouse.bench.load.Parallel;
import io.tallyhouse.bench.load.Target;
import io.tallyhouse.bench.load.Workload;
import io.tallyhouse.client.Pin;
import io.tallyhouse.client.Table;
import io.tallyhouse.client.Tenant;
import io.tallyhouse.model.Futures;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.util.UUIDUtil;

/** Posts product events on an open loop, each table's to one node, and checks the tables afterwards. */
public final class EventStreams {
    public static final int COLUMNS = 10;

    private static final Namespace NAMESPACE = Namespace.of("app");
    private static final List<String> NAMES = List.of("page_view", "click", "signup", "add_to_cart", "purchase");
    private static final List<String> COUNTRIES = List.of("US", "DE", "BR", "IN", "JP", "GB");
    /** All tables' rows are counted, and this many tables are read through. */
    private static final int TABLES_READ = 20;

    /** Times count from the start of the run. */
    public record Post(int number, int table, UUID key, long dueNanos, long answeredNanos, Reply reply) {}

    private record Destination(Tenant tenant, Table table) {}

    private final Target target;
    private final Workload workload;
    private final Instant day = Instant.now().truncatedTo(ChronoUnit.DAYS);
    private final List<Destination> tables;
    private List<Post> posts = List.of();

    /** Makes each table from a first post, whose number is the table's. */
    public EventStreams(Target target, Workload workload) {
        this.target = target;
        this.workload = workload;
        List<Tenant> tenants =
                Parallel.map("Creating tenants", workload.tenants(), Parallel.callers(), target.progress(), _ -> {
                    Tenant tenant = target.createTenant();
                    tenant.createNamespace(NAMESPACE);
                    return tenant;
                });
        tables = Parallel.map("Creating tables", workload.tables(), Parallel.callers(), target.progress(), index -> {
            Tenant tenant = tenants.get(index % tenants.size());
            TableIdentifier name = TableIdentifier.of(NAMESPACE, "events" + index);
            tenant.events(name).with("create", "true").post(body(index), UUIDUtil.generateUuidV7());
            return new Destination(tenant, tenant.table(name));
        });
    }

    /** Returns the posts of the timed part. */
    public List<Post> run() {
        target.progress()
                .printf("Posting for %d s, after %d s of warm-up%n", workload.seconds(), workload.warmUpSeconds());
        SplittableRandom random = new SplittableRandom(workload.seed());
        List<CompletableFuture<Post>> sent = new ArrayList<>();
        long startNanos = System.nanoTime();
        for (long due = 0;
                due < workload.endNanos();
                due += (long) (random.nextExponential() * 1e9 / workload.rate())) {
            if (random.nextDouble() * workload.warmUpNanos() > due) {
                continue;
            }
            Uninterruptibles.sleepUninterruptibly(Duration.ofNanos(startNanos + due - System.nanoTime()));
            sent.add(send(tables.size() + sent.size(), random.nextInt(tables.size()), startNanos, due));
        }
        posts = sent.stream().map(Futures::await).toList();
        return posts.stream()
                .filter(post -> post.dueNanos() >= workload.warmUpNanos())
                .toList();
    }

    /** Resends the posts of unknown outcome, and lists the tables that hold other events than were acknowledged. */
    public List<String> check() {
        Map<Integer, List<Post>> byTable = posts.stream()
                .filter(post -> post.reply().isSuccess() || post.reply().isUnknown())
                .collect(Collectors.groupingBy(Post::table));
        return Parallel.map(
                        "Checking tables",
                        tables.size(),
                        Parallel.callers(),
                        target.progress(),
                        index -> check(index, byTable.getOrDefault(index, List.of())))
                .stream()
                .flatMap(Optional::stream)
                .toList();
    }

    private Optional<String> check(int index, List<Post> taken) {
        Table table = tables.get(index).table();
        taken.stream()
                .filter(post -> post.reply().isUnknown())
                .forEach(post -> table.events().post(body(post.number()), post.key()));
        long expected = (taken.size() + 1L) * workload.rowsPerFile();
        long found = table.head().totalRecords();
        if (found != expected) {
            return Optional.of("%s has %d events, not %d".formatted(table.name(), found, expected));
        }
        LongStream ids = IntStream.concat(IntStream.of(index), taken.stream().mapToInt(Post::number))
                .mapToObj(number -> LongStream.range(firstId(number), firstId(number + 1)))
                .flatMapToLong(range -> range);
        return index >= TABLES_READ || Arrays.equals(ids.toArray(), sortedIds(table))
                ? Optional.empty()
                : Optional.of(table.name() + " has other events than were acknowledged");
    }

    private static long[] sortedIds(Table table) {
        try (Pin pin = table.pin();
                CloseableIterable<Record> rows = pin.rows()) {
            return Streams.stream(rows)
                    .mapToLong(row -> (Long) row.getField("event_id"))
                    .sorted()
                    .toArray();
        } catch (IOException problem) {
            throw new UncheckedIOException(problem);
        }
    }

    private CompletableFuture<Post> send(int number, int table, long startNanos, long dueNanos) {
        Destination to = tables.get(table);
        URI node = target.urls().get(table % target.urls().size());
        UUID key = UUIDUtil.generateUuidV7();
        RawRequest request = new RawRequest(
                        "POST",
                        "/v1/%s/namespaces/app/tables/events%d/events"
                                .formatted(to.tenant().name(), table))
                .to(node, to.tenant().token())
                .header("Idempotency-Key", key);
        return CompletableFuture.supplyAsync(() -> body(number))
                .thenCompose(body -> target.driver().send(node, to.tenant().name(), () -> request.body(body)))
                .thenApply(reply -> new Post(number, table, key, dueNanos, System.nanoTime() - startNanos, reply));
    }

    private long firstId(int post) {
        return (long) post * workload.rowsPerFile();
    }

    /** The same bytes each time, for a resend. */
    private byte[] body(int post) {
        SplittableRandom random = new SplittableRandom(workload.seed() + post);
        StringBuilder text = new StringBuilder(256 * workload.rowsPerFile());
        for (long id = firstId(post); id < firstId(post + 1); id++) {
            text.append("{\"event_id\":")
                    .append(id)
                    .append(",\"ts\":\"")
                    .append(day.plusMillis(id % Duration.ofDays(1).toMillis()))
                    .append("\",\"user_id\":")
                    .append(random.nextInt(1_000_000))
                    .append(",\"session\":\"")
                    .append(Long.toHexString(random.nextLong()))
                    .append("\",\"name\":\"")
                    .append(NAMES.get(random.nextInt(NAMES.size())))
                    .append("\",\"page\":\"/products/")
                    .append(random.nextInt(500))
                    .append("\",\"country\":\"")
                    .append(COUNTRIES.get(random.nextInt(COUNTRIES.size())))
                    .append("\",\"price\":")
                    .append(random.nextInt(10_000) / 100.0)
                    .append(",\"mobile\":")
                    .append(random.nextBoolean())
                    .append(",\"properties\":{\"variant\":")
                    .append(random.nextInt(4))
                    .append("}}\n");
        }
        return text.toString().getBytes(UTF_8);
    }
}
