package io.tallyhouse.tests.releases;

import static io.tallyhouse.tests.iceberg.StockClient.name;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.primitives.Longs;
import io.tallyhouse.client.Commit;
import io.tallyhouse.client.QueryStatus;
import io.tallyhouse.client.Snapshot;
import io.tallyhouse.client.Table;
import io.tallyhouse.client.Tenant;
import io.tallyhouse.client.http.Resend;
import io.tallyhouse.client.http.RestJson;
import io.tallyhouse.client.http.RoutePath;
import io.tallyhouse.harness.Clicks;
import io.tallyhouse.harness.TestCluster;
import io.tallyhouse.tests.iceberg.StockClient;
import io.tallyhouse.tests.releases.RecordedAnswers.Call;
import io.tallyhouse.tests.releases.RecordedAnswers.EngineLoad;
import io.tallyhouse.tests.releases.RecordedAnswers.OpenInsert;
import io.tallyhouse.tests.releases.RecordedAnswers.Request;
import io.tallyhouse.tests.releases.RecordedAnswers.SnapshotIds;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.LongStream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.HasTableOperations;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.rest.RESTCatalog;
import org.apache.iceberg.util.UUIDUtil;

/** Gives a tenant something of everything that the catalog stores, for a release's archives. */
public final class SampleWarehouse {
    static final String EXPIRING = "expiring";
    static final String INSERTED = "inserted";

    private static final String BUSY = "busy";
    private static final String EDITED = "edited";
    private static final String SOURCE = "source";
    private static final String NAMESPACE = Clicks.NAMESPACE.toString();
    private static final Duration EXPIRY_DELAY = Duration.ofSeconds(8);
    private static final Duration INSERTS_BLOCKED = Duration.ofSeconds(40);

    private final TestCluster cluster;
    private final RecordedAnswers answers;
    private final Tenant tenant;
    private final List<RoutePath> reads = new ArrayList<>();
    private long lastId;

    private SampleWarehouse(TestCluster cluster, RecordedAnswers answers) {
        this.cluster = cluster;
        this.answers = answers;
        this.tenant = cluster.client().tenant(answers.credentials());
    }

    /** It restarts the nodes with so slow a collector that doomed files stay, and with one slot each for queries. */
    public static SampleWarehouse createIn(TestCluster cluster) throws IOException, InterruptedException {
        for (var node : cluster.nodes()) {
            node.kill();
            node.set("collection.objects-per-second", 1);
            node.set("maintenance.lease-seconds", 5);
            node.set("query.slots", 1);
        }
        cluster.restartAndSettle();
        SampleWarehouse sample = new SampleWarehouse(cluster, new RecordedAnswers(cluster.newTenant()));
        Tenant tenant = sample.tenant;
        tenant.createTable(
                name(BUSY),
                Clicks.SCHEMA,
                PartitionSpec.builderFor(Clicks.SCHEMA).bucket("id", 2).build(),
                Map.of());
        tenant.createTable(
                name(EXPIRING),
                Clicks.SCHEMA,
                PartitionSpec.unpartitioned(),
                Map.of("history.expire.max-snapshots-to-keep", "1"));
        Clicks.create(tenant, EDITED);
        Clicks.create(tenant, INSERTED);
        Clicks.create(tenant, SOURCE).append(Clicks.rows(0));
        return sample;
    }

    /** Compacts, appends to, restores and expires a table that an earlier release wrote. */
    static void assertTakesMore(TestCluster cluster, RecordedAnswers answers) {
        Table table = cluster.client().tenant(answers.credentials()).table(name(BUSY));
        List<Long> ids = new ArrayList<>(Clicks.readIds(table));
        table.append(Clicks.rows(-1));
        ids.add(-1L);
        table.commit(Commit.replace(
                        table.write(Clicks.rows(Longs.toArray(ids))),
                        table.files().paths())
                .onBase(table.head().snapshotId()));
        assertThat(Clicks.readIds(table)).containsExactlyInAnyOrderElementsOf(ids);

        SnapshotIds compacted = answers.snapshots().get(3);
        table.restore(compacted.snapshotId());
        table.updateProperties(properties -> properties.set("history.expire.max-snapshots-to-keep", "1"));
        await().atMost(TestCluster.PATIENCE).until(() -> table.snapshots().count() == 1);
        assertThat(Clicks.readIds(table)).containsExactlyInAnyOrderElementsOf(compacted.ids());
        assertThat(table.statistics().totalRecords()).isEqualTo(compacted.ids().size());
    }

