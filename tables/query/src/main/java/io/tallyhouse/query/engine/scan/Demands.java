package io.tallyhouse.query.engine.scan;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import com.google.common.graph.Traverser;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.Schema;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.Expressions;

/**
 * Reads from DuckDB's optimized plan which rows and columns of each table a query needs. DuckDB has by then expanded views, folded
 * constants and pushed filters as far down as is right, so a filter counts only if nothing but projections
 * and other filters lie between it and the scan.
 */
final class Demands {
    /** One place in the plan that reads a table. It needs only rows that pass its filter and all its limits. */
    record Reading(Expression filter, List<DataLimit> limits) {}

    /**
     * @param dropped passes at least the rows that do not come out of the whole query
     * @param stopsEarly whether only a LIMIT's worth of its rows is read
     * @param columns the positions of those that the answer depends on, or else {@link #ALL} among them
     */
    record Demand(List<Reading> readings, Expression dropped, boolean stopsEarly, Set<Integer> columns) {
        static final Demand EVERYTHING = of(Expressions.alwaysTrue(), ALL);

        static Demand of(Expression filter, int column) {
            return new Demand(List.of(new Reading(filter, List.of())), Expressions.alwaysTrue(), false, Set.of(column));
        }

        /** Passes at least the rows that any of the readings needs. */
        Expression filter() {
            return readings.stream().map(Reading::filter).reduce(Expressions.alwaysFalse(), Expressions::or);
        }

        Demand only(Expression needed) {
            return new Demand(List.of(new Reading(needed, List.of())), dropped, stopsEarly, columns);
        }

        Demand or(Demand other) {
            return new Demand(
                    Stream.concat(readings.stream(), other.readings.stream()).toList(),
                    Expressions.alwaysTrue(),
                    stopsEarly && other.stopsEarly,
                    Set.copyOf(Sets.union(columns, other.columns)));
        }

        boolean uses(int position) {
            return columns.contains(position) || columns.contains(ALL);
        }
    }

    /** @param positions where each column that they name is among an operator's output; negative if it is computed */
    private record Conditions(JsonNode expressions, IntUnaryOperator positions) {
        Conditions through(IntUnaryOperator step) {
            return new Conditions(
                    expressions, positions.andThen(position -> position < 0 ? -1 : step.applyAsInt(position)));
        }
    }

    /** A position that cannot be followed may be any column's. */
    private static final int ALL = -1;

    private static final String FILTER = "LOGICAL_FILTER";
    private static final Set<String> ROW_BY_ROW = Set.of("LOGICAL_PROJECTION", FILTER);

    private final IntFunction<Schema> schemas;
    private final boolean isInUtc;
    private final PlannedLimits limits;
    private final Map<Integer, Demand> byScan = new HashMap<>();
    /** Whether all the operators so far were. */
    private boolean isRowByRow = true;

    private Demands(IntFunction<Schema> schemas, boolean isInUtc, PlannedLimits limits) {
        this.limits = limits;
        this.isInUtc = isInUtc;
        this.schemas = schemas;
    }

    /** A scan that the plan does not have is left out. */
    static Map<Integer, Demand> of(JsonNode tree, IntFunction<Schema> schemas, boolean isInUtc, IntPredicate isEdited) {
        Demands demands = new Demands(schemas, isInUtc, new PlannedLimits(tree, isEdited));
        tree.path("plans").forEach(plan -> demands.visit(plan, List.of(), false, Set.of(ALL)));
        return demands.byScan;
    }

    /** @param used the positions in its output that its parent reads */
    private void visit(JsonNode operator, List<Conditions> above, boolean isLimited, Set<Integer> used) {
        String type = operator.path("type").asText();
        if (StandIn.is(operator)) {
            int id = StandIn.scanId(operator);
            Expression filter = above.stream()
                    .map(each -> each.through(position -> scanned(operator, position)))
                    .map(each ->
                            new FilterPushdown(each.positions(), schemas.apply(id), isInUtc).allOf(each.expressions()))
                    .reduce(Expressions.alwaysTrue(), Expressions::and);
            byScan.merge(
                    id,
                    new Demand(
                            List.of(new Reading(filter, limits.on(operator))),
                            dropped(operator, above),
                            isLimited,
                            used.stream()
                                    .map(position -> scanned(operator, position))
                                    .collect(Collectors.toSet())),
                    Demand::or);
        }
        isRowByRow &= ROW_BY_ROW.contains(type);
        List<Conditions> passed = new ArrayList<>();
        if (ROW_BY_ROW.contains(type)) {
            above.forEach(each -> passed.add(each.through(position -> passedOn(operator, position))));
        }
        if (type.equals(FILTER)) {
            passed.add(new Conditions(operator.path("expressions"), IntUnaryOperator.identity()));
        }
        for (JsonNode child : operator.path("children")) {
            visit(
                    child,
                    passed,
                    type.equals("LOGICAL_LIMIT") || (isLimited && ROW_BY_ROW.contains(type)),
                    inputsUsed(operator, used));
        }
    }

    /** With no condition it assumes the worst too, since nothing then shows what the plan's maker has left out. */
    private Expression dropped(JsonNode scan, List<Conditions> above) {
        if (!isRowByRow || above.isEmpty()) {
            return Expressions.alwaysTrue();
        }
        Schema schema = schemas.apply(StandIn.scanId(scan));
        return above.stream()
                .map(each -> each.through(position -> scanned(scan, position)))
                .map(each -> new RejectedRows(new FilterPushdown(each.positions(), schema, isInUtc))
                        .byAny(each.expressions()))
                .reduce(Expressions.alwaysFalse(), Expressions::or);
    }

    private static Set<Integer> inputsUsed(JsonNode operator, Set<Integer> outputsUsed) {
        Stream<Integer> positions = switch (operator.path("type").asText()) {
            case "LOGICAL_PROJECTION", "LOGICAL_AGGREGATE_AND_GROUP_BY" -> named(operator);
            case FILTER ->
                Stream.concat(named(operator), outputsUsed.stream().map(position -> passedOn(operator, position)));
            default -> Stream.of(ALL);
        };
        return positions.collect(Collectors.toSet());
    }

    /** The positions in its input that an operator's own expressions name. */
    private static Stream<Integer> named(JsonNode operator) {
        return operator.propertyStream()
                .filter(field -> !field.getKey().equals("children"))
                .flatMap(field -> Streams.stream(
                        Traverser.<JsonNode>forTree(parent -> parent).breadthFirst(List.of(field.getValue()))))
                .filter(node -> Set.of("BOUND_REF", "BOUND_COLUMN_REF")
                        .contains(node.path("type").asText()))
                .map(FilterPushdown::position);
    }

    static int passedOn(JsonNode operator, int position) {
        if (operator.path("type").asText().equals(FILTER)) {
            return operator.path("projection_map").isEmpty()
                    ? position
                    : operator.get("projection_map").path(position).asInt(-1);
        }
        return FilterPushdown.position(operator.path("expressions").path(position));
    }

    static int scanned(JsonNode scan, int position) {
        JsonNode column = scan.path("column_indexes").path(position).path("index");
        return column.canConvertToInt() && scan.path("projection_ids").isEmpty() ? column.asInt() : -1;
    }
}
