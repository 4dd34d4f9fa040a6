package io.tallyhouse.query.engine.syntax;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Ascii;
import io.tallyhouse.model.Failure;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Fits PostgreSQL's {@code numeric}, which has any number of digits, into DuckDB's decimals, which have 38. */
public final class Numerics {
    /** What {@code pg_catalog.numeric} becomes, so that the syntax tree tells it from DuckDB's, which has three decimals. */
    static final String TYPE = "system.main.numeric";

    public static final String CAST = "tallyhouse_numeric";

    static final String GIVE_A_SCALE = "give this numeric a precision and scale, as in NUMERIC(38, 9)";

    /** It leaves room for any BIGINT. */
    public static final int MOST_DECIMALS = 18;

    /** For a new table's column. It leaves room for a product of three. */
    public static final int COLUMN_DECIMALS = 9;

    /** As in DuckDB's own numeric. */
    public static final int LEAST_DECIMALS = 3;

    /**
     * As in PostgreSQL, a double is cut to 15 digits, which drops its noise. A large one keeps a 16th that does not look like noise,
     * since an average or an epoch is a double only here.
     */
    private static final String DIGITS_OF = """
            CREATE MACRO tallyhouse_digits(value, kind) AS CASE
                WHEN kind = 'JSON' THEN trim(nullif(value::VARCHAR, 'null'), '"')
                WHEN kind = 'BOOLEAN' THEN value::BOOLEAN::INTEGER::VARCHAR
                WHEN kind <> 'DOUBLE' THEN value::VARCHAR
                WHEN abs(value::DOUBLE) < 1e9 OR printf('%.15g', value::DOUBLE) = printf('%.12g', value::DOUBLE)
                    OR abs(printf('%.15g', value::DOUBLE)::DOUBLE - value::DOUBLE) < 3e-16 * abs(value::DOUBLE)
                    THEN printf('%.15g', value::DOUBLE)
                ELSE value::VARCHAR END""";

    /** Only what floating point has computed may be rounded. A short double was typed in, and a long text can be a printed double. */
    private static final String MAY_ROUND = """
            CREATE MACRO tallyhouse_may_round(kind, figures, decimals) AS CASE
                WHEN tallyhouse_scale() < %2$d THEN false
                WHEN kind = 'FLOAT' THEN true
                WHEN kind = 'DOUBLE' THEN figures > 7 OR decimals > %1$d
                ELSE kind IN ('VARCHAR', 'JSON') AND figures BETWEEN 12 AND 17 AND tallyhouse_scale() = %1$d END""".formatted(MOST_DECIMALS, COLUMN_DECIMALS);

    private static final String DECIMALS = """
            CREATE MACRO tallyhouse_decimals(digits) AS length(rtrim(regexp_extract(digits, '[.]([0-9]*)', 1), '0'))
                - coalesce(TRY_CAST(regexp_extract(digits, '[eE]([+-]?[0-9]+)', 1) AS INTEGER), 0)""";

    /** Drops decimals so that no later rounding can tell: none is rounded up, and the last one is never zero. */
    private static final String CUT = """
            CREATE MACRO tallyhouse_cut(digits) AS regexp_replace(regexp_extract(
                CASE WHEN digits ILIKE '%e%' THEN tallyhouse_plain(digits)::DECIMAL(38, 24)::VARCHAR ELSE digits END,
                '^[^.]*[.].{' || tallyhouse_scale() || '}'), '0$', '1')""";

