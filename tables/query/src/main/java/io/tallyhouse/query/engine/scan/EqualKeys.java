package io.tallyhouse.query.engine.scan;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Streams;
import com.google.common.graph.Traverser;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Keys can be equal and yet differ, as 0.0 and -0.0 do, or a month and 30 days. DuckDB pushes a filter that tells them apart
 * below the operator that should first have matched them. The cure is costly, so each key is followed up the plan.
 */
final class EqualKeys {
    private static final Set<String> TYPES = Set.of("FLOAT", "DOUBLE", "INTERVAL");

    /** These give equal results for equal operands. */
    private static final Set<String> BLIND =
            Set.of("+", "-", "*", "abs", "round", "floor", "ceil", "least", "greatest", "isnan", "isinf", "isfinite");

    /** What a value depends on. An expression has the last of these that any of its operands has. */
    private enum Source {
        /** Only constants, and keys as far as they are equal. */
        EQUAL,
        /** A key that stands for others, which may differ from it. */
        KEY,
        /** That difference. */
        DIFFERENCE,
        /** A column that is no key, so that a filter on it passes no matching operator. */
        OTHER
    }

    private final Map<Integer, List<Source>> withQueries = new HashMap<>();
    private boolean isFiltered;

    private EqualKeys() {}

    /** A cheap suspicion. Only the plan as bound shows where a filter was written. */
    static boolean mayBeFiltered(JsonNode optimized) {
        return operators(optimized).anyMatch(EqualKeys::matches)
                && operators(optimized)
                        .flatMap(EqualKeys::tests)
                        .flatMap(EqualKeys::parts)
                        .anyMatch(call -> isTelling(call) && parts(call).anyMatch(EqualKeys::isSuchAColumn));
    }

    static boolean areFiltered(JsonNode asBound) {
        EqualKeys keys = new EqualKeys();
        asBound.path("plans").forEach(keys::follow);
        return keys.isFiltered;
    }

    /** Notes the filters in and below an operator, and gives the source of each of its columns. */
    private List<Source> follow(JsonNode operator) {
        String type = operator.path("type").asText();
        JsonNode children = operator.path("children");
        if (type.equals("LOGICAL_MATERIALIZED_CTE")) {
            List<Source> defined = follow(children.path(0));
            // DuckDB's own list of a subquery's outer values is no grouping that the statement asked for.
            if (!operator.path("ctename").asText().startsWith("__duckdb_delim_dedup")) {
                withQueries.put(operator.path("table_index").asInt(), defined);
            }
            return follow(children.path(1));
        }
        List<List<Source>> inputs = children.valueStream().map(this::follow).toList();
        List<Source> all = inputs.stream().flatMap(List::stream).toList();
        isFiltered |= tests(operator).anyMatch(test -> tellsApart(test, all))
                || operator.path("conditions")
                        .valueStream()
                        .anyMatch(condition -> tellsApart(condition.path("right"), inputs.getLast()));
        return columns(operator, inputs, all);
    }

    private List<Source> columns(JsonNode operator, List<List<Source>> inputs, List<Source> all) {
        JsonNode expressions = operator.path("expressions");
        return switch (operator.path("type").asText()) {
            case "LOGICAL_PROJECTION" ->
                expressions.valueStream().map(each -> source(each, all)).toList();
            case "LOGICAL_AGGREGATE_AND_GROUP_BY" ->
                withOthers(
                        operator.path("groups").valueStream().map(group -> matched(source(group, all))),
                        expressions.size() + operator.path("grouping_functions").size());
            case "LOGICAL_WINDOW" -> withOthers(partitioned(expressions, all), expressions.size());
            case "LOGICAL_UNNEST" -> withOthers(all.stream(), expressions.size());
            case "LOGICAL_EXCEPT", "LOGICAL_INTERSECT" ->
                united(inputs).map(EqualKeys::matched).toList();
            case "LOGICAL_UNION", "LOGICAL_RECURSIVE_CTE" -> united(inputs).toList();
            case "LOGICAL_CTE_REF" ->
                withQueries.getOrDefault(operator.path("cte_index").asInt(), scanned(operator));
            case String type when type.matches(".*_(GET|SCAN|RESULT)") -> scanned(operator);
            default ->
                switch (operator.path("join_type").asText()) {
                    case "SEMI", "ANTI" -> inputs.getFirst();
                    case "MARK" -> withOthers(inputs.getFirst().stream(), 1);
                    default -> all;
                };
        };
    }

    private static List<Source> scanned(JsonNode scan) {
        return Collections.nCopies(width(scan), Source.OTHER);
    }

    static int width(JsonNode scan) {
        return Math.max(
                1,
                Stream.of("column_indexes", "projected_input", "chunk_types", "expr_types", "bindings")
                        .mapToInt(field -> scan.path(field).size())
                        .sum());
    }