    /** Each call adds one more of everything, so that it can be both in the flushed rows and in the log. */
    public void grow() throws IOException, InterruptedException {
        try (RESTCatalog engine =
                StockClient.connect(cluster.nodes().getFirst().url(), answers.credentials(), Map.of())) {
            appendAndCompact(engine);
            deleteAndRestore(engine);
            renameAndDrop();
            createView();
            expire(engine);
        }
    }

    /** Leaves an INSERT running on each node, and one queued. The nodes must then be stopped at once. */
    public RecordedAnswers finish() throws IOException, InterruptedException {
        leaveDoomedFiles();
        for (String name : List.of(BUSY, EDITED, EXPIRING)) {
            Table table = tenant.table(name(name));
            for (Snapshot snapshot : table.snapshots().toList()) {
                long id = snapshot.snapshotId();
                answers.snapshots().add(new SnapshotIds(name, id, RecordedAnswers.readIds(table, id)));
                reads.add(route(table).to("files").with("snapshot-id", id));
                reads.add(route(table).to("files").with("timestamp-ms", snapshot.timestampMs()));
            }
            List.of("snapshots", "statistics", "tags", "pins", "properties")
                    .forEach(part -> reads.add(route(table).to(part)));
        }
        reads.add(tenant.route(Clicks.NAMESPACE).to("tables"));
        reads.add(tenant.route(Clicks.NAMESPACE).to("views"));
        for (RoutePath read : reads) {
            assertThat(record(new Request("GET", read, new byte[0], UUID.randomUUID()))
                            .isObject())
                    .as("%s", read)
                    .isTrue();
        }
        openInserts();
        return answers;
    }

    private void appendAndCompact(RESTCatalog engine) {
        Table table = tenant.table(name(BUSY));
        long firstId = lastId + 1;
        List<DataFile> small = appendSingly(table, 3);
        pin(table);
        load(engine, BUSY);
        small.addAll(appendSingly(table, 3));
        table.tags().create("before-" + lastId, table.head().snapshotId());
        compact(table, small, firstId);

        // More files than a small append may have.
        commit(
                table,
                Commit.append(
                        LongStream.range(0, 33).mapToObj(_ -> writeRow(table)).toList()));
        engine.loadTable(table.name()).newAppend().appendFile(writeRow(table)).commit();
        table.append(Clicks.rows(++lastId));
        post(route(table).to("events"), Map.of("id", ++lastId), UUIDUtil.generateUuidV7());
        commit(table, Commit.append(List.of(writeRow(table), writeRow(table))).withKey(UUID.randomUUID()));
        load(engine, BUSY);

        // Its base is the head once the next append has landed, so only the kept refusal stops a resend.
        Commit early =
                Commit.append(List.of(writeRow(table))).onBase(table.head().snapshotId() + 1);
        assertThat(record(request(table, early)).isTextual()).isTrue();
        appendSingly(table, 1);
    }

    private void deleteAndRestore(RESTCatalog engine) {
        var table = engine.loadTable(name(EDITED));
        DataFile file = StockClient.write(table, ++lastId, ++lastId, ++lastId);
        table.newAppend().appendFile(file).commit();
        table.newRowDelta().addDeletes(StockClient.deleteIds(table, lastId)).commit();
        table.newRowDelta()
                .addDeletes(StockClient.deletePosition(table, file.location(), 0))
                .commit();
        long whole = table.currentSnapshot().sequenceNumber();
        table.newDelete().deleteFile(file).commit();
        post(tenant.route(name(EDITED)).to("restore"), Map.of("snapshot-id", whole), UUIDUtil.generateUuidV7());
    }

    private void renameAndDrop() {
        Table dropped = Clicks.create(tenant, "passing");
        appendSingly(dropped, 2);
        pin(dropped);
        // Its commits are resent by its UUID, under a name that another table has had since.
        tenant.dropTable(dropped.name());
        tenant.renameTable(Clicks.create(tenant, "passing").name(), name("renamed" + lastId));
    }

    private void createView() {
        String view = "view" + lastId;
        tenant.queries().in(NAMESPACE).run("CREATE VIEW " + view + " AS SELECT sum(id) AS total FROM " + BUSY);
        reads.add(tenant.route(Clicks.NAMESPACE).to("views", view));
        JsonNode query = post(
                tenant.prefix().to("queries").with("wait-ms", 30_000),
                Map.of("sql", "SELECT * FROM " + view, "namespace", NAMESPACE),
                UUIDUtil.generateUuidV7());
        reads.add(tenant.prefix().to("queries", query.required("query-id").asText(), "rows"));
    }

