package io.tallyhouse.query.engine.syntax;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Sets;
import com.google.common.graph.Traverser;
import io.tallyhouse.model.Failure;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;

/** Fits PostgreSQL's {@code numeric}, which has any number of digits, into DuckDB's decimals, which have 38. */
public final class Numerics {
    /** What {@code pg_catalog.numeric} becomes, so that the syntax tree tells it from DuckDB's, which has three decimals. */
    static final String TYPE = "system.main.numeric";

    /** A value as text, unless it has too many decimals. As in PostgreSQL, a small or nearly round double is cut to 15 digits, which drops its noise. */
    public static final String MACRO = """
            CREATE MACRO tallyhouse_digits(value, most) AS list_transform(
                [CASE WHEN typeof(value) = 'JSON' THEN trim(nullif(value::VARCHAR, 'null'), '"')
                    WHEN typeof(value) <> 'DOUBLE' THEN value::VARCHAR
                    WHEN abs(value::DOUBLE) < 1e7 OR printf('%.15g', value::DOUBLE) = printf('%.12g', value::DOUBLE)
                        THEN printf('%.15g', value::DOUBLE) ELSE value::VARCHAR END],
                lambda digits: CASE WHEN TRY_CAST(digits AS DOUBLE) IS NOT NULL
                    AND length(rtrim(regexp_extract(digits, '[.]([0-9]*)', 1), '0'))
                    - coalesce(TRY_CAST(regexp_extract(digits, '[eE]([+-]?[0-9]+)', 1) AS INTEGER), 0) > most
                THEN tallyhouse_fail(digits, 'as a numeric, ' || digits || ' would keep only ' || most
                    || ' decimals; give the cast a precision and scale, as in NUMERIC(38, 18)') ELSE digits END)[1]""";

    private static final int DIGITS = 38;

    /** It leaves room for a product of three, wherever that is computed. */
    private static final int KEPT_SCALE = 9;

    /** For a value that is about to be rounded. It leaves room for any BIGINT. */
    private static final int SCALE = 18;

    /** A constant with more decimals leaves less room than DuckDB's own numeric has. */
    private static final int LONG_SCALE = 23;

    private final Respelling text;
    private final IdentityHashMap<JsonNode, Integer> scales = new IdentityHashMap<>();
    private final Set<JsonNode> rounded = Sets.newIdentityHashSet();

    Numerics(Respelling text, JsonNode tree) {
        this.text = text;
        for (JsonNode node : Traverser.<JsonNode>forTree(parent -> parent).depthFirstPreOrder(tree)) {
            if (SyntaxTree.function(node).equals("*")) {
                casts(node).forEach(cast -> scales.computeIfAbsent(cast, _ -> SCALE / factors(node)));
            } else if (SyntaxTree.function(node).matches("round|trunc|floor|ceil(ing)?")
                    || SyntaxTree.type(node).equals("OPERATOR_TRY")
                    || node.at("/type_expr/children/1").has("literal")) {
                rounded.addAll(casts(node));
            }
        }
    }

    void respell(JsonNode node) {
        if (isCast(node)) {
            keepDigits(node);
        } else if (RowComparisons.OPERATORS.containsKey(SyntaxTree.type(node))) {
            compareWithLongFraction(node);
        }
    }

    private void keepDigits(JsonNode cast) {
        boolean isList = !isNumeric(cast.path("type_expr"));
        if (isList && !isNumeric(cast.at("/type_expr/children/0"))) {
            throw Failure.UNSUPPORTED.because("give this numeric a precision and scale, as in NUMERIC(38, 9)");
        }
        int scale = rounded.contains(cast) ? Math.max(KEPT_SCALE, scales.getOrDefault(cast, SCALE)) : KEPT_SCALE;
        String value = text.operand(cast.path("child"));
        String values = """
            list_transform(%s, lambda tallyhouse_each: CASE WHEN typeof(tallyhouse_each) SIMILAR TO '.*INT.*|BOOLEAN'
                THEN %2$s(tallyhouse_each AS %3$s) ELSE %2$s(tallyhouse_digits(tallyhouse_each, %4$s) AS %3$s) END)""".formatted(
                        isList ? value + "::VARCHAR[]" : "[" + value + "]",
                        cast.path("try_cast").asBoolean() ? "TRY_CAST" : "CAST",
                        "DECIMAL(%d, %d)".formatted(DIGITS, scale),
                        rounded.contains(cast) ? "NULL" : scale);
        text.replace(cast, isList ? values : values + "[1]");
    }

    /** DuckDB would give the other side as many decimals. A number that is too large for that is compared as a double. */
    private void compareWithLongFraction(JsonNode test) {
        int leftScale = scaleOfConstant(test.path("left"));
        int scale = Math.max(leftScale, scaleOfConstant(test.path("right")));
        if (scale > LONG_SCALE) {
            String left = text.operand(test.path("left"));
            String right = text.operand(test.path("right"));
            text.replace(
                    test,
                    "CASE WHEN abs(%s::DOUBLE) < 1e%d THEN %3$s %4$s %5$s ELSE %3$s::DOUBLE %4$s %5$s::DOUBLE END"
                            .formatted(
                                    scale == leftScale ? right : left,
                                    DIGITS - scale,
                                    left,
                                    RowComparisons.OPERATORS.get(SyntaxTree.type(test)),
                                    right));
        }
    }

    private static int scaleOfConstant(JsonNode value) {
        if (!SyntaxTree.withoutCasts(value).has("literal")) {
            return 0;
        }
        String digits = value.at("/literal/text").asText();
        return !value.at("/literal/kind").asText().equals("STRING") && digits.matches("-?\\d*\\.\\d{1,37}")
                ? digits.length() - digits.indexOf('.') - 1
                : value.at("/type_expr/children/1/literal/text").asInt();
    }

    /** A product has the decimals of all its factors together. */
    private static int factors(JsonNode node) {
        if (isCast(node)) {
            return 1;
        }
        return SyntaxTree.function(node).equals("*")
                ? SyntaxTree.arguments(node).stream()
                        .mapToInt(Numerics::factors)
                        .sum()
                : node.valueStream().mapToInt(Numerics::factors).max().orElse(0);
    }

    private static List<JsonNode> casts(JsonNode expression) {
        return SyntaxTree.parts(expression).filter(Numerics::isCast).toList();
    }

    private static boolean isCast(JsonNode node) {
        return node.has("type_expr") && SyntaxTree.parts(node.path("type_expr")).anyMatch(Numerics::isNumeric);
    }

    private static boolean isNumeric(JsonNode type) {
        return type.path("catalog").asText().equals("system")
                && type.path("type_name").asText().equals("numeric");
    }
}
