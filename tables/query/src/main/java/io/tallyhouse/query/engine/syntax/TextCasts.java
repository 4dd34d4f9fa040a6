package io.tallyhouse.query.engine.syntax;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Optional;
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
    /** DuckDB takes a first number of two digits for the year, and a BC behind the time for a zone. */
    DAY(
            Patterns.DAY,
            "a date with a short year or a final BC; read it with strptime, or write it as 2027-03-04 or 0044-03-15 (BC)"),
    /** It takes AM and PM for zones too, which a plain timestamp ignores. These are the hours that they would change. */
    HALF_DAY(
            Patterns.DAY + "|(?i:[0-9][ T]+(?:(?:0?[1-9]|1[01]):[0-9:.]+ *P|12:[0-9:.]+ *A)[.]?M)",
            "a timestamp with AM or PM, a short year or a final BC; read it with strptime, or write it as 2027-03-04 22:00:00"),
    ZONE(
            Patterns.DAY + "|:[0-9.]+ +(?:UTC[+-][0-9]{1,2}:?[1-5][05]|" + ZoneNames.MISREAD + "\\b)",
            "a time with a short year, or here with a zone such as BST or UTC+05:30; write +05:30 or Europe/London, and the year first");

    private static final class Patterns {
        /** Its first part keeps a match from beginning inside another date or time. */
        static final String DAY =
                "(?:^|[^0-9:.+ /\\\\-]|[^0-9]:)\\s*-?[0-9]{1,2}[-/\\\\ ]+[0-9]{1,2}[-/\\\\ ]+[0-9]{1,2}(?:[^0-9]|$)|[0-9] +(?i:B[.]?C)\\b";
    }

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
            DAY.macro(""),
            HALF_DAY.macro(""),
            ZONE.once(),
            DAY.once(),
            HALF_DAY.once(),
            ZONE.ofDocument(),
            DAY.ofDocument(),
            HALF_DAY.ofDocument(),
            EXPONENT.once());

    private static final Pattern SUBQUERY = Pattern.compile("(?i)\\b(SELECT|FROM)\\b");
    private static final Pattern PLAIN_TIME = Pattern.compile("(?i)time(stamp)?(_[a-z]+| without time zone)?|datetime");

    private final Pattern pattern;
    private final String advice;

    TextCasts(String pattern, String advice) {
        this.pattern = Pattern.compile(pattern);
        this.advice = advice;
    }

    /** Given a value of the cast's type too, it passes over the texts that stay text. */
    private String macro(String mending) {
        String count = "len(regexp_extract_all(%s::VARCHAR, '%s'))";
        String matches = "system.main.regexp_matches(value::VARCHAR, '%s')".formatted(pattern);
        UnaryOperator<String> body = test -> """
                CASE WHEN typeof(value) NOT SIMILAR TO '(?s).*(VARCHAR|JSON|ENUM|VARIANT).*' THEN value %s
                    WHEN %s THEN tallyhouse_fail(value, 'DuckDB misreads %s') ELSE value END""".formatted(mending, test, advice);
        return "CREATE MACRO tallyhouse_no_%s(value) AS %s, (value, target) AS %s"
                .formatted(
                        this,
                        body.apply(matches),
                        body.apply("NOT " + matches + " THEN value WHEN " + count.formatted("value", pattern) + " > "
                                + count.formatted("cast_to_type(value, target)", pattern)));
    }

    /** The same text, unless it would be misread. Then it is one that no cast takes, and that says why. */
    String spoilt(String text) {
        return "regexp_replace(%s, '(?s)^.*(?:%s)', 'DuckDB misreads %s: \\0')".formatted(text, pattern, advice);
    }

    /** The check for a cast to a type of this name, which is not nested. */
    static Optional<TextCasts> ofTime(String type) {
        if (ZoneMinutes.ZONED_TYPE.matcher(type).matches()) {
            return Optional.of(ZONE);
        }
        return isPlainTime(type) ? Optional.of(HALF_DAY) : Optional.of(DAY).filter(_ -> type.equalsIgnoreCase("DATE"));
    }

    /** The checks for a cast to a type that has parts of these names. */
    public static List<TextCasts> ofTimes(List<String> types) {
        return types.stream().flatMap(type -> ofTime(type).stream()).distinct().toList();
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
        List<TextCasts> checks = Stream.of(values())
                .filter(check -> TypeUtil.find(type, check::guards) != null)
                .toList();
        return checked(
                value,
                checks,
                Optional.of("NULL::" + SqlTypes.name(type)).filter(_ -> keepsText),
                !SUBQUERY.matcher(given).find());
    }

    private boolean guards(Type stored) {
        return switch (this) {
            case EXPONENT -> stored instanceof Types.DecimalType;
            case DAY -> stored instanceof Types.DateType;
            case HALF_DAY -> stored.equals(Types.TimestampType.withoutZone()) || stored instanceof Types.TimeType;
            case ZONE -> stored.equals(Types.TimestampType.withZone());
        };
    }

    /**
     * @param target a value of the cast's type, if that keeps some texts as they are
     * @param isCheap whether the value can be repeated
     */
    static String checked(String value, List<TextCasts> checks, Optional<String> target, boolean isCheap) {
        String checked = value;
        for (TextCasts check : checks) {
            checked = target.isPresent()
                    ? "tallyhouse_no_%s((%s), %s)".formatted(check, checked, target.get())
                    : "tallyhouse_no_%s%s((%s))".formatted(check, isCheap ? "" : "_once", checked);
        }
        return checked;
    }

    /** Puts checks around the operand of a written cast. */
    static void guard(JsonNode cast, List<TextCasts> checks, Respelling text) {
        JsonNode value = cast.path("child");
        String operand = text.operand(value);
        Optional<String> target = Optional.empty();
        if (cast.path("type_expr").findValuesAsText("type_name").stream()
                .anyMatch(type -> type.matches("(?i)varchar|text"))) {
            text.replace(value, "NULL");
            target = Optional.of(text.operand(cast));
        }
        text.replace(value, checked(operand, checks, target, suffixFor(value).isEmpty()));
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

    boolean misreads(String constant) {
        return pattern.matcher(constant).find();
    }

    public void refuse(String constant) {
        RefusedForms.refuseIf(misreads(constant), advice);
    }

    /** Guards a cast to decimals. A lone constant is judged in the plan, which also has the implicit casts. */
    static void respell(JsonNode cast, Respelling text) {
        if (cast.path("type_expr").findValuesAsText("type_name").stream().anyMatch("DECIMAL"::equalsIgnoreCase)
                && mayHoldSuchText(cast.path("child"))) {
            guard(cast, List.of(EXPONENT), text);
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
