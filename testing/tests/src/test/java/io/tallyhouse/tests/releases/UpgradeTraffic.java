package io.tallyhouse.tests.releases;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.BooleanNode;
import com.google.common.collect.Streams;
import io.tallyhouse.cli.local.ClusterFile;
import io.tallyhouse.client.Pin;
import io.tallyhouse.client.Queries;
import io.tallyhouse.client.Table;
import io.tallyhouse.client.Tallyhouse;
import io.tallyhouse.client.Tenant;
import io.tallyhouse.client.TenantCredentials;
import io.tallyhouse.client.http.RestJson;
import io.tallyhouse.harness.Clicks;
import io.tallyhouse.harness.TestCluster;
import io.tallyhouse.tests.random.subject.PyIcebergProcess;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.LongStream;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.io.CloseableIterable;

/**
 * Writers, a pinned reader, SQL and PyIceberg, each in a loop that ends at its first failure. None sends a call again,
 * beyond what its client does by itself. Compaction, expiry and collection run beside them.
 */
final class UpgradeTraffic implements AutoCloseable {
    private static final int WRITERS_OF_A_KIND = 3;
    private static final Map<String, String> SHORT_HISTORY =
            Map.of("history.expire.max-snapshots-to-keep", "20", "history.expire.min-snapshots-to-keep", "1");
    private static final List<Long> PINNED_IDS = List.of(-3L, -2L, -1L);

    /** @param took from the call of a native writer to its acknowledgement, with any upload and failover */
    record Wait(Duration took, String writer, String phase, Instant ended) {}

    private interface Round {
        void run(long number) throws IOException;
    }

    private final Tenant tenant;
    private final List<Loop> loops = new ArrayList<>();
    private final Map<Table, Loop> writerOf = new TreeMap<>(Comparator.comparing(Table::uuid));
    private final ConcurrentLinkedQueue<Wait> waits = new ConcurrentLinkedQueue<>();
    private final Map<String, PyIcebergProcess> engines = new TreeMap<>();
    private final ReentrantLock engineRound = new ReentrantLock(true);
    private final Pin pin;
    private String avoidedByEngines = "";
    private volatile String phase = "before";
    private volatile boolean stopping;

    UpgradeTraffic(Tallyhouse client, ClusterFile cluster) throws IOException, InterruptedException {
        TenantCredentials credentials = client.admin(cluster.adminToken()).createTenant("busy");
        tenant = client.tenant(credentials);
        tenant.createNamespace(Clicks.NAMESPACE);
        Path python = PyIcebergProcess.install();
        for (ClusterFile.Entry node : cluster.nodes()) {
            engines.put(node.id(), new PyIcebergProcess(python, node.url(), credentials));
        }
        for (int number = 0; number < WRITERS_OF_A_KIND; number++) {
            Table uploaded = create("uploaded" + number);
            writeNatively(uploaded, id -> Clicks.uploadAndCommit(uploaded, Clicks.rows(id)));
            Table posted = create("posted" + number);
            writeNatively(posted, id -> posted.append(Clicks.rows(id)));
        }
        warmDecoders(cluster, credentials, create("warming"));
        Table decoded = create("decoded");
        writeNatively(decoded, id -> decoded.appendFile(Clicks.parquet(id), UUID.randomUUID()));
        pin = readUnderPin(create("pinned"));
        runSql(create("sql"));
        runPyIceberg(create("engine"));
    }

    /** Waits until every loop has made some more rounds, and names the phase that follows. */
    void goOnTo(String next) {
        List<Long> before = loops.stream().map(loop -> loop.rounds.get()).toList();
        await().atMost(TestCluster.PATIENCE)
                .pollInSameThread()
                .until(() ->
                        Streams.zip(loops.stream(), before.stream(), (loop, had) -> loop.rounds() >= had + 3)
                                .toList()
                                .stream()
                                .allMatch(done -> done));
        phase = next;
    }

    /** PyIceberg knows one address and never fails over. So this turns it away from a node, as a load balancer would. */
    void keepEnginesOff(String node) {
        engineRound.lock();
        avoidedByEngines = node;
        engineRound.unlock();
    }

    /** The longest first. */
    List<Wait> waits() {
        return waits.stream()
                .sorted(Comparator.comparing(Wait::took).reversed())
                .toList();
    }

    /** Each table must hold every row that was acknowledged, once, and no other. */
    void stopAndVerify() {
        stopping = true;
        loops.forEach(loop -> loop.ended.join());
        writerOf.forEach((table, writer) -> assertThat(Clicks.readIds(table))
                .as("the rows of %s", table.name())
                .containsExactlyInAnyOrderElementsOf(idsBelow(writer.rounds())));
        assertThat(pin.confirmHeld()).isTrue();
        pin.close();
    }