    private static final String FITTING = """
            CREATE MACRO tallyhouse_fitting(digits, kind, kept) AS CASE
                WHEN tallyhouse_as_stored() AND kind IN ('FLOAT', 'DOUBLE') AND kept NOT BETWEEN %1$d AND tallyhouse_scale()
                    AND %2$s THEN digits::DECIMAL(38, %1$d)::VARCHAR
                WHEN tallyhouse_decimals(digits) <= tallyhouse_scale() THEN tallyhouse_plain(digits)
                WHEN TRY_CAST(digits AS DOUBLE) IS NULL THEN digits
                WHEN %2$s THEN tallyhouse_plain(digits)
                WHEN kept < tallyhouse_scale() THEN tallyhouse_cut(digits)
                ELSE tallyhouse_fail(digits, 'as a numeric, ' || left(digits, 50) || ' would keep only ' || tallyhouse_scale()
                    || ' decimals; give the cast a precision and scale, as in NUMERIC(38, 20)') END""".formatted(COLUMN_DECIMALS, """
            tallyhouse_may_round(kind, length(trim(regexp_replace(digits, '[eE].*|[^0-9]', '', 'g'), '0')), tallyhouse_decimals(digits))""");

    private static final String SCALED = "cast_to_type(%s, round(0::DECIMAL(38, 37), tallyhouse_scale()))";

    /** A macro repeats its arguments, and a lambda computes its own once. */
    public static final String CONVERSION = """
            CREATE OR REPLACE MACRO tallyhouse_decimal(value, kind, is_try, kept) AS list_transform(
                list_transform([tallyhouse_digits(value, kind)], lambda tallyhouse_text: tallyhouse_fitting(tallyhouse_text, kind, kept)),
                lambda tallyhouse_text: CASE WHEN is_try THEN try(%1$s) ELSE %1$s END)[1]""".formatted(SCALED.formatted("tallyhouse_text"));

    /** It has the type of {@link #CONVERSION}, and is planned far sooner. */
    public static final String STAND_IN = "CREATE OR REPLACE MACRO tallyhouse_decimal(value, kind, is_try, kept) AS "
            + SCALED.formatted("value::VARCHAR");

    public static final List<String> MACROS = List.of(
            scale(LEAST_DECIMALS),
            asStored(false),
            DIGITS_OF,
            MAY_ROUND,
            DECIMALS,
            CUT,
            FITTING,
            CONVERSION,
            """
            CREATE MACRO %s(value, is_try, kept) AS list_transform([value], lambda tallyhouse_each:
                tallyhouse_decimal(tallyhouse_each, typeof(tallyhouse_each), is_try, kept))[1]""".formatted(CAST),
            """
            CREATE MACRO %ss(value, is_try, kept) AS list_transform([value], lambda tallyhouse_all:
                list_transform(tallyhouse_all::VARCHAR[], lambda tallyhouse_each:
                    tallyhouse_decimal(tallyhouse_each, split_part(typeof(tallyhouse_all), '[', 1), is_try, kept)))[1]""".formatted(CAST));

    public static final int DIGITS = 38;

    /** A constant with more decimals leaves less room than DuckDB's own numeric has. */
    private static final int LONG_SCALE = 23;

    private final Respelling text;

    /** For each value, the most decimals that the query keeps of any cast of it. A cast must stay equal to its copy in GROUP BY. */
    private final Map<String, Integer> kept = new HashMap<>();

    Numerics(Respelling text, JsonNode tree) {
        this.text = text;
        findKept(tree, DIGITS);
    }

    /** Sets whether a computed double is rounded as for a new table's column, so that it equals what such a cast has stored. */
    public static String asStored(boolean isSo) {
        return "CREATE OR REPLACE MACRO tallyhouse_as_stored() AS " + isSo;
    }

    /** Sets the decimals of every such cast. It is undone with the statement's transaction. */
    public static String scale(int decimals) {
        return "CREATE OR REPLACE MACRO tallyhouse_scale() AS " + decimals;
    }

    void respell(JsonNode node) {
        if (isCast(node)) {
            keepDigits(node);
        } else if (RowComparisons.OPERATORS.containsKey(SyntaxTree.type(node))) {
            compareWithLongFraction(node);
        } else if (isRounding(node) && isCast(node.at("/arguments/0/expression"))) {
            dropUnusedDigits(node);
        } else if (node.at("/type_expr/type_name").asText().equalsIgnoreCase("DECIMAL")) {
            keepDigitsOfConstant(node.path("child"));
        }
    }