    /** Of the files that one compaction removes, a pin keeps some, an engine's hold more, and the rest are doomed. */
    private void expire(RESTCatalog engine) throws InterruptedException {
        Table table = tenant.table(name(EXPIRING));
        long firstId = lastId + 1;
        List<DataFile> small = appendSingly(table, 2);
        pin(table);
        small.addAll(appendSingly(table, 2));
        load(engine, EXPIRING);
        doom(table, small, 4, firstId);
    }

    /** The collector takes the first files at once, and then keeps the others waiting for a second each of those. */
    private void leaveDoomedFiles() throws InterruptedException {
        Table table = tenant.table(name(EXPIRING));
        doom(table, List.of(), 60, lastId + 1);
        doom(table, List.of(), 5, lastId + 1);
        assertThat(table.storage().sizeBytes(answers.doomedFiles().getLast())).isPositive();
    }

    private void doom(Table table, List<DataFile> kept, int count, long firstId) throws InterruptedException {
        List<DataFile> files = appendSingly(table, count);
        files.forEach(file -> answers.doomedFiles().add(file.location()));
        files.addAll(kept);
        compact(table, files, firstId);
        Thread.sleep(EXPIRY_DELAY);
    }

    /** Each counts without end if it starts soon, and at once if it is run again later. */
    private void openInserts() {
        long freeAtMs = System.currentTimeMillis() + INSERTS_BLOCKED.toMillis();
        for (int count = 0; count <= cluster.nodes().size(); count++) {
            String sql = """
                    INSERT INTO %s SELECT id + %d, name FROM %s
                    WHERE id <= (SELECT max(range) FROM range(if(epoch_ms(now()) < %d, 1000000000000000, 1)))
                    """.formatted(INSERTED, ++lastId, SOURCE, freeAtMs);
            answers.openInserts()
                    .add(new OpenInsert(
                            tenant.queries().in(NAMESPACE).submit(sql).id(), lastId));
        }
        RoutePath pins = tenant.route(name(SOURCE)).to("pins");
        await().atMost(INSERTS_BLOCKED).during(Duration.ofSeconds(2)).untilAsserted(() -> {
            List<QueryStatus> queries = answers.openInserts().stream()
                    .map(insert -> tenant.queries().byId(insert.queryId()).status())
                    .toList();
            assertThat(queries).allMatch(query -> query.result() == null && query.error() == null);
            assertThat(tenant.rest().items(pins, "pins"))
                    .filteredOn(pin -> pin.path("kind").asText().equals("pin"))
                    .hasSameSizeAs(cluster.nodes());
        });
    }

    private List<DataFile> appendSingly(Table table, int count) {
        List<DataFile> files = new ArrayList<>();
        while (files.size() < count) {
            files.add(writeRow(table));
            commit(table, Commit.append(List.of(files.getLast())));
        }
        return files;
    }

    private DataFile writeRow(Table table) {
        return table.write(Clicks.rows(++lastId)).getFirst();
    }

    private void compact(Table table, List<DataFile> files, long firstId) {
        List<DataFile> merged =
                table.write(Clicks.rows(LongStream.rangeClosed(firstId, lastId).toArray()));
        commit(
                table,
                Commit.replace(merged, files.stream().map(DataFile::location).toList())
                        .onBase(table.head().snapshotId()));
    }

    /** Leases run by log time, which stands still in an archive. */
    private void pin(Table table) {
        JsonNode pin =
                tenant.rest().send("POST", route(table).to("pins"), Map.of("lease-seconds", 3600), Resend.FREELY);
        reads.add(tenant.prefix().to("pins", pin.required("pin-id").asText(), "files"));
    }

    private void load(RESTCatalog engine, String name) {
        var table = engine.loadTable(name(name));
        String location = ((HasTableOperations) table).operations().current().metadataFileLocation();
        answers.loads().add(new EngineLoad(name, location, StockClient.readIds(table)));
    }

    private void commit(Table table, Commit commit) {
        assertThat(record(request(table, commit)).has("snapshot-id")).isTrue();
    }

    private Request request(Table table, Commit commit) {
        return new Request(
                "POST",
                route(table).to("commits"),
                RestJson.write(commit.toJson(table.uuid(), table::spec)),
                commit.key());
    }

    private JsonNode post(RoutePath route, Object body, UUID key) {
        JsonNode reply = record(new Request("POST", route, RestJson.write(body), key));
        assertThat(reply.isObject()).as("%s: %s", route, reply).isTrue();
        return reply;
    }

    private JsonNode record(Request request) {
        JsonNode reply = request.sendAs(tenant);
        answers.calls().add(new Call(request, reply));
        return reply;
    }

    private RoutePath route(Table table) {
        return tenant.route(table.name());
    }
}
