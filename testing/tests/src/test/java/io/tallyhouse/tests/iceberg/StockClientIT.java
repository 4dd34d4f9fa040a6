package io.tallyhouse.tests.iceberg;

import static io.tallyhouse.tests.iceberg.StockClient.name;
import static io.tallyhouse.tests.iceberg.StockClient.readIds;
import static io.tallyhouse.tests.iceberg.StockClient.write;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallyhouse.client.Pin;
import io.tallyhouse.client.Tenant;
import io.tallyhouse.client.TenantCredentials;
import io.tallyhouse.client.http.RestJson;
import io.tallyhouse.harness.Clicks;
import io.tallyhouse.harness.RawHttp;
import io.tallyhouse.harness.TestCluster;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpResponse;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.MetadataTableType;
import org.apache.iceberg.MetadataTableUtils;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotParser;
import org.apache.iceberg.Table;
import org.apache.iceberg.Transaction;
import org.apache.iceberg.data.GenericRecord;
import org.apache.iceberg.data.IcebergGenerics;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.exceptions.AlreadyExistsException;
import org.apache.iceberg.exceptions.BadRequestException;
import org.apache.iceberg.exceptions.CommitFailedException;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.rest.RESTCatalog;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.types.Types.NestedField;
import org.apache.iceberg.view.View;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StockClientIT {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster(3);

    private final TenantCredentials credentials = CLUSTER.newTenant();
    private final Tenant tenant = CLUSTER.signIn(credentials, CLUSTER.nodes().getLast());
    private final RESTCatalog catalog = connect(Map.of());

    @AfterEach
    void close() throws IOException {
        catalog.close();
    }

    @Test
    void nativeAndEngineCommitsReadTheSameEverywhere() {
        Table table = catalog.createTable(name("events"), Clicks.SCHEMA);
        var nativeTable = tenant.table(name("events"));
        nativeTable.append(Clicks.rows(1, 2));
        DataFile engines = write(table, 3, 4);
        table.newAppend().appendFile(engines).commit();
        nativeTable.append(Clicks.rows(5));
        table.newRowDelta()
                .addDeletes(StockClient.deleteIds(table, 1))
                .addDeletes(StockClient.deletePosition(table, engines.location(), 0))
                .commit();
        nativeTable.append(Clicks.rows(1));
        table.refresh();

        assertThat(readIds(table)).containsExactly(1L, 2L, 4L, 5L);
        assertThat(Clicks.readIds(nativeTable)).containsExactlyInAnyOrder(1L, 2L, 4L, 5L);
        assertThat(readIds(IcebergGenerics.read(table).useSnapshot(1))).containsExactly(1L, 2L);
        assertThat(readIds(IcebergGenerics.read(table).appendsBetween(1, 3))).containsExactly(3L, 4L, 5L);
        assertThat(readIds(plannedEvents())).containsExactly(1L, 2L, 4L, 5L);
        for (MetadataTableType type : EnumSet.complementOf(EnumSet.of(MetadataTableType.POSITION_DELETES))) {
            assertThat(MetadataTableUtils.createMetadataTableInstance(table, type)
                            .newScan()
                            .planFiles())
                    .as(type.name())
                    .isNotEmpty();
        }
    }

    @Test
    void aStagedTableAppearsWithItsRowsAndOnlyOneOfTwoWins() {
        Transaction winner = catalog.buildTable(name("events"), Clicks.SCHEMA).createTransaction();
        Transaction loser = catalog.buildTable(name("events"), Clicks.SCHEMA).createTransaction();
        winner.newAppend().appendFile(write(winner.table(), 1)).commit();
        winner.updateSchema().addColumn("extra", Types.StringType.get()).commit();
        loser.newAppend().appendFile(write(loser.table(), 2)).commit();
        assertThat(catalog.tableExists(name("events"))).isFalse();

        winner.commitTransaction();

        assertThatThrownBy(loser::commitTransaction).isInstanceOf(AlreadyExistsException.class);
        assertThat(readIds(catalog.loadTable(name("events")))).containsExactly(1L);
        assertThat(tenant.table(name("events")).schema().findField("extra")).isNotNull();
    }

    @Test
    void createOrReplaceStartsAfreshAndKeepsHistory() {
        catalog.buildTable(name("events"), Clicks.SCHEMA)
                .withPartitionSpec(
                        PartitionSpec.builderFor(Clicks.SCHEMA).identity("name").build())
                .create();
        tenant.table(name("events")).append(Clicks.rows(1));
        Schema other = new Schema(NestedField.required(1, "id", Types.LongType.get()));
        Transaction replace = catalog.buildTable(name("events"), other).createOrReplaceTransaction();
        replace.newAppend().appendFile(write(replace.table(), 2)).commit();
        replace.commitTransaction();

        Table table = catalog.loadTable(name("events"));
        assertThat(readIds(table)).containsExactly(2L);
        assertThat(table.currentSnapshot().parentId()).isNull();
        assertThat(table.newScan().useSnapshot(1).planFiles()).hasSize(1);
        assertThat(Clicks.readIds(tenant.table(name("events")))).containsExactly(2L);

        Schema retyped = new Schema(NestedField.required(1, "id", Types.StringType.get()));
        catalog.buildTable(name("events"), retyped).replaceTransaction().commitTransaction();
        assertThat(catalog.loadTable(name("events")).newScan().planFiles()).isEmpty();
    }

    @Test
    void aReplacementThatOnlyRewritesOvertookLandsWholeAfterThem() {
        var nativeTable = Clicks.create(tenant, "events");
        nativeTable.append(Clicks.rows(1));
        Transaction replace = catalog.buildTable(name("events"), Clicks.SCHEMA).replaceTransaction();
        Table staged = replace.table();
        DataFile first = write(staged, 10, 11, 12);
        replace.newAppend().appendFile(first).commit();
        long firstId = staged.currentSnapshot().snapshotId();
        replace.newRowDelta()
                .addDeletes(StockClient.deleteIds(staged, 10, 13))
                .addRows(write(staged, 13))
                .commit();
        // The rewritten file keeps the first one's number, so the delete must still reach it.
        replace.newRewrite()
                .validateFromSnapshot(firstId)
                .dataSequenceNumber(2)
                .deleteFile(first)
                .addFile(write(staged, 10, 11, 12))
                .commit();
        long lastId = staged.currentSnapshot().snapshotId();
        replace.manageSnapshots().createTag("fresh", firstId).commit();
        Table table = catalog.loadTable(name("events"));
        for (int rewrites = 0; rewrites < 3; rewrites++) {
            StockClient.rewrite(table, 1);
        }

        long overtakingId = table.currentSnapshot().snapshotId();

        replace.commitTransaction();

        table.refresh();
        assertThat(table.currentSnapshot().snapshotId()).isEqualTo(lastId);
        assertThat(table.snapshots()).extracting(Snapshot::sequenceNumber).containsExactly(1L, 2L, 3L, 4L, 5L, 6L, 7L);
        assertThat(table.snapshot("fresh").sequenceNumber()).isEqualTo(5);
        assertThat(table.newScan().planFiles())
                .extracting(task -> task.file().dataSequenceNumber())
                .containsExactlyInAnyOrder(5L, 6L);
        assertThat(readIds(table)).containsExactly(11L, 12L, 13L);
        assertThat(Clicks.readIds(nativeTable)).containsExactlyInAnyOrder(11L, 12L, 13L);
        assertThat(readIds(IcebergGenerics.read(table).useSnapshot(overtakingId)))
                .containsExactly(1L);

        table.newRowDelta().addDeletes(StockClient.deleteIds(table, 12)).commit();
        table.newAppend().appendFile(write(table, 10)).commit();
        nativeTable.append(Clicks.rows(4));
        table.refresh();
        assertThat(readIds(table)).containsExactly(4L, 10L, 11L, 13L);
        assertThat(readIds(IcebergGenerics.read(table).appendsAfter(lastId))).containsExactly(4L, 10L);
        assertThatThrownBy(() -> readIds(IcebergGenerics.read(table).appendsAfter(overtakingId)))
                .hasMessageContaining("not an ancestor");
    }

    @Test
    void aReplacementThatNewRowsOvertookIsRefusedAndLosesNothing() {
        var nativeTable = Clicks.create(tenant, "events");
        Transaction replace = catalog.buildTable(name("events"), Clicks.SCHEMA).replaceTransaction();
        replace.newAppend().appendFile(write(replace.table(), 2)).commit();
        nativeTable.append(Clicks.rows(1));
        StockClient.rewrite(catalog.loadTable(name("events")), 1);

        assertThatThrownBy(replace::commitTransaction)
                .isInstanceOf(CommitFailedException.class)
                .hasMessageContaining("rows were committed");
        assertThat(Clicks.readIds(nativeTable)).containsExactly(1L);
    }

    @Test
    void aReplacementThatSetsNoSchemaIsRefusedOnceAnotherHasChangedTheColumns() throws Exception {
        Table table = catalog.createTable(name("events"), Clicks.SCHEMA);
        Snapshot stale = table.newAppend().appendFile(write(table, 2)).apply();
        String body = """
                {"requirements": [], "updates": [{"action": "add-snapshot", "snapshot": %s},
                 {"action": "set-snapshot-ref", "ref-name": "main", "type": "branch", "snapshot-id": %d}]}
                """.formatted(SnapshotParser.toJson(stale), stale.snapshotId());
        Schema other = new Schema(NestedField.optional(1, "region", Types.StringType.get()));
        catalog.buildTable(name("events"), other).replaceTransaction().commitTransaction();

        assertThat(post("namespaces/app/tables/events", body).body()).contains("409", "current schema changed");
        assertThat(catalog.loadTable(name("events")).currentSnapshot()).isNull();
    }

    @Test
    void anOvertakenReplacementThatKeepsAFileIsRefusedAndLosesNothing() throws Exception {
        Table table = catalog.createTable(name("events"), Clicks.SCHEMA);
        DataFile kept = write(table, 1);
        DataFile rewritten = write(table, 3);
        table.newAppend().appendFile(kept).appendFile(rewritten).commit();
        Transaction replace = catalog.buildTable(name("events"), Clicks.SCHEMA).replaceTransaction();
        replace.newAppend()
                .appendFile(kept)
                .appendFile(write(replace.table(), 2))
                .commit();
        var nativeTable = tenant.table(name("events"));
        // Unlike the stock client's, this snapshot leaves the kept file its sequence number.
        Snapshot stale = table.newAppend().appendFile(write(table, 2)).apply();
        String body = """
                {"requirements": [], "updates": [{"action": "remove-snapshot-ref", "ref-name": "main"},
                 {"action": "add-snapshot", "snapshot": %s},
                 {"action": "set-snapshot-ref", "ref-name": "main", "type": "branch", "snapshot-id": %d}]}
                """.formatted(
                        SnapshotParser.toJson(stale, false).replaceFirst("\"parent-snapshot-id\":\\d+,", ""),
                        stale.snapshotId());
        table.newRewrite().deleteFile(rewritten).addFile(write(table, 3)).commit();

        assertThatThrownBy(replace::commitTransaction).isInstanceOf(BadRequestException.class);
        HttpResponse<String> reply = post("namespaces/app/tables/events", body);
        assertThat(reply.statusCode()).isEqualTo(409);
        assertThat(reply.body()).contains("keeps some of its files");
        assertThat(Clicks.readIds(nativeTable)).containsExactlyInAnyOrder(1L, 3L);
    }

    @Test
    void anOvertakenFirstAppendIsRefusedEvenIfItAssertsNothing() throws Exception {
        Table table = catalog.createTable(name("events"), Clicks.SCHEMA);
        Snapshot stale = table.newAppend().appendFile(write(table, 2)).apply();
        var nativeTable = tenant.table(name("events"));
        nativeTable.append(Clicks.rows(1));
        String body = """
                {"requirements": [], "updates": [{"action": "add-snapshot", "snapshot": %s},
                 {"action": "set-snapshot-ref", "ref-name": "main", "type": "branch", "snapshot-id": %d}]}
                """.formatted(SnapshotParser.toJson(stale), stale.snapshotId());

        assertThat(post("namespaces/app/tables/events", body).statusCode()).isEqualTo(409);
        assertThat(Clicks.readIds(nativeTable)).containsExactly(1L);
    }

    @Test
    void aCommitOfMoreSchemasThanCanBeComparedQuicklyIsRefused() throws Exception {
        catalog.createTable(name("events"), Clicks.SCHEMA);
        String update = "{\"action\":\"add-schema\",\"schema\":" + SchemaParser.toJson(Clicks.SCHEMA) + "}";
        String body =
                "{\"requirements\":[],\"updates\":[%s]}".formatted(String.join(",", Collections.nCopies(1001, update)));

        assertThat(post("namespaces/app/tables/events", body).statusCode()).isEqualTo(413);
    }

    @Test
    void anEqualityDeleteOutlastsItsColumn() throws IOException {
        Schema schema = new Schema(
                NestedField.required(1, "id", Types.LongType.get()),
                NestedField.optional(2, "code", Types.IntegerType.get()),
                NestedField.optional(
                        3,
                        "place",
                        Types.StructType.of(
                                NestedField.optional(4, "city", Types.StringType.get()),
                                NestedField.optional(5, "zone", Types.StringType.get()))));
        Table table = catalog.buildTable(name("events"), schema)
                .withProperty("compaction.enabled", "false")
                .create();
        var nativeTable = tenant.table(name("events"));
        Record place = GenericRecord.create(schema.findType("place").asStructType());
        List<Record> rows = IntStream.range(0, 4)
                .mapToObj(id -> GenericRecord.create(schema)
                        .copy("id", (long) id, "code", id, "place", place.copy("city", "Oslo", "zone", "z" + id)))
                .toList();
        nativeTable.append(rows);
        table.refresh();
        table.newRowDelta()
                .addDeletes(StockClient.deleteBy(
                        table,
                        "code",
                        GenericRecord.create(schema.select("code")).copy("code", 1)))
                .addDeletes(StockClient.deleteBy(
                        table,
                        "place.zone",
                        GenericRecord.create(schema.select("place.zone"))
                                .copy(
                                        "place",
                                        GenericRecord.create(schema.select("place.zone")
                                                        .findType("place")
                                                        .asStructType())
                                                .copy("zone", "z2"))))
                .commit();
        table.updateSchema().deleteColumn("code").deleteColumn("place.zone").commit();
        table.updateSchema().addColumn("code", Types.StringType.get()).commit();

        try (Pin pin = tenant.table(name("events")).pin();
                CloseableIterable<Record> read = pin.rows()) {
            assertThat(read)
                    .map(Object::toString)
                    .containsExactly("Record(0, Record(Oslo), null)", "Record(3, Record(Oslo), null)");
        }
    }

    @Test
    void aLoadOfRefsLeavesOutTheOtherSnapshotsUntilTheyAreNeeded() throws Exception {
        var nativeTable = Clicks.create(tenant, "events");
        for (long id = 1; id <= 4; id++) {
            nativeTable.append(Clicks.rows(id));
        }
        catalog.loadTable(name("events"))
                .manageSnapshots()
                .createTag("second", 2)
                .commit();

        String loaded = RawHttp.send("GET", url("namespaces/app/tables/events?snapshots=refs"), tenant.token(), "")
                .body();
        assertThat(RestJson.read(loaded.getBytes(UTF_8))
                        .at("/metadata/snapshots")
                        .findValuesAsText("snapshot-id"))
                .containsExactly("2", "4");
        try (RESTCatalog lazy = connect(Map.of("snapshot-loading-mode", "refs"))) {
            Table table = lazy.loadTable(name("events"));
            assertThat(readIds(IcebergGenerics.read(table).useSnapshot(3))).containsExactly(1L, 2L, 3L);
            assertThat(table.history()).hasSize(4);
            table.newAppend().appendFile(write(table, 5)).commit();
            assertThat(readIds(lazy.loadTable(name("events")))).containsExactly(1L, 2L, 3L, 4L, 5L);
        }
    }

    @Test
    void aPlanComesInPagesAndFollowsRenamedColumns() {
        Table table = catalog.createTable(
                name("events"),
                Clicks.SCHEMA,
                PartitionSpec.builderFor(Clicks.SCHEMA).identity("id").build(),
                Map.of("compaction.enabled", "false"));
        var nativeTable = tenant.table(name("events"));
        for (long first = 0; first < 1100; first += 100) {
            nativeTable.append(Clicks.rows(LongStream.range(first, first + 100).toArray()));
        }
        table.refresh();
        table.updateSchema().renameColumn("name", "title").commit();
        Table planned = plannedEvents();
        assertThat(planned.newScan().planFiles())
                .extracting(task -> task.file().location())
                .hasSize(1100)
                .doesNotHaveDuplicates();
        assertThat(planned.newScan()
                        .caseSensitive(false)
                        .filter(Expressions.lessThan("ID", 7))
                        .planFiles())
                .hasSize(7);
        assertThat(planned.newScan()
                        .useSnapshot(2)
                        .filter(Expressions.equal("name", "event 150"))
                        .planFiles())
                .hasSize(1);
    }

    @Test
    void viewsAreCreatedReplacedAndKeptApartFromTables() {
        View view = catalog.buildView(name("recent"))
                .withSchema(Clicks.SCHEMA)
                .withDefaultNamespace(Clicks.NAMESPACE)
                .withQuery("spark", "select 1")
                .create();
        view.replaceVersion()
                .withSchema(Clicks.SCHEMA)
                .withDefaultNamespace(Clicks.NAMESPACE)
                .withQuery("spark", "select 2")
                .commit();
        view.updateProperties().set("comment", "two").commit();

        View loaded = catalog.loadView(name("recent"));
        assertThat(loaded.sqlFor("spark").sql()).isEqualTo("select 2");
        assertThat(loaded.history()).hasSize(2);
        assertThat(loaded.properties()).containsEntry("comment", "two");
        assertThat(catalog.listTables(Clicks.NAMESPACE)).isEmpty();
        assertThatThrownBy(() -> view.updateProperties()
                        .set("write.metadata.path", "s3://mine")
                        .commit())
                .hasMessageContaining("chosen location");
        assertThatThrownBy(() -> catalog.createTable(name("recent"), Clicks.SCHEMA))
                .isInstanceOf(AlreadyExistsException.class);
    }

    @Test
    void anUnchangedTableIsNotSentAgain() throws Exception {
        var table = Clicks.create(tenant, "events");
        String tag = load("none").headers().firstValue("ETag").orElseThrow();
        assertThat(load(tag).statusCode()).isEqualTo(304);

        table.append(Clicks.rows(1));
        assertThat(load(tag).body()).contains("\"current-snapshot-id\":1,");
    }

    @Test
    void whatIsUnsupportedIsRefusedByName() throws Exception {
        assertThatThrownBy(() -> catalog.buildTable(name("t"), Clicks.SCHEMA)
                        .withLocation("s3://mine/t")
                        .create())
                .hasMessageContaining("chosen location");
        assertThatThrownBy(() -> catalog.buildTable(name("t"), Clicks.SCHEMA)
                        .withProperty("format-version", "1")
                        .create())
                .hasMessageContaining("format version 1");
        assertThatThrownBy(() -> catalog.registerTable(name("t"), "s3://mine/t.metadata.json"))
                .hasMessageContaining("does not support endpoint");
        assertThat(post("transactions/commit", "{}").body()).contains("several tables are not supported");
        assertThat(catalog.listTables(Clicks.NAMESPACE)).isEmpty();
    }

    @Test
    void anotherTenantsStagedTableCannotBeClaimed() throws Exception {
        Transaction theirs = StockClient.connect(CLUSTER.nodes().getFirst().url(), CLUSTER.newTenant(), Map.of())
                .buildTable(name("events"), Clicks.SCHEMA)
                .createTransaction();
        String claim = """
                {"requirements": [{"type": "assert-create"}], "updates": [{"action": "assign-uuid", "uuid": "%s"}]}""".formatted(theirs.table().uuid());

        assertThat(post("namespaces/app/tables/events", claim).statusCode()).isEqualTo(400);
        assertThat(catalog.tableExists(name("events"))).isFalse();
        theirs.commitTransaction();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{}",
                "{\"updates\": 1}",
                "{\"requirements\": [{\"type\": \"assert-view-uuid\", \"uuid\": \"x\"}], \"updates\": []}",
                "{\"updates\": [{\"action\": \"frobnicate\"}]}",
                "{\"updates\": [{\"action\": \"add-snapshot\", \"snapshot\": {}}]}",
                "{\"updates\": [{\"action\": \"set-current-schema\", \"schema-id\": 9}]}",
                "{\"updates\": [{\"action\": \"set-default-spec\", \"spec-id\": 9}]}",
                "{\"updates\": [{\"action\": \"set-default-sort-order\", \"sort-order-id\": 9}]}",
                "{\"updates\": [{\"action\": \"set-properties\", \"updates\": {\"a\": null}}]}",
                "{\"updates\": [{\"action\": \"set-properties\", \"updates\": {\"history.expire.max-snapshots-to-keep\": \"x\"}}]}",
                "{\"updates\": [{\"action\": \"set-snapshot-ref\", \"ref-name\": \"t\", \"type\": \"tag\", \"snapshot-id\": 4}]}"
            })
    void aBadCommitGets400AndChangesNothing(String body) throws Exception {
        Clicks.create(tenant, "events");
        String before = location();

        HttpResponse<String> reply = post("namespaces/app/tables/events", body);

        assertThat(reply.statusCode()).as(reply.body()).isEqualTo(400);
        assertThat(location()).isEqualTo(before);
    }

    private String location() {
        return ((BaseTable) catalog.loadTable(name("events")))
                .operations()
                .current()
                .metadataFileLocation();
    }

    private RESTCatalog connect(Map<String, String> extra) {
        return StockClient.connect(CLUSTER.nodes().getFirst().url(), credentials, extra);
    }

    private Table plannedEvents() {
        return StockClient.planningReader(CLUSTER.nodes().getFirst().url(), tenant)
                .loadTable(name("events"));
    }

    private HttpResponse<String> load(String tag) throws Exception {
        return RawHttp.send(
                "GET",
                url("namespaces/app/tables/events"),
                Map.of("Authorization", List.of("Bearer " + tenant.token()), "If-None-Match", List.of(tag)),
                "");
    }

    private HttpResponse<String> post(String path, String body) throws Exception {
        return RawHttp.send("POST", url(path), tenant.token(), body);
    }

    private URI url(String path) {
        return CLUSTER.nodes().getFirst().url().resolve("/v1/" + tenant.name() + "/" + path);
    }
}
