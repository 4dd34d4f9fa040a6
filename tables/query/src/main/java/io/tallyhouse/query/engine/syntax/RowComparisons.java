package io.tallyhouse.query.engine.syntax;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Streams;
import io.tallyhouse.model.Failure;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** DuckDB compares rows such as {@code (a, b)} as values in which NULL is the greatest. SQL compares them field by field. */
final class RowComparisons {
    static final Map<String, String> OPERATORS = Map.of(
            "COMPARE_EQUAL", "=",
            "COMPARE_NOTEQUAL", "<>",
            "COMPARE_LESSTHAN", "<",
            "COMPARE_LESSTHANOREQUALTO", "<=",
            "COMPARE_GREATERTHAN", ">",
            "COMPARE_GREATERTHANOREQUALTO", ">=");

    private static final int SHORT_LIST = 8;

    private final Respelling text;

    RowComparisons(Respelling text) {
        this.text = text;
    }

    void respell(JsonNode test) {
        String type = SyntaxTree.type(test);
        List<JsonNode> rows = switch (type) {
            case "COMPARE_IN", "OPERATOR_IS_NULL", "OPERATOR_IS_NOT_NULL" ->
                ImmutableList.copyOf(test.path("children"));
            case "COMPARE_BETWEEN" -> List.of(test.path("input"), test.path("lower"), test.path("upper"));
            default -> OPERATORS.containsKey(type) ? List.of(test.path("left"), test.path("right")) : List.of();
        };
        if (rows.isEmpty() || !rows.stream().allMatch(row -> isRowLike(rows.getFirst(), row))) {
            return;
        }
        JsonNode first = rows.getFirst();
        if ((rows.size() > 2 || type.contains("THAN")) && SyntaxTree.draws(test)) {
            throw Failure.UNSUPPORTED.because(
                    "rows that draw random numbers cannot be compared in this way; draw them in a subquery");
        }
        Sql.requireShort((long) text.operand(first).length() * rows.size());
        text.replaceTest(
                test,
                switch (type) {
                    case "OPERATOR_IS_NULL" -> joined("AND", fields(first).map(field -> field + " IS NULL"));
                    case "OPERATOR_IS_NOT_NULL" -> joined("AND", fields(first).map(field -> field + " IS NOT NULL"));
                    case "COMPARE_BETWEEN" ->
                        joined("AND", Stream.of(compare(first, ">=", rows.get(1)), compare(first, "<=", rows.get(2))));
                    case "COMPARE_IN" -> in(test, rows);
                    default -> compare(first, OPERATORS.getOrDefault(type, ""), rows.get(1));
                });
    }

    /** DuckDB looks a row up in a long list far faster than it tries each, and is right if no field is NULL. */
    private String in(JsonNode test, List<JsonNode> rows) {
        String byField = joined("OR", rows.stream().skip(1).map(row -> compare(rows.getFirst(), "=", row)));
        if (rows.size() <= SHORT_LIST) {
            return byField;
        }
        Stream<String> nulls = rows.stream()
                .flatMap(row -> SyntaxTree.arguments(row).stream())
                .filter(SyntaxTree::mayBeNull)
                .map(field -> text.operand(field) + " IS NULL");
        return "(CASE WHEN %s THEN %s ELSE %s END)"
                .formatted(joined("OR", Stream.concat(Stream.of("false"), nulls)), byField, text.test(test));
    }

    private String compare(JsonNode left, String operator, JsonNode right) {
        List<String> tests = pairs(left, operator, right);
        if (operator.equals("=") || operator.equals("<>")) {
            return joined(operator.equals("=") ? "AND" : "OR", tests.stream());
        }
        List<String> decides = pairs(left, operator.substring(0, 1), right);
        List<String> ties = pairs(left, "=", right);
        String rest = "(" + tests.getLast() + ")";
        for (int field = tests.size() - 2; field >= 0; field--) {
            rest = "(%s OR %s AND %s)".formatted(decides.get(field), ties.get(field), rest);
        }
        return rest;
    }

    private List<String> pairs(JsonNode left, String operator, JsonNode right) {
        return Streams.zip(fields(left), fields(right), (one, other) -> one + " " + operator + " " + other)
                .toList();
    }

    private Stream<String> fields(JsonNode row) {
        return SyntaxTree.arguments(row).stream().map(text::operand);
    }

    private static String joined(String word, Stream<String> tests) {
        return tests.collect(Collectors.joining(" " + word + " ", "(", ")"));
    }

    static boolean isRowLike(JsonNode first, JsonNode row) {
        List<JsonNode> fields = SyntaxTree.arguments(row);
        return SyntaxTree.function(row).equals("row")
                && !fields.isEmpty()
                && fields.size() == first.path("arguments").size()
                && fields.stream().noneMatch(field -> SyntaxTree.type(field).matches("STAR|OPERATOR_UNPACK"));
    }
}
