package io.tallyhouse.query.engine.scan;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.IntPredicate;

/** Finds the {@link DataLimit}s in DuckDB's optimized plan. It follows a column only where that is passed on unchanged. */
final class PlannedLimits {
    private static final String PROJECTION = "LOGICAL_PROJECTION";
    private static final long DAY_MICROS = 86_400_000_000L;

    /** Which operators a column may be followed through, besides projections. */
    private enum Path {
        /** Every row of the table comes up. */
        ALL_ROWS,
        /** Each row that comes up depends on no other, and goes nowhere else. */
        SOME_ROWS,
        /** It may come through a WITH query, which others may read too. */
        SHARED_ROWS
    }

    private record Origin(JsonNode scan, DataLimit.Column column) {}

    private record Greatest(DataLimit.Column column, long slackMicros) {}

    private final IntPredicate isEdited;
    private final IdentityHashMap<JsonNode, List<DataLimit>> byScan = new IdentityHashMap<>();
    private final Map<Long, JsonNode> withQueries = new HashMap<>();

    /** @param isEdited tells the scans whose joins are worth a look at the statistics of the other side */
    PlannedLimits(JsonNode tree, IntPredicate isEdited) {
        this.isEdited = isEdited;
        tree.path("plans").forEach(this::visit);
    }

    /** All of them hold for this one reading of a table. */
    List<DataLimit> on(JsonNode scan) {
        return byScan.getOrDefault(scan, List.of());
    }

    private void visit(JsonNode operator) {
        JsonNode input = operator.at("/children/0");
        switch (type(operator)) {
            case "LOGICAL_MATERIALIZED_CTE" ->
                withQueries.put(operator.path("table_index").asLong(-1), input);
            case "LOGICAL_TOP_N" -> visitTop(operator, input);
            case "LOGICAL_COMPARISON_JOIN" ->
                operator.path("conditions").forEach(each -> visitCondition(operator, each));
            default ->
                extremeOf(operator)
                        .ifPresent(function -> limit(
                                origin(input, operator.at("/expressions/0/children/0"), Path.ALL_ROWS),
                                column -> new DataLimit.Extreme(column, function.equals("max"), 1)));
        }
        operator.path("children").forEach(this::visit);
    }

    private void visitTop(JsonNode top, JsonNode input) {
        JsonNode order = top.at("/orders/0");
        if (order.path("null_order").asText().equals("NULLS LAST")
                && type(order).matches("(DE|A)SCENDING")
                && top.path("limit").isInt()
                && (!top.has("offset") || top.path("offset").isInt())) {
            long rows = top.path("limit").asLong() + top.path("offset").asLong();
            limit(
                    origin(input, order.path("expression"), Path.ALL_ROWS),
                    column -> new DataLimit.Extreme(column, type(order).equals("DESCENDING"), rows));
        }
    }

    /** A side is limited only if its rows that match nothing have no effect. */
    private void visitCondition(JsonNode join, JsonNode condition) {
        String kind = join.path("join_type").asText();
        String comparison = condition.path("comparison").asText();
        for (int side = 0; side < 2; side++) {
            if (!kind.matches(side == 0 ? "INNER|SEMI|RIGHT" : "INNER|SEMI|LEFT|ANTI")) {
                continue;
            }
            Optional<Origin> own = origin(
                    join.path("children").path(side), condition.path(side == 0 ? "left" : "right"), Path.SOME_ROWS);
            JsonNode otherRows = join.path("children").path(1 - side);
            JsonNode otherValue = condition.path(side == 0 ? "right" : "left");
            if (comparison.matches(
                    "COMPARE_(EQUAL|%s(OREQUALTO)?)".formatted(side == 0 ? "GREATERTHAN" : "LESSTHAN"))) {
                greatest(otherRows, otherValue)
                        .ifPresent(other -> limit(
                                own,
                                column -> new DataLimit.FromGreatestOf(column, other.column(), other.slackMicros())));
            }
            if (comparison.matches("COMPARE_(EQUAL|NOT_DISTINCT_FROM)")) {
                origin(otherRows, otherValue, Path.SHARED_ROWS)
                        .ifPresent(other -> limit(
                                own.filter(found -> isEdited.test(found.column().scanId())),
                                column -> new DataLimit.Among(
                                        column, other.column(), !comparison.equals("COMPARE_EQUAL"))));
            }
        }
    }