    private static List<Source> withOthers(Stream<Source> first, int others) {
        return Stream.concat(first, Collections.nCopies(others, Source.OTHER).stream())
                .toList();
    }

    private static Stream<Source> partitioned(JsonNode calls, List<Source> input) {
        Set<Integer> keys = calls.valueStream()
                .flatMap(call -> parts(call.path("partitions")))
                .map(FilterPushdown::position)
                .collect(Collectors.toSet());
        return IntStream.range(0, input.size())
                .mapToObj(position -> keys.contains(position) ? matched(input.get(position)) : Source.OTHER);
    }

    /** A filter goes into each branch by itself. */
    private static Stream<Source> united(List<List<Source>> branches) {
        return IntStream.range(0, branches.getFirst().size())
                .mapToObj(position -> branches.stream()
                        .map(branch -> at(branch, position))
                        .filter(source -> source != Source.OTHER)
                        .max(Comparator.naturalOrder())
                        .orElse(Source.OTHER));
    }

    private static Source matched(Source source) {
        return source == Source.DIFFERENCE ? source : Source.KEY;
    }

    private static Source at(List<Source> columns, int position) {
        return position < columns.size() ? columns.get(position) : Source.OTHER;
    }

    /** DuckDB can push a part of an AND or OR by itself. */
    private static boolean tellsApart(JsonNode test, List<Source> input) {
        return test.path("type").asText().startsWith("CONJUNCTION")
                ? test.path("children").valueStream().anyMatch(part -> tellsApart(part, input))
                : source(test, input) == Source.DIFFERENCE;
    }

    private static Source source(JsonNode node, List<Source> input) {
        if (!node.isContainerNode()) {
            return Source.EQUAL;
        }
        int position = FilterPushdown.position(node);
        Source source = position < 0 ? Source.EQUAL : at(input, position);
        // What a lambda captures is among the operands of its call.
        if (position < 0 && !node.has("lambda_expr")) {
            for (JsonNode part : node) {
                source = Collections.max(List.of(source, source(part, input)));
            }
        }
        if (source != Source.KEY || !node.has("return_type")) {
            return source;
        }
        if (isTelling(node) && !dividesByAConstant(node)) {
            return Source.DIFFERENCE;
        }
        return isOfSuchAType(node) ? Source.KEY : Source.EQUAL;
    }

    private static boolean dividesByAConstant(JsonNode call) {
        return call.at("/qname/path/2").asText().equals("/")
                && call.at("/return_type/id").asText().matches("FLOAT|DOUBLE")
                && parts(call.at("/children/1")).allMatch(part -> FilterPushdown.position(part) < 0);
    }

    private static boolean matches(JsonNode operator) {
        return switch (operator.path("type").asText()) {
            case "LOGICAL_EXCEPT", "LOGICAL_INTERSECT" -> true;
            case "LOGICAL_AGGREGATE_AND_GROUP_BY" -> hasSuchAType(operator.path("groups"));
            case "LOGICAL_WINDOW" ->
                operator.path("expressions").valueStream().anyMatch(call -> hasSuchAType(call.path("partitions")));
            default -> false;
        };
    }

    /** A join's conditions count without their right sides, whose positions are those of its right input. */
    private static Stream<JsonNode> tests(JsonNode operator) {
        return operator.path("type").asText().matches("LOGICAL_FILTER|.*_JOIN")
                ? Streams.concat(
                        operator.path("expressions").valueStream(),
                        operator.path("conditions").valueStream().map(condition -> condition.path("left")),
                        Stream.of(operator.path("condition")))
                : Stream.empty();
    }

    private static boolean isTelling(JsonNode call) {
        String type = call.path("type").asText();
        return type.equals("OPERATOR_CAST")
                ? call.path("return_type").findValuesAsText("id").contains("VARCHAR")
                : type.equals("BOUND_FUNCTION")
                        && (!BLIND.contains(call.at("/qname/path/2").asText())
                                || call.at("/return_type/id").asText().startsWith("TIMESTAMP"));
    }

    private static boolean isSuchAColumn(JsonNode part) {
        return FilterPushdown.position(part) >= 0 && isOfSuchAType(part);
    }

    private static boolean hasSuchAType(JsonNode expressions) {
        return expressions.valueStream().anyMatch(EqualKeys::isOfSuchAType);
    }

    private static boolean isOfSuchAType(JsonNode expression) {
        return Stream.of("/return_type", "/value/type")
                .flatMap(place -> expression.at(place).findValuesAsText("id").stream())
                .anyMatch(TYPES::contains);
    }

    private static Stream<JsonNode> operators(JsonNode top) {
        return Streams.stream(
                Traverser.<JsonNode>forTree(parent -> parent.path(parent.has("plans") ? "plans" : "children"))
                        .depthFirstPreOrder(top));
    }

    private static Stream<JsonNode> parts(JsonNode expression) {
        return Streams.stream(Traverser.<JsonNode>forTree(parent -> parent).depthFirstPreOrder(expression));
    }
}
