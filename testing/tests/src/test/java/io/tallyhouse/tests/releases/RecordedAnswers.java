package io.tallyhouse.tests.releases;

import static io.tallyhouse.tests.iceberg.StockClient.name;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.TextNode;
import com.google.common.collect.Iterables;
import com.google.common.collect.MoreCollectors;
import com.google.common.collect.Streams;
import io.tallyhouse.client.Pin;
import io.tallyhouse.client.Table;
import io.tallyhouse.client.Tenant;
import io.tallyhouse.client.TenantCredentials;
import io.tallyhouse.client.http.Resend;
import io.tallyhouse.client.http.RoutePath;
import io.tallyhouse.harness.Clicks;
import io.tallyhouse.harness.TestCluster;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.tests.iceberg.StockClient;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.StaticTableOperations;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.data.IcebergGenerics;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.rest.RESTCatalog;

/** What a release said about a {@link SampleWarehouse}. It is kept in the archive, and later releases must agree. */
public record RecordedAnswers(
        TenantCredentials credentials,
        List<Call> calls,
        List<SnapshotIds> snapshots,
        List<EngineLoad> loads,
        List<OpenInsert> openInserts,
        List<String> doomedFiles) {
    private static final String FILE = "answers.json";
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final Duration MAINTENANCE_LEASE = Duration.ofMinutes(1);

    /** A read, or a keyed write to be resent. */
    record Request(String method, RoutePath route, byte[] body, UUID key) {
        JsonNode sendAs(Tenant tenant) {
            try {
                return tenant.rest().send(method, route, body, Resend.WITH_KEY, key);
            } catch (RequestException refused) {
                return TextNode.valueOf("status " + refused.failure().httpStatus());
            }
        }
    }

    record Call(Request request, JsonNode reply) {}

    record SnapshotIds(String table, long snapshotId, List<Long> ids) {}

    record EngineLoad(String table, String metadataLocation, List<Long> ids) {}

    record OpenInsert(String queryId, long id) {}

    RecordedAnswers(TenantCredentials credentials) {
        this(
                credentials,
                new ArrayList<>(),
                new ArrayList<>(),
                new ArrayList<>(),
                new ArrayList<>(),
                new ArrayList<>());
    }

    /** Checks the answers that came with a disk. The archives of 0.1.0 and 0.2.0 are older than the sample. */
    public static void assertKept(Path release, Path disk, TestCluster cluster) throws IOException {
        if (!release.getFileName().toString().matches("0\\.[12]\\.0.*")) {
            RecordedAnswers answers = JSON.readValue(disk.resolve(FILE).toFile(), RecordedAnswers.class);
            answers.assertStillGivenBy(cluster);
            SampleWarehouse.assertTakesMore(cluster, answers);
        }
    }

    public void writeTo(Path disk) throws IOException {
        JSON.writeValue(disk.resolve(FILE).toFile(), this);
    }

    private void assertStillGivenBy(TestCluster cluster) throws IOException {
        Tenant tenant = cluster.client().tenant(credentials);
        Map<JsonNode, Request> passingPins = new HashMap<>();
        for (Call call : calls) {
            JsonNode reply = call.request().sendAs(tenant);
            if (reply.path("pins") instanceof ArrayNode pins) {
                pins.valueStream()
                        .filter(pin -> isByMaintenance(tenant, pin, call.reply()))
                        .forEach(pin -> passingPins.put(pin.path("pin-id"), call.request()));
                Iterables.removeIf(pins, pin -> passingPins.containsKey(pin.path("pin-id")));
            }
            assertThat(agrees(reply, call.reply()))
                    .as("%s%nwas %s%nis  %s", call.request().route(), call.reply(), reply)
                    .isTrue();
        }
        try (RESTCatalog engine = StockClient.connect(cluster.nodes().getFirst().url(), credentials, Map.of())) {
            FileIO expiring = engine.loadTable(name(SampleWarehouse.EXPIRING)).io();
            await().atMost(TestCluster.PATIENCE)
                    .untilAsserted(() -> assertThat(doomedFiles)
                            .noneMatch(file -> expiring.newInputFile(file).exists()));
            for (EngineLoad load : loads) {
                FileIO files = engine.loadTable(name(load.table())).io();
                BaseTable loaded =
                        new BaseTable(new StaticTableOperations(load.metadataLocation(), files), load.table());
                assertThat(StockClient.readIds(loaded))
                        .as(load.metadataLocation())
                        .isEqualTo(load.ids());
            }
            for (SnapshotIds snapshot : snapshots) {
                assertThat(readIds(tenant.table(name(snapshot.table())), snapshot.snapshotId()))
                        .as("%s", snapshot)
                        .isEqualTo(snapshot.ids())
                        .isEqualTo(readIds(engine, snapshot));
            }
        }
        openInserts.forEach(insert -> tenant.queries().byId(insert.queryId()).await());
        assertThat(Clicks.readIds(tenant.table(name(SampleWarehouse.INSERTED))))
                .containsExactlyInAnyOrderElementsOf(
                        openInserts.stream().map(OpenInsert::id).toList());
        passingPins.forEach((id, listing) -> await().atMost(TestCluster.PATIENCE)
                .untilAsserted(() ->
                        assertThat(listing.sendAs(tenant).findValues("pin-id")).doesNotContain(id)));
    }

    static List<Long> readIds(Table table, long snapshotId) throws IOException {
        try (Pin pin = table.pin(snapshotId);
                CloseableIterable<Record> rows = pin.rows()) {
            return Streams.stream(rows)
                    .map(row -> (Long) row.getField("id"))
                    .sorted()
                    .toList();
        }
    }

    private static List<Long> readIds(RESTCatalog engine, SnapshotIds wanted) {
        var table = engine.loadTable(name(wanted.table()));
        long shownId = Streams.stream(table.snapshots())
                .filter(snapshot -> snapshot.sequenceNumber() == wanted.snapshotId())
                .collect(MoreCollectors.onlyElement())
                .snapshotId();
        return StockClient.readIds(IcebergGenerics.read(table).useSnapshot(shownId));
    }

    /** Maintenance pins the head for a minute, and a node that is stopped leaves that pin to lapse. */
    private static boolean isByMaintenance(Tenant tenant, JsonNode pin, JsonNode recorded) {
        long leasedAtMs = pin.path("expires-at-ms").asLong() - MAINTENANCE_LEASE.toMillis();
        return pin.path("kind").asText().equals("pin")
                && leasedAtMs >= ManagementFactory.getRuntimeMXBean().getStartTime()
                && leasedAtMs <= System.currentTimeMillis()
                && recorded.path("pins").valueStream().allMatch(old -> numberOf(old) < numberOf(pin))
                && pin.path("snapshot-id").asLong()
                        == tenant.table(TableIdentifier.parse(pin.path("table").asText()))
                                .head()
                                .snapshotId();
    }

    private static long numberOf(JsonNode pin) {
        String id = pin.path("pin-id").asText();
        return Long.parseLong(id.substring(id.indexOf('.') + 1));
    }

    /** A later release may add fields, and list things in another order. */
    private static boolean agrees(JsonNode now, JsonNode then) {
        if (then.isObject()) {
            return then.properties().stream().allMatch(field -> agrees(now.path(field.getKey()), field.getValue()));
        }
        if (then.isArray() && then.path(0).isContainerNode()) {
            return now.size() == then.size()
                    && Streams.stream(then).allMatch(old -> Streams.stream(now).anyMatch(item -> agrees(item, old)));
        }
        return now.toString().equals(then.toString());
    }
}