    @Override
    public void close() {
        stopping = true;
        engines.values().forEach(PyIcebergProcess::close);
    }

    private Table create(String name) {
        return tenant.createTable(
                TableIdentifier.of(Clicks.NAMESPACE, name),
                Clicks.SCHEMA,
                PartitionSpec.unpartitioned(),
                SHORT_HISTORY);
    }

    /** A node of 0.5.0 starts its child JVM only for the first file that it must decode. */
    private static void warmDecoders(ClusterFile cluster, TenantCredentials credentials, Table table) {
        for (ClusterFile.Entry node : cluster.nodes()) {
            try (Tallyhouse direct = Tallyhouse.connect(List.of(node.url()))) {
                direct.tenant(credentials).table(table.name()).appendFile(Clicks.parquet(0), UUID.randomUUID());
            }
        }
    }

    private void writeNatively(Table table, Round write) {
        writerOf.put(table, new Loop(Duration.ofMillis(100), id -> {
            long sentNanos = System.nanoTime();
            write.run(id);
            waits.add(new Wait(
                    Duration.ofNanos(System.nanoTime() - sentNanos),
                    table.name().name(),
                    phase,
                    Instant.now()));
        }));
    }

    /** The pinned file is removed at once, and its snapshot soon expires, so only the pin keeps it. */
    private Pin readUnderPin(Table table) {
        Clicks.uploadAndCommit(
                table, Clicks.rows(PINNED_IDS.stream().mapToLong(id -> id).toArray()));
        Pin held = table.pin();
        tenant.queries().run("DELETE FROM " + table.name());
        writeNatively(table, id -> Clicks.uploadAndCommit(table, Clicks.rows(id)));
        new Loop(Duration.ofMillis(200), _ -> {
            try (CloseableIterable<Record> rows = held.rows()) {
                assertThat(Streams.stream(rows).map(row -> row.getField("id"))).containsExactlyElementsOf(PINNED_IDS);
            }
        });
        return held;
    }

    private void runSql(Table table) {
        Queries queries = tenant.queries();
        writerOf.put(table, new Loop(Duration.ofMillis(300), id -> {
            queries.run("INSERT INTO %s VALUES (%d, 'sql')".formatted(table.name(), id));
            JsonNode counts = queries.run("SELECT count(*), count(DISTINCT id) FROM " + table.name())
                    .rows()
                    .rows()
                    .findFirst()
                    .orElseThrow();
            assertThat(counts.valueStream().map(JsonNode::asLong)).containsExactly(id + 1, id + 1);
        }));
    }

    /** It appends through one node and reads through another, so that each release reads what the other has rendered. */
    private void runPyIceberg(Table table) {
        writerOf.put(table, new Loop(Duration.ofMillis(300), id -> {
            engineRound.lock();
            try {
                List<PyIcebergProcess> usable = engines.entrySet().stream()
                        .filter(engine -> !engine.getKey().equals(avoidedByEngines))
                        .map(Map.Entry::getValue)
                        .toList();
                usable.get((int) (id % usable.size()))
                        .call(
                                "append",
                                table.name(),
                                RestJson.MAPPER.valueToTree(List.of(Map.of("id", id, "name", "engine"))));
                PyIcebergProcess reader = usable.get((int) ((id + 1) % usable.size()));
                reader.call("load", table.name(), BooleanNode.TRUE);
                assertThat(reader.call("scan", table.name(), BooleanNode.TRUE)
                                .valueStream()
                                .map(row -> row.get("id").asLong()))
                        .containsExactlyInAnyOrderElementsOf(idsBelow(id + 1));
            } finally {
                engineRound.unlock();
            }
        }));
    }

    private static List<Long> idsBelow(long end) {
        return LongStream.range(0, end).boxed().toList();
    }

    private final class Loop {
        private final AtomicLong rounds = new AtomicLong();
        private final CompletableFuture<Void> ended = new CompletableFuture<>();

        Loop(Duration pause, Round round) {
            loops.add(this);
            Thread.ofPlatform().daemon().start(() -> {
                try {
                    for (; !stopping; Thread.sleep(pause)) {
                        round.run(rounds.get());
                        rounds.incrementAndGet();
                    }
                    ended.complete(null);
                } catch (IOException | InterruptedException | RuntimeException | AssertionError problem) {
                    ended.completeExceptionally(new AssertionError("a request failed in the phase: " + phase, problem));
                }
            });
        }

        /** Throws whatever has ended the loop. */
        long rounds() {
            if (ended.isDone()) {
                ended.join();
            }
            return rounds.get();
        }
    }
}
