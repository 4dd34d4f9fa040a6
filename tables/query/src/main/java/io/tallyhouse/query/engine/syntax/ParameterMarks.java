package io.tallyhouse.query.engine.syntax;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multimaps;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Streams;
import com.google.common.graph.Traverser;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/**
 * Strings that stand in the places of a query's parameters, so that its plan shows which type DuckDB gives each. See
 * journal/design/types-of-parameters.md.
 */
public final class ParameterMarks {
    /** Unicode leaves this character to private use. */
    private static final String PREFIX = "\uE000";

    private static final Pattern MARK = Pattern.compile(PREFIX + "\\d{1,5}");
    private static final Pattern PASSES_ON =
            Pattern.compile("list_value|row|struct_pack|least|greatest|nullif|if|min|max");
    /** These give integers here, but a program for PostgreSQL may compare them with a fraction. */
    private static final Pattern WHOLE_ONLY_HERE = Pattern.compile(
            "date_?part|year|quarter|month|week|day(of.*)?|isodow|hour|minute|(milli|micro)?second|round|trunc|floor|ceil(ing)?|sign");

    private static final Traverser<JsonNode> NODES = Traverser.forTree(parent -> parent);

    private ParameterMarks() {}

    public static String of(int place) {
        return PREFIX + place;
    }

    /** The query in which a mark that stands for a list stands for one of its elements. */
    public static String withElementsForLists(String query) {
        SqlTokens all = SqlTokens.of(query);
        List<Token> tokens = all.rest();
        Respelling text = new Respelling(all);
        for (int at = 1; at + 3 < tokens.size(); at++) {
            // A parameter's value has parentheses of its own.
            if ((tokens.get(at).is("ANY") || tokens.get(at).is("ALL"))
                    && tokens.get(at + 1).is("(")
                    && tokens.get(at + 2).is("(")
                    && MARK.matcher(tokens.get(at + 3).text()).matches()) {
                text.replace(new Respelling.Span(at, at + 1), "");
            }
        }
        return text.text();
    }

    /**
     * The query with NULL for the marks that may keep it from binding: a function's argument, such as the unit of {@code date_trunc},
     * and the whole of a compared value such as {@code $1 + INTERVAL 1 DAY}. Elsewhere NULL could make a subquery's column an integer.
     *
     * @param withoutArithmetic whether any other sum or product of a mark becomes a text, which passes no type on
     */
    public static String withoutComputedOperands(String query, JsonNode tree, boolean withoutArithmetic) {
        Respelling text = new Respelling(SqlTokens.of(query));
        for (JsonNode node : NODES.depthFirstPostOrder(tree)) {
            if (SyntaxTree.type(node).matches("COMPARE_.*|OPERATOR_IS_NULL")) {
                Streams.stream(Iterables.concat(node, node.path("children")))
                        .filter(operand -> operand.has("is_operator")
                                && SyntaxTree.strings(operand).anyMatch(MARK.asMatchPredicate()))
                        .forEach(operand -> text.replace(operand, "NULL"));
            } else if (withoutArithmetic
                    && SyntaxTree.function(node).matches("[-+*/%]+")
                    && SyntaxTree.strings(node).anyMatch(MARK.asMatchPredicate())) {
                text.replace(node, "NULL::VARCHAR");
            } else if (!node.has("is_operator")
                    && !PASSES_ON.matcher(SyntaxTree.function(node)).matches()) {
                SyntaxTree.arguments(node).stream()
                        .filter(value ->
                                MARK.matcher(value.at("/literal/text").asText()).matches())
                        .forEach(value -> text.replace(value, "NULL"));
            }
        }
        return text.text();
    }

    /**
     * The places of the marks that are compared as they are, or that count rows, by their types. Anywhere else the cast says too
     * little: beside an integer, a factor would be an integer too.
     */
    public static SetMultimap<String, Integer> typesIn(JsonNode plan) {
        boolean mayHaveFractions = hasFractionsInPostgres(plan);
        Map<Integer, String> found = new HashMap<>();
        for (JsonNode node : NODES.depthFirstPreOrder(plan)) {
            String test = node.path("type").asText(node.path("comparison").asText());
            boolean isCompared = test.startsWith("COMPARE_");
            for (JsonNode operand : isCompared ? Iterables.concat(node, node.path("children")) : rowCounts(node)) {
                JsonNode value = SyntaxTree.type(operand).equals("OPERATOR_CAST") ? operand.at("/children/0") : operand;
                String mark = value.at("/value/value").asText();
                if (MARK.matcher(mark).matches()) {
                    // Such a function's result can also come as a subquery's column.
                    boolean takesFractions = isCompared
                            && mayHaveFractions
                            && ValueType.of(operand).kind() == ValueType.Kind.EXACT
                            && (test.matches(".*(THAN|BETWEEN).*") || hasFractionsInPostgres(node));
                    // With COLUMNS, one place meets several types.
                    found.merge(
                            Integer.valueOf(mark.substring(PREFIX.length())),
                            takesFractions ? "DECIMAL(18, 3)" : scalarName(ValueType.of(operand)),
                            (one, other) -> one.equals(other) ? one : "VARCHAR");
                }
            }
        }
        return Multimaps.invertFrom(Multimaps.forMap(found), HashMultimap.create());
    }

    private static List<JsonNode> rowCounts(JsonNode node) {
        return node.has("limit_val")
                ? List.of(node.at("/limit_val/expression"), node.at("/offset_val/expression"))
                : List.of();
    }

    private static boolean hasFractionsInPostgres(JsonNode planned) {
        return Iterables.any(
                NODES.depthFirstPreOrder(planned),
                call -> WHOLE_ONLY_HERE
                        .matcher(call.at("/qname/path/2").asText())
                        .matches());
    }

    private static String scalarName(ValueType type) {
        return switch (type.kind()) {
            case EXACT, FLOATING, BOOLEAN, TIME -> type.name();
            default -> type.id().matches("TIME|INTERVAL|BLOB") ? type.id() : "VARCHAR";
        };
    }
}
