package io.tallyhouse.query.engine.write;

import io.tallyhouse.client.Tenant;
import io.tallyhouse.query.engine.Change;
import io.tallyhouse.query.engine.scan.PinnedTable;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.rest.requests.CreateTableRequest;
import org.apache.iceberg.types.TypeUtil;

/** What a CREATE TABLE asks for. */
public record NewTable(Schema schema, PartitionSpec spec, Map<String, String> properties) {
    public Change.Builder createEmpty(Tenant tenant, TableIdentifier name) {
        return StatementCommits.post(
                tenant.route(name.namespace()).to("tables"), request(name).build());
    }

    /** Whether the table is like this already, so that only its rows need replacing. */
    public boolean describes(PinnedTable table) {
        return TypeUtil.assignIncreasingFreshIds(table.schema()).asStruct().equals(schema.asStruct())
                && partitioning(table.spec()).equals(partitioning(spec))
                && table.properties().entrySet().containsAll(properties.entrySet());
    }

    CreateTableRequest.Builder request(TableIdentifier name) {
        return CreateTableRequest.builder()
                .withName(name.name())
                .withSchema(schema)
                .withPartitionSpec(spec)
                .setProperties(new HashMap<>(properties));
    }

    private static List<String> partitioning(PartitionSpec spec) {
        return spec.fields().stream()
                .map(field -> field.transform() + " " + spec.schema().findColumnName(field.sourceId()))
                .toList();
    }
}
