package io.tallyhouse.tests.iceberg;

import static io.tallyhouse.tests.iceberg.StockClient.name;
import static org.apache.iceberg.types.Types.NestedField.optional;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import io.tallyhouse.client.Tenant;
import io.tallyhouse.harness.TestCluster;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.data.GenericRecord;
import org.apache.iceberg.rest.RESTCatalog;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Iceberg's Java library cannot parse a NaN or an infinity in a plan. */
class FloatPartitionsIT {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster(1);

    @Test
    void aReaderThatAsksForPlansGetsEveryPartition() throws Exception {
        Tenant tenant = CLUSTER.client().tenant(CLUSTER.newTenant());
        Schema schema = new Schema(optional(1, "level", Types.DoubleType.get()));
        List<Double> levels = List.of(Double.NaN, Double.NEGATIVE_INFINITY, 1.5);
        PartitionSpec spec = PartitionSpec.builderFor(schema).identity("level").build();
        tenant.createTable(name("events"), schema, spec, Map.of())
                .append(Lists.transform(
                        levels, level -> GenericRecord.create(schema).copy("level", level)));

        try (RESTCatalog reader =
                StockClient.planningReader(CLUSTER.nodes().getFirst().url(), tenant)) {
            assertThat(reader.loadTable(name("events")).newScan().planFiles())
                    .map(task -> task.partition().get(0, Double.class))
                    .containsExactlyInAnyOrderElementsOf(levels);
        }
    }
}
