package io.tallyhouse.query.engine.syntax;

import com.fasterxml.jackson.databind.JsonNode;
import io.tallyhouse.model.Failure;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** DuckDB drops the minutes of a zone such as {@code UTC+05:30}. It keeps those of {@code GMT+05:30}, which means the same. */
public final class ZoneMinutes {
    private static final String MENDED = "tallyhouse_zoned";

    private static final String WITH_MINUTES = "regexp_replace(%s, 'UTC([+-][0-9]{1,2}:?[0-9]{2})', 'GMT\\1')";
    private static final Pattern TIME =
            Pattern.compile("\\s*\\d+-\\d+-\\d+[ T][\\d:.]+ UTC[+-]\\d{1,2}:?(?!00)\\d\\d\\s*");
    static final Pattern ZONED_TYPE = Pattern.compile("(?i)timestamptz(_ns)?|timestamp with time zone");

    private ZoneMinutes() {}

    /** For a value that is no text, DuckDB folds each to the value itself. They need those of {@link TextCasts}. */
    public static List<String> macros() {
        String text = WITH_MINUTES.formatted("value::VARCHAR");
        return List.of(
                """
                CREATE MACRO %s(value) AS CASE WHEN typeof(value) = 'VARCHAR' THEN cast_to_type(%s, coalesce(value, ''))
                    WHEN typeof(value) SIMILAR TO 'JSON|VARIANT|ENUM.*' THEN tallyhouse_no_%s_once(value) ELSE value END""".formatted(MENDED, TextCasts.ZONE.spoilt(ZoneNames.withOffsets(text)), TextCasts.ZONE),
                """
                CREATE MACRO timezone(value) AS system.main.timezone(value), (value, instant) AS system.main.timezone(
                    CASE WHEN typeof(value) = 'VARCHAR' THEN cast_to_type(%s, coalesce(value, '')) ELSE value END, instant)""".formatted(ZoneNames.refused(text)));
    }

    /** A value that is about to be cast to TIMESTAMPTZ. */
    public static String mended(String value) {
        return "%s((%s))".formatted(MENDED, value);
    }

    static void respell(JsonNode node, Respelling text) {
        if (ZONED_TYPE.matcher(node.at("/type_expr/type_name").asText()).matches()) {
            respellCast(node, text);
        } else if (SyntaxTree.function(node).matches("(try_)?strptime")
                && SyntaxTree.arguments(node).size() == 2) {
            JsonNode input = SyntaxTree.arguments(node).getFirst();
            if (SyntaxTree.strings(SyntaxTree.arguments(node).getLast()).anyMatch(format -> format.contains("%Z"))) {
                text.replace(
                        input, ZoneNames.refused(ZoneNames.withOffsets(WITH_MINUTES.formatted(text.operand(input)))));
            }
        } else if (SyntaxTree.function(node).equals("make_timestamptz")
                && SyntaxTree.arguments(node).size() == 7) {
            JsonNode zone = SyntaxTree.arguments(node).getLast();
            text.replace(zone, ZoneNames.refused(WITH_MINUTES.formatted(text.operand(zone))));
        } else if (SyntaxTree.type(node).startsWith("COMPARE_")
                && Stream.concat(node.valueStream(), node.path("children").valueStream())
                        .anyMatch(ZoneMinutes::isTime)) {
            throw Failure.UNSUPPORTED.because("DuckDB would drop the minutes of a zone such as UTC+05:30;"
                    + " cast the string to TIMESTAMPTZ or VARCHAR, or write the offset as +05:30");
        }
    }

    private static void respellCast(JsonNode cast, Respelling text) {
        JsonNode value = cast.path("child");
        if (TextCasts.ZONE.misreads(value.at("/literal/text").asText())) {
            text.replace(
                    cast,
                    "%s(%s AS %s)"
                            .formatted(
                                    cast.path("try_cast").asBoolean() ? "TRY_CAST" : "CAST",
                                    mended(Sql.string(value.at("/literal/text").asText())),
                                    cast.at("/type_expr/type_name").asText()));
        } else if (mayBeText(value)) {
            text.replace(value, mended(text.operand(value)));
        }
    }

    static boolean mayBeText(JsonNode value) {
        return value.has("type_expr")
                ? value.at("/type_expr/type_name").asText().matches("(?i).*(char|text|string).*")
                : !value.has("literal") && !SyntaxTree.function(value).matches("[-+]") && !TimeCasts.givesNoText(value);
    }

    private static boolean isTime(JsonNode value) {
        return TIME.matcher(value.at("/literal/text").asText()).matches();
    }
}