    private void limit(Optional<Origin> origin, Function<DataLimit.Column, DataLimit> limit) {
        origin.ifPresent(found ->
                byScan.computeIfAbsent(found.scan(), _ -> new ArrayList<>()).add(limit.apply(found.column())));
    }

    /** The column whose greatest value the expression is, if there is such a value. */
    private Optional<Greatest> greatest(JsonNode input, JsonNode expression) {
        if (type(expression).equals("OPERATOR_COALESCE")) {
            return greatest(input, expression.at("/children/0"));
        }
        if (type(expression).equals("BOUND_FUNCTION")
                && FilterPushdown.functionName(expression).equals("-")) {
            return longestMicros(expression.at("/children/1"))
                    .flatMap(micros -> greatest(input, expression.at("/children/0"))
                            .map(inner -> new Greatest(inner.column(), inner.slackMicros() + micros)));
        }
        int position = FilterPushdown.position(expression);
        JsonNode below = input.at("/children/0");
        if (position >= 0 && type(input).equals(PROJECTION)) {
            return greatest(below, input.path("expressions").path(position));
        }
        return extremeOf(input)
                .filter(function -> position == 0 && function.equals("max"))
                .flatMap(_ -> origin(below, input.at("/expressions/0/children/0"), Path.ALL_ROWS))
                .map(found -> new Greatest(found.column(), 0));
    }

    /** Of a constant interval that is not negative. A step by the calendar can gain up to a day from a change of clocks. */
    private static Optional<Long> longestMicros(JsonNode constant) {
        JsonNode span = constant.at("/value/value");
        long days = 31 * span.path("months").asLong() + span.path("days").asLong();
        long micros = span.path("micros").asLong();
        boolean isKnown = type(constant).equals("VALUE_CONSTANT")
                && constant.at("/value/type/id").asText().equals("INTERVAL")
                && span.isObject()
                && span.valueStream().allMatch(part -> part.asLong(-1) >= 0)
                && Math.max(days, micros / DAY_MICROS) < 10_000;
        return isKnown ? Optional.of(micros + (days == 0 ? 0 : days + 1) * DAY_MICROS) : Optional.empty();
    }

    /** {@code max} or {@code min}, if the operator gives only that of all its rows. */
    private static Optional<String> extremeOf(JsonNode operator) {
        JsonNode call = operator.at("/expressions/0");
        boolean isBare = type(operator).equals("LOGICAL_AGGREGATE_AND_GROUP_BY")
                && operator.path("groups").isEmpty()
                && operator.path("expressions").size() == 1
                && call.path("children").size() == 1
                && !call.has("filter");
        return Optional.of(FilterPushdown.functionName(call)).filter(name -> isBare && name.matches("max|min"));
    }

    private Optional<Origin> origin(JsonNode operator, JsonNode expression, Path path) {
        return origin(operator, FilterPushdown.position(expression), path);
    }

    private Optional<Origin> origin(JsonNode operator, int position, Path path) {
        if (position < 0) {
            return Optional.empty();
        }
        if (StandIn.is(operator)) {
            return Optional.of(new Origin(
                    operator, new DataLimit.Column(StandIn.scanId(operator), Demands.scanned(operator, position))));
        }
        if (type(operator).equals(PROJECTION) || (type(operator).equals("LOGICAL_FILTER") && path != Path.ALL_ROWS)) {
            return origin(operator.at("/children/0"), Demands.passedOn(operator, position), path);
        }
        JsonNode shared = withQueries.get(operator.path("cte_index").asLong(-2));
        return shared != null && type(operator).equals("LOGICAL_CTE_REF") && path == Path.SHARED_ROWS
                ? origin(shared, position, path)
                : Optional.empty();
    }

    private static String type(JsonNode node) {
        return node.path("type").asText();
    }
}
