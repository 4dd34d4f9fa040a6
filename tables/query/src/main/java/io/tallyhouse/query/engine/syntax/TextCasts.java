package io.tallyhouse.query.engine.syntax;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.function.UnaryOperator;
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
            "a zone such as UTC+05:30 that is cast implicitly, or inside a list or struct; write +05:30"),
    /** DuckDB takes AM and PM for zones, which a plain timestamp ignores. These are the hours that they would change. */
    HALF_DAY(
            "(?i)[0-9][ T]+(?:(?:0?[1-9]|1[01]):[0-9:.]+ *P|12:[0-9:.]+ *A)[.]?M",
            "a timestamp with AM or PM; read it with strptime, or write hours up to 23");

    /** Moves the zeros that begin a fraction into its exponent. */
    private static final String PLAIN = """
            CREATE MACRO tallyhouse_plain(digits) AS CASE WHEN regexp_full_match(digits, '%1$s')
                THEN regexp_replace(digits, '%1$s', '\\1.\\3e')
                    || (regexp_extract(digits, '%1$s', 4)::INTEGER - length(regexp_extract(digits, '%1$s', 2)))
                ELSE digits END""".formatted("\\s*([+-]?)0*[.](0+)([1-9][0-9]*)[eE][+]?0*([0-9]{1,9})\\s*");

    /** For a value with no text, DuckDB folds each to the value itself. */
    public static final List<String> MACROS = List.of(
            PLAIN,
            OffsetDays.MACRO,
            OffsetDays.LIST_MACRO,
            ZONE.macro(""),
            EXPONENT.macro("""
            WHEN typeof(value) = 'VARCHAR' AND value::VARCHAR ILIKE '%.0%e%' THEN cast_to_type(
                list_transform([value::VARCHAR], lambda tallyhouse_each: tallyhouse_plain(tallyhouse_each))[1], coalesce(value, ''))"""),
            HALF_DAY.macro(""),
            ZONE.once(),
            HALF_DAY.once(),
            EXPONENT.once());

    private static final Pattern PLAIN_TIMESTAMP =
            Pattern.compile("(?i)timestamp(_[a-z]+| without time zone)?|datetime");

    private final Pattern pattern;
    private final String advice;

    TextCasts(String pattern, String advice) {
        this.pattern = Pattern.compile(pattern);
        this.advice = advice;
    }

    /** Given a value of the cast's type too, it passes over the texts that stay text. */
    private String macro(String mending) {
        String count = "len(regexp_extract_all(%s::VARCHAR, '%s'))";
        UnaryOperator<String> body = test -> """
                CASE WHEN typeof(value) NOT SIMILAR TO '(?s).*(VARCHAR|JSON).*' THEN value %s
                    WHEN %s THEN tallyhouse_fail(value, 'DuckDB misreads %s') ELSE value END""".formatted(mending, test, advice);
        return "CREATE MACRO tallyhouse_no_%s(value) AS %s, (value, target) AS %s"
                .formatted(
                        this,
                        body.apply("system.main.regexp_matches(value::VARCHAR, '%s')".formatted(pattern)),
                        body.apply(count.formatted("value", pattern) + " > "
                                + count.formatted("cast_to_type(value, target)", pattern)));
    }

    /** A macro repeats its value, so nested ones grow exponentially. This one does not, but DuckDB cannot fold it away. */
    private String once() {
        return """
                CREATE MACRO tallyhouse_no_%1$s_once(value) AS
                    list_transform([value], lambda tallyhouse_one: tallyhouse_no_%1$s(tallyhouse_one))[1]""".formatted(this);
    }

    /** A value that is about to be cast to a column's type. */
    public static String checked(String given, Type type) {
        String value = OffsetDays.valueFor(type, given);
        if (type.equals(Types.TimestampType.withZone())) {
            return ZoneMinutes.mended(value);
        }
        boolean keepsText = TypeUtil.find(type, Types.StringType.get()::equals) != null;
        return checked(
                value,
                keepsText ? "((%s), NULL::" + SqlTypes.name(type).replace("%", "%%") + ")" : "((%s))",
                TypeUtil.find(type, Types.DecimalType.class::isInstance) != null,
                TypeUtil.find(type, Types.TimestampType.withZone()::equals) != null,
                TypeUtil.find(type, Types.TimestampType.withoutZone()::equals) != null);
    }

    /** @param call what follows the macro's name, with a place for the value */
    private static String checked(
            String value, String call, boolean toDecimal, boolean toInstants, boolean toTimestamps) {
        String number = toDecimal ? "tallyhouse_no_" + EXPONENT + call.formatted(value) : value;
        String instant = toInstants ? "tallyhouse_no_" + ZONE + call.formatted(number) : number;
        return toTimestamps ? "tallyhouse_no_" + HALF_DAY + call.formatted(instant) : instant;
    }

    public static boolean mayBeMisread(String text) {
        return Stream.of(values()).anyMatch(fault -> fault.pattern.matcher(text).find());
    }

    public static boolean isPlainTimestamp(String type) {
        return PLAIN_TIMESTAMP.matcher(type).matches();
    }

    public void refuse(String constant) {
        RefusedForms.refuseIf(pattern.matcher(constant).find(), advice);
    }

    /** A lone constant is judged in the plan, which also has the implicit casts. */
    static void respell(JsonNode cast, Respelling text) {
        List<String> types = cast.path("type_expr").findValuesAsText("type_name");
        boolean toDecimal = types.stream().anyMatch("DECIMAL"::equalsIgnoreCase);
        boolean toInstants = types.size() > 1 && types.stream().anyMatch(ZoneMinutes.ZONED_TYPE.asMatchPredicate());
        boolean toTimestamps = types.stream().anyMatch(TextCasts::isPlainTimestamp);
        JsonNode value = cast.path("child");
        if ((toDecimal || toInstants || toTimestamps) && mayHoldSuchText(value)) {
            String operand = text.operand(value);
            String call = suffixFor(value) + "((%s))";
            if (!cast.path("try_cast").asBoolean()
                    && types.stream().anyMatch(type -> type.matches("(?i)varchar|text"))) {
                text.replace(value, "NULL");
                call = "((%s), " + text.operand(cast).replace("%", "%%") + ")";
            }
            text.replace(value, checked(operand, call, toDecimal, toInstants, toTimestamps));
        }
    }

    /** Chooses the form of a macro that does not repeat its value, if that has casts of its own. */
    static String suffixFor(JsonNode value) {
        return value.findValue("type_expr") == null ? "" : "_once";
    }

    private static boolean mayHoldSuchText(JsonNode value) {
        return ZoneMinutes.mayBeText(value)
                && !SyntaxTree.function(value).matches("[*/%^]+|sum|avg|count(_star)?|round|abs|tallyhouse_no_.*")
                && (value.findValue("column_names") != null
                        || SyntaxTree.strings(value).anyMatch(TextCasts::mayBeMisread));
    }
}