    /** DuckDB scales a double by multiplying it, which gives a large one noise. Its text has only the digits that were written. */
    private void keepDigitsOfConstant(JsonNode value) {
        JsonNode inner = SyntaxTree.withoutCasts(value);
        if (SyntaxTree.function(inner).equals("-") && inner.path("arguments").size() == 1) {
            inner = SyntaxTree.withoutCasts(SyntaxTree.arguments(inner).getFirst());
        }
        String digits = inner.at("/literal/text").asText();
        boolean isDouble = digits.matches(".*[eE].*")
                || value.findValuesAsText("type_name").stream().anyMatch(type -> type.matches("(?i)double|float8"));
        if (isDouble
                && PostgresConstants.NUMBER.matcher(digits).matches()
                && Math.abs(Double.parseDouble(digits)) >= 1e9) {
            text.replace(value, "(%s::VARCHAR)".formatted(text.operand(value)));
        }
    }

    /** With 38 digits, the result would leave no room for a neighbour's decimals, even as a column of a new table. */
    private void dropUnusedDigits(JsonNode rounding) {
        int decimals = Math.max(0, keptBy(rounding));
        if (decimals < COLUMN_DECIMALS) {
            text.replace(
                    rounding,
                    "CAST(%s AS DECIMAL(%d, %d))"
                            .formatted(text.operand(rounding), DIGITS - COLUMN_DECIMALS + decimals, decimals));
        }
    }

    private static boolean isRounding(JsonNode call) {
        return SyntaxTree.function(call).matches("round|trunc|floor|ceil(ing)?");
    }

    private void keepDigits(JsonNode cast) {
        boolean isList = !isNumeric(cast.path("type_expr"));
        if (isList && !isNumeric(cast.at("/type_expr/children/0"))) {
            throw Failure.UNSUPPORTED.because(GIVE_A_SCALE);
        }
        text.replace(
                cast,
                "%s(%s, %b, %d)"
                        .formatted(
                                isList ? CAST + "s" : CAST,
                                text.operand(cast.path("child")),
                                cast.path("try_cast").asBoolean(),
                                kept.getOrDefault(outline(cast), DIGITS)));
    }

    /** @param decimals how many the expression around it keeps */
    private void findKept(JsonNode node, int decimals) {
        if (isCast(node)) {
            kept.merge(outline(node), decimals, Math::max);
        }
        int inner = node.has("class") ? keptBy(node) : decimals;
        node.forEach(part -> findKept(part, inner));
    }

    private static int keptBy(JsonNode expression) {
        String type = expression.at("/type_expr/type_name").asText();
        if (type.equalsIgnoreCase("DECIMAL")) {
            return expression.at("/type_expr/children/1/literal/text").asInt(DIGITS);
        }
        if (type.matches("(?i)(big|small)?int(eger|\\d)?") || isRounding(expression)) {
            JsonNode decimals = SyntaxTree.withoutCasts(expression.at("/arguments/1/expression"));
            return decimals.isMissingNode() ? 0 : decimals.at("/literal/text").asInt(DIGITS);
        }
        return DIGITS;
    }

    /** The same for all spellings of one value. */
    private static String outline(JsonNode cast) {
        return Ascii.toLowerCase(
                cast.findValues("column_names").stream()
                                .map(names -> names.path(names.size() - 1))
                                .toList() + " " + cast.findValuesAsText("function_name"));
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

    private static boolean isCast(JsonNode node) {
        return node.has("type_expr") && SyntaxTree.parts(node.path("type_expr")).anyMatch(Numerics::isNumeric);
    }

    private static boolean isNumeric(JsonNode type) {
        return type.path("catalog").asText().equals("system")
                && type.path("type_name").asText().equals("numeric");
    }
}
