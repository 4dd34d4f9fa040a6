package io.tallyhouse.query.engine.scan;

import com.fasterxml.jackson.databind.JsonNode;
import io.tallyhouse.query.engine.syntax.Sql;
import java.util.Map;

/**
 * What a table is while a query over it is planned for pruning. DuckDB gives no plan as JSON that has a stream in it. It
 * knows as little of {@code repeat_row}, which tenants cannot call, and whose number of rows here says which scan it is.
 */
final class StandIn {
    private static final String FUNCTION = "repeat_row";

    /** A table of one row or none could be optimized away. */
    private static final int FEWEST_ROWS = 1_000_000;

    private StandIn() {}

    static String query(Scan scan) {
        Map<String, String> types = ReadQuery.typesByName(scan.schema(), scan.withPlaces());
        return "FROM %s(%s, num_rows = %d) AS stand_in(%s)"
                .formatted(
                        FUNCTION,
                        Sql.list(types.values(), type -> "NULL::" + type),
                        FEWEST_ROWS + scan.id(),
                        String.join(", ", types.keySet()));
    }

    static boolean is(JsonNode operator) {
        return FilterPushdown.functionName(operator).equals(FUNCTION);
    }

    static int scanId(JsonNode operator) {
        return operator.requiredAt("/named_parameters/0/value/value").asInt() - FEWEST_ROWS;
    }
}
