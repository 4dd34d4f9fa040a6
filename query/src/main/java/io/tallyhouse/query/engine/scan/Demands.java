package io.tallyhouse.query.engine.scan;

import com.fasterxml.jackson.databind.JsonNode;
import io.tallyhouse.query.engine.child.ScanFunction;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import org.apache.iceberg.Schema;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.Expressions;

/**
 * Reads from DuckDB's optimized plan which rows of each table a query needs. DuckDB has by then expanded views, folded
 * constants and pushed filters as far down as is right, so only a filter directly above a scan counts.
 */
final class Demands {
    /** @param stopsEarly whether only a LIMIT's worth of its rows is read */
    record Demand(Expression filter, boolean stopsEarly) {
        Demand or(Demand other) {
            return new Demand(Expressions.or(filter, other.filter), stopsEarly && other.stopsEarly);
        }
    }

    private static final Set<String> ROW_BY_ROW = Set.of("LOGICAL_PROJECTION", "LOGICAL_FILTER");

    private final IntFunction<Schema> schemas;
    private final Map<Integer, Demand> byScan = new HashMap<>();

    private Demands(IntFunction<Schema> schemas) {
        this.schemas = schemas;
    }

    /** A scan that the plan does not have is left out. */
    static Map<Integer, Demand> of(JsonNode tree, IntFunction<Schema> schemas) {
        Demands demands = new Demands(schemas);
        tree.path("plans").forEach(plan -> demands.visit(plan, List.of(), false));
        return demands.byScan;
    }

    private void visit(JsonNode operator, Iterable<JsonNode> conditions, boolean isLimited) {
        String type = operator.path("type").asText();
        if (type.equals("LOGICAL_GET") && operator.path("name").asText().equals(ScanFunction.NAME)) {
            int id = operator.at("/parameters/0/value").asInt();
            Filters filters = new Filters(operator, schemas.apply(id));
            byScan.merge(id, new Demand(filters.allOf(conditions), isLimited), Demand::or);
        }
        for (JsonNode child : operator.path("children")) {
            visit(
                    child,
                    type.equals("LOGICAL_FILTER") ? operator.path("expressions") : List.of(),
                    type.equals("LOGICAL_LIMIT") || (isLimited && ROW_BY_ROW.contains(type)));
        }
    }
}
