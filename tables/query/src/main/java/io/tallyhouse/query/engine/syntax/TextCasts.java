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
            HALF_DAY.ofDocument(),
            EXPONENT.once());

    private static final Pattern PLAIN_TIME = Pattern.compile("(?i)time(stamp)?(_[a-z]+| without time zone)?|datetime");

    /** Such a type in the structure that from_json is given, where it is neither a key nor a field's name. */
    private static final Pattern TIME_IN_STRUCTURE =
            Pattern.compile("\\b(?:" + PLAIN_TIME + ")(\\(\\d\\))?(?=(\\[\\d*])*\\s*([,)]|\"(?!\\s*:)))");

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
                CASE WHEN typeof(value) NOT SIMILAR TO '(?s).*(VARCHAR|JSON|ENUM|VARIANT).*' THEN value %s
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

    /** For from_json. It passes over the texts that the structure leaves out, or keeps as text. */
    private String ofDocument() {
        String count = "len(regexp_extract_all(from_json(tallyhouse_one, %s)::VARCHAR, '%s'))";
        return """
                CREATE MACRO tallyhouse_no_%s_in(document, structure, as_text) AS list_transform([document], lambda tallyhouse_one:
                    CASE WHEN NOT system.main.regexp_matches(tallyhouse_one::VARCHAR, '%s') THEN tallyhouse_one
                        WHEN %s > %s THEN tallyhouse_fail(tallyhouse_one, 'DuckDB misreads %s') ELSE tallyhouse_one END)[1]""".formatted(
                this, pattern, count.formatted("as_text", pattern), count.formatted("structure", pattern), advice);
    }

    /**
     * A text that DuckDB is about to cast unasked.
     *
     * @param isCheap whether it can be repeated, as a column can
     */
    static String withoutHalfDay(String value, boolean isCheap) {
        return "tallyhouse_no_%s%s(%s)".formatted(HALF_DAY, isCheap ? "" : "_once", value);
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
                TypeUtil.find(type, List.of(Types.TimestampType.withoutZone(), Types.TimeType.get())::contains)
                        != null);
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

    public static boolean isPlainTime(String type) {
        return PLAIN_TIME.matcher(type).matches();
    }

    boolean isGuardedIn(JsonNode planned) {
        return planned.toString().contains(advice);
    }

    public void refuse(String constant) {
        RefusedForms.refuseIf(pattern.matcher(constant).find(), advice);
    }

    /** A lone constant is judged in the plan, which also has the implicit casts. */
    static void respell(JsonNode cast, Respelling text) {
        List<String> types = cast.path("type_expr").findValuesAsText("type_name");
        boolean toDecimal = types.stream().anyMatch("DECIMAL"::equalsIgnoreCase);
        boolean toInstants = types.size() > 1 && types.stream().anyMatch(ZoneMinutes.ZONED_TYPE.asMatchPredicate());
        boolean toTimestamps = types.stream().anyMatch(TextCasts::isPlainTime);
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

    /** Guards the calls that cast their first argument to what their second describes. */
    static void respellCall(JsonNode call, Respelling text) {
        List<JsonNode> arguments = SyntaxTree.arguments(call);
        if (arguments.size() != 2) {
            return;
        }
        JsonNode value = arguments.getFirst();
        String structure =
                SyntaxTree.withoutCasts(arguments.getLast()).at("/literal/text").asText();
        if (SyntaxTree.function(call).matches("(from_json|json_transform)(_strict)?")
                && TIME_IN_STRUCTURE.matcher(structure).find()) {
            String asText = TIME_IN_STRUCTURE.matcher(structure).replaceAll("VARCHAR");
            text.replace(
                    value,
                    "tallyhouse_no_%s_in(%s, %s, %s)"
                            .formatted(HALF_DAY, text.operand(value), Sql.string(structure), Sql.string(asText)));
        } else if (SyntaxTree.function(call).equals("cast_to_type") && mayHoldSuchText(value)) {
            text.replace(
                    value,
                    "tallyhouse_no_%s(%s, %s)"
                            .formatted(HALF_DAY, text.operand(value), text.operand(arguments.getLast())));
        }
    }

    /** Chooses the form of a macro that does not repeat its value, if that has casts of its own. */
    static String suffixFor(JsonNode value) {
        return value.findValue("type_expr") == null ? "" : "_once";
    }

    private static boolean mayHoldSuchText(JsonNode value) {
        return (ZoneMinutes.mayBeText(value)
                        || value.at("/type_expr/type_name").asText().matches("(?i)json|variant|enum"))
                && !SyntaxTree.function(value).matches("[*/%^]+|sum|avg|count(_star)?|round|abs|tallyhouse_no_.*")
                && (value.findValue("column_names") != null
                        || SyntaxTree.strings(value).anyMatch(TextCasts::mayBeMisread));
    }
}
