package io.tallyhouse.query.engine.syntax;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.types.Types;

/** The texts that DuckDB's casts misread. A statement fails when such a text reaches such a cast. */
public enum TextCasts {
    EXPONENT(
            "(^|[^0-9A-Za-z])0*[.]0+[1-9][0-9]*[eE][+]?0*[1-9]",
            "a decimal such as 0.00123e3; cast the text to DOUBLE first"),
    ZONE(
            ":[0-9.]+ UTC[+-][0-9]{1,2}:?[1-5][05]",
            "a zone such as UTC+05:30 that is cast implicitly, or inside a list or struct; write +05:30");

    /** For a value with no text, DuckDB folds each to the value itself. */
    public static final List<String> MACROS = Stream.of(values())
            .map(fault -> """
                    CREATE MACRO tallyhouse_no_%s(value) AS CASE
                        WHEN typeof(value) NOT SIMILAR TO '(?s).*(VARCHAR|JSON).*' THEN value
                        WHEN system.main.regexp_matches(value::VARCHAR, '%s')
                            THEN tallyhouse_fail(value, 'DuckDB misreads %s')
                        ELSE value END""".formatted(fault, fault.pattern, fault.advice))
            .toList();

    private final Pattern pattern;
    private final String advice;

    TextCasts(String pattern, String advice) {
        this.pattern = Pattern.compile(pattern);
        this.advice = advice;
    }

    /** A value that is about to be cast to a column's type. */
    public static String checked(String value, Type type) {
        if (type.equals(Types.TimestampType.withZone())) {
            return ZoneMinutes.mended(value);
        }
        return checked(
                value,
                TypeUtil.find(type, Types.DecimalType.class::isInstance) != null,
                TypeUtil.find(type, Types.TimestampType.withZone()::equals) != null);
    }

    private static String checked(String value, boolean toDecimal, boolean toInstants) {
        String number = toDecimal ? "tallyhouse_no_%s((%s))".formatted(EXPONENT, value) : value;
        return toInstants ? "tallyhouse_no_%s((%s))".formatted(ZONE, number) : number;
    }

    public static boolean mayBeMisread(String text) {
        return Stream.of(values()).anyMatch(fault -> fault.pattern.matcher(text).find());
    }

    public void refuse(String constant) {
        RefusedForms.refuseIf(pattern.matcher(constant).find(), advice);
    }

    /** A lone constant is judged in the plan, which also has the implicit casts. */
    static void respell(JsonNode cast, Respelling text) {
        List<String> types = cast.path("type_expr").findValuesAsText("type_name");
        boolean toDecimal = types.stream().anyMatch("DECIMAL"::equalsIgnoreCase);
        boolean toInstants = types.size() > 1 && types.stream().anyMatch(ZoneMinutes.ZONED_TYPE.asMatchPredicate());
        JsonNode value = cast.path("child");
        if ((toDecimal || toInstants) && mayHoldSuchText(value)) {
            text.replace(value, checked(text.operand(value), toDecimal, toInstants));
        }
    }

    /** A macro repeats its value, so arithmetic, in which casts nest deeply, is spared. */
    private static boolean mayHoldSuchText(JsonNode value) {
        return ZoneMinutes.mayBeText(value)
                && !SyntaxTree.function(value).matches("[*/%^]+|sum|avg|count(_star)?|round|abs|tallyhouse_no_.*")
                && (value.findValue("column_names") != null
                        || SyntaxTree.strings(value).anyMatch(TextCasts::mayBeMisread));
    }
}
