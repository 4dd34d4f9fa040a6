package io.tallyhouse.query.engine.scan;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import org.apache.iceberg.Schema;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.Expressions;

/**
 * Reads from DuckDB's optimized plan which rows of each table a query needs. DuckDB has by then expanded views, folded
 * constants and pushed filters as far down as is right, so a filter counts only if nothing but projections
 * and other filters lie between it and the scan.
 */
final class Demands {
    /** @param stopsEarly whether only a LIMIT's worth of its rows is read */
    record Demand(Expression filter, boolean stopsEarly) {
        Demand or(Demand other) {
            return new Demand(Expressions.or(filter, other.filter), stopsEarly && other.stopsEarly);
        }
    }

    /** @param positions where each column that they name is among an operator's output; negative if it is computed */
    private record Conditions(JsonNode expressions, IntUnaryOperator positions) {
        Conditions through(IntUnaryOperator step) {
            return new Conditions(
                    expressions, positions.andThen(position -> position < 0 ? -1 : step.applyAsInt(position)));
        }
    }

    private static final String FILTER = "LOGICAL_FILTER";
    private static final Set<String> ROW_BY_ROW = Set.of("LOGICAL_PROJECTION", FILTER);

    private final IntFunction<Schema> schemas;
    private final boolean isInUtc;
    private final Map<Integer, Demand> byScan = new HashMap<>();

    private Demands(IntFunction<Schema> schemas, boolean isInUtc) {
        this.isInUtc = isInUtc;
        this.schemas = schemas;
    }

    /** A scan that the plan does not have is left out. */
    static Map<Integer, Demand> of(JsonNode tree, IntFunction<Schema> schemas, boolean isInUtc) {
        Demands demands = new Demands(schemas, isInUtc);
        tree.path("plans").forEach(plan -> demands.visit(plan, List.of(), false));
        return demands.byScan;
    }

    private void visit(JsonNode operator, List<Conditions> above, boolean isLimited) {
        String type = operator.path("type").asText();
        if (StandIn.is(operator)) {
            int id = StandIn.scanId(operator);
            Expression filter = above.stream()
                    .map(each -> each.through(position -> scanned(operator, position)))
                    .map(each ->
                            new FilterPushdown(each.positions(), schemas.apply(id), isInUtc).allOf(each.expressions()))
                    .reduce(Expressions.alwaysTrue(), Expressions::and);
            byScan.merge(id, new Demand(filter, isLimited), Demand::or);
        }
        List<Conditions> passed = new ArrayList<>();
        if (ROW_BY_ROW.contains(type)) {
            above.forEach(each -> passed.add(each.through(position -> passedOn(operator, position))));
        }
        if (type.equals(FILTER)) {
            passed.add(new Conditions(operator.path("expressions"), IntUnaryOperator.identity()));
        }
        for (JsonNode child : operator.path("children")) {
            visit(child, passed, type.equals("LOGICAL_LIMIT") || (isLimited && ROW_BY_ROW.contains(type)));
        }
    }

    private static int passedOn(JsonNode operator, int position) {
        if (operator.path("type").asText().equals(FILTER)) {
            return operator.path("projection_map").isEmpty()
                    ? position
                    : operator.get("projection_map").path(position).asInt(-1);
        }
        return FilterPushdown.position(operator.path("expressions").path(position));
    }

    private static int scanned(JsonNode scan, int position) {
        JsonNode column = scan.path("column_indexes").path(position).path("index");
        return column.canConvertToInt() && scan.path("projection_ids").isEmpty() ? column.asInt() : -1;
    }
}
