package io.tallyhouse.query.engine.scan;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Finds the columns that come from a bare NULL. DuckDB casts one to an integer as it leaves a query that has a WITH. */
public final class NullColumns {
    private static final Pattern CAST = Pattern.compile("(?i)::|(try_)?cast\\b");

    private final Map<Integer, List<Boolean>> withQueries = new HashMap<>();

    private final byte[] query;

    private NullColumns(String query) {
        this.query = query.getBytes(UTF_8);
    }

    /** For each column of a plan as it is bound. */
    public static List<Boolean> in(String query, JsonNode plan) {
        return new NullColumns(query).follow(plan.at("/plans/0"));
    }

    private List<Boolean> follow(JsonNode operator) {
        String type = operator.path("type").asText();
        JsonNode children = operator.path("children");
        if (type.equals("LOGICAL_MATERIALIZED_CTE")) {
            withQueries.put(operator.path("table_index").asInt(), follow(children.path(0)));
            return follow(children.path(1));
        }
        List<List<Boolean>> inputs = children.valueStream().map(this::follow).toList();
        List<Boolean> all = inputs.stream().flatMap(List::stream).toList();
        JsonNode expressions = operator.path("expressions");
        return switch (type) {
            case "LOGICAL_PROJECTION" -> of(expressions.valueStream(), all);
            case "LOGICAL_AGGREGATE_AND_GROUP_BY" ->
                of(Stream.concat(operator.path("groups").valueStream(), expressions.valueStream()), all);
            case "LOGICAL_WINDOW", "LOGICAL_UNNEST" -> withTyped(all, expressions.size());
            case "LOGICAL_UNION", "LOGICAL_EXCEPT", "LOGICAL_INTERSECT", "LOGICAL_RECURSIVE_CTE" ->
                IntStream.range(0, inputs.getFirst().size())
                        .mapToObj(position -> inputs.stream().allMatch(input -> at(input, position)))
                        .toList();
            case "LOGICAL_CTE_REF" ->
                withQueries.getOrDefault(operator.path("cte_index").asInt(), scanned(operator));
            case String _ when type.matches(".*_(GET|SCAN|RESULT)") -> scanned(operator);
            default ->
                switch (operator.path("join_type").asText()) {
                    case "SEMI", "ANTI" -> inputs.getFirst();
                    case "MARK" -> withTyped(inputs.getFirst(), 1);
                    default -> all;
                };
        };
    }

    private static List<Boolean> scanned(JsonNode scan) {
        return withTyped(List.of(), EqualKeys.width(scan));
    }

    private static List<Boolean> withTyped(List<Boolean> first, int more) {
        return Stream.concat(first.stream(), Collections.nCopies(more, false).stream())
                .toList();
    }

    private List<Boolean> of(Stream<JsonNode> expressions, List<Boolean> input) {
        return expressions.map(each -> isUntyped(each, input)).toList();
    }

    /** An implicit cast has the place of its operand, which the plan does not give for a column. */
    private boolean isImplicit(JsonNode cast) {
        JsonNode place = cast.path("query_location");
        if (!place.isInt() || FilterPushdown.position(cast.at("/children/0")) < 0) {
            return !place.isInt() || place.equals(cast.at("/children/0/query_location"));
        }
        int start = Math.min(place.asInt(), query.length);
        return !CAST.matcher(new String(query, start, Math.min(16, query.length - start), UTF_8))
                .lookingAt();
    }

    private boolean isUntyped(JsonNode value, List<Boolean> input) {
        boolean isPassedOn = value.path("type").asText().equals("OPERATOR_CAST") && isImplicit(value);
        return isPassedOn
                ? isUntyped(value.at("/children/0"), input)
                : at(input, FilterPushdown.position(value))
                        || Stream.of("/return_type", "/value/type")
                                .anyMatch(type ->
                                        value.at(type).findValuesAsText("id").contains("NULL"));
    }

    private static boolean at(List<Boolean> columns, int position) {
        return position >= 0 && position < columns.size() && columns.get(position);
    }
}
