package io.tallyhouse.tests.iceberg;

import static io.tallyhouse.tests.iceberg.StockClient.name;
import static org.apache.iceberg.types.Types.NestedField.optional;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Streams;
import io.tallyhouse.client.Tenant;
import io.tallyhouse.client.TenantCredentials;
import io.tallyhouse.harness.Clicks;
import io.tallyhouse.harness.RawHttp;
import io.tallyhouse.harness.TestCluster;
import java.net.URI;
import java.net.http.HttpResponse;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.IcebergBuild;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.data.GenericRecord;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.Expression.Operation;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.rest.RESTCatalog;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Who gets a scan planned by the server. */
class PlanningModeIT {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster(1);

    @Test
    void javaPlansOnTheServerOnlyIfItCannotWrite() throws Exception {
        URI url = CLUSTER.nodes().getFirst().url();
        TenantCredentials credentials = CLUSTER.newTenant();
        Tenant tenant = CLUSTER.client().tenant(credentials);
        tenant.createTable(name("events"), Clicks.SCHEMA, PartitionSpec.unpartitioned(), Map.of())
                .append(Clicks.rows(1, 2));

        try (RESTCatalog writer = StockClient.connect(url, credentials, Map.of("scan-planning-mode", "server"));
                RESTCatalog reader = StockClient.planningReader(url, tenant)) {
            assertThat(residualsOfARewrite(writer)).containsExactly(Operation.TRUE);
            // Once the library honours ignoreResiduals in a plan from the server, its writers could have those too.
            assertThat(residualsOfARewrite(reader)).containsExactly(Operation.EQ);
        }
        HttpResponse<String> ofATableLoadedEarlier = RawHttp.send(
                "POST",
                url.resolve("/v1/" + tenant.name() + "/namespaces/app/tables/events/plan"),
                Map.of(
                        "Authorization", List.of("Bearer " + tenant.token()),
                        "X-Client-Version", List.of(IcebergBuild.fullVersion())),
                "{}");
        assertThat(ofATableLoadedEarlier.statusCode()).isEqualTo(400);
        assertThat(ofATableLoadedEarlier.body()).contains("scan-planning-mode=client");
    }

    @Test
    void aScanReadsTheTableThatWasLoadedThoughAnotherHasItsName() throws Exception {
        Tenant tenant = CLUSTER.client().tenant(CLUSTER.newTenant());
        tenant.createTable(name("events"), Clicks.SCHEMA, PartitionSpec.unpartitioned(), Map.of())
                .append(Clicks.rows(1, 2));
        tenant.createTable(name("next"), Clicks.SCHEMA, PartitionSpec.unpartitioned(), Map.of())
                .append(Clicks.rows(1, 2));

        try (RESTCatalog reader =
                StockClient.planningReader(CLUSTER.nodes().getFirst().url(), tenant)) {
            var before = reader.loadTable(name("events"));
            tenant.renameTable(name("events"), name("old"));
            tenant.renameTable(name("next"), name("events"));
            var after = reader.loadTable(name("events"));

            assertThat(after.location()).isNotEqualTo(before.location());
            for (var loaded : List.of(before, after)) {
                assertThat(Streams.stream(loaded.newScan().planFiles())
                                .map(task -> task.file().location()))
                        .singleElement()
                        .asString()
                        .startsWith(loaded.location());
            }
        }
    }

    /** Spark answers {@code count(*)} from such a plan alone. */
    @Test
    void aPlanForJavaHoldsOnlyThePartitionsThatItsFilterSelects() throws Exception {
        URI url = CLUSTER.nodes().getFirst().url();
        TenantCredentials credentials = CLUSTER.newTenant();
        Tenant tenant = CLUSTER.client().tenant(credentials);
        List<Types.NestedField> columns = new ArrayList<>();
        columns.add(optional(1, "p", Types.IntegerType.get()));
        columns.add(optional(2, "other", Types.IntegerType.get()));
        // The time comes too late to have statistics, which would rule its nulls out.
        while (columns.size() < 100) {
            columns.add(optional(columns.size() + 1, "c" + columns.size(), Types.IntegerType.get()));
        }
        columns.add(optional(101, "at", Types.TimestampType.withZone()));
        Schema schema = new Schema(columns);
        GenericRecord row = GenericRecord.create(schema);
        String midnight = "2027-01-01T00:00:00+00:00";
        tenant.createTable(
                        name("events"),
                        schema,
                        PartitionSpec.builderFor(schema).identity("p").day("at").build(),
                        Map.of("compaction.enabled", "false"))
                .append(List.of(
                        row.copy("p", 1, "at", OffsetDateTime.parse(midnight)),
                        row.copy("p", 2, "at", OffsetDateTime.parse(midnight).minusDays(1)),
                        row.copy("p", 3)));

        try (RESTCatalog writer = StockClient.connect(url, credentials, Map.of());
                RESTCatalog reader = StockClient.planningReader(url, tenant)) {
            Expression recent = Expressions.greaterThanOrEqual("at", midnight);
            assertThat(plannedRows(reader, recent)).isEqualTo(1);
            assertThat(plannedRows(reader, Expressions.and(recent, Expressions.isNull("other"))))
                    .isEqualTo(1);
            assertThat(plannedRows(reader, Expressions.or(recent, Expressions.isNull("other"))))
                    .isEqualTo(3);
            assertThat(plannedRows(reader, Expressions.isNull("at"))).isEqualTo(1);

            writer.loadTable(name("events"))
                    .updateSchema()
                    .updateColumn("p", Types.LongType.get())
                    .commit();
            assertThat(plannedRows(reader, Expressions.equal("p", 1L))).isEqualTo(1);
            assertThat(plannedRows(reader, Expressions.in("p", 1L, 3L))).isEqualTo(2);

            writer.loadTable(name("events"))
                    .updateSchema()
                    .deleteColumn("other")
                    .commit();
            writer.loadTable(name("events"))
                    .updateSchema()
                    .renameColumn("p", "other")
                    .commit();
            assertThatThrownBy(() -> plannedRows(reader, Expressions.equal("other", 1L)))
                    .hasMessageContaining("scan-planning-mode=client");
            assertThat(plannedRows(writer, Expressions.equal("other", 1L))).isEqualTo(1);
        }
    }

    private static long plannedRows(RESTCatalog catalog, Expression filter) {
        return Streams.stream(catalog.loadTable(name("events"))
                        .newScan()
                        .filter(filter)
                        .planFiles())
                .mapToLong(task -> task.file().recordCount())
                .sum();
    }

    private static List<Operation> residualsOfARewrite(RESTCatalog catalog) {
        return Streams.stream(catalog.loadTable(name("events"))
                        .newScan()
                        .filter(Expressions.equal("id", 1))
                        .ignoreResiduals()
                        .planFiles())
                .map(task -> task.residual().op())
                .toList();
    }
}
