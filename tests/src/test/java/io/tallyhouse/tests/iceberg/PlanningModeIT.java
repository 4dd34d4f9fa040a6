package io.tallyhouse.tests.iceberg;

import static io.tallyhouse.tests.iceberg.StockClient.name;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Streams;
import io.tallyhouse.client.Tenant;
import io.tallyhouse.client.TenantCredentials;
import io.tallyhouse.tests.harness.Events;
import io.tallyhouse.tests.harness.RawHttp;
import io.tallyhouse.tests.harness.TestCluster;
import java.net.URI;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.IcebergBuild;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.expressions.Expression.Operation;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.rest.RESTCatalog;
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
        tenant.createTable(name("events"), Events.SCHEMA, PartitionSpec.unpartitioned(), Map.of())
                .append(Events.rows(1, 2));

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
