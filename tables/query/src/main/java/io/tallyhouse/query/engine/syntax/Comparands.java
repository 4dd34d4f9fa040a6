package io.tallyhouse.query.engine.syntax;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Streams;
import io.tallyhouse.query.engine.syntax.Meeting.Operand;
import io.tallyhouse.query.engine.syntax.Meeting.Role;
import io.tallyhouse.query.engine.syntax.ValueType.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Chooses how the operands of one comparison are read, if some are text or JSON. Each is mapped by itself wherever that is
 * possible, so that a join can still use a hash table.
 */
final class Comparands {
    private record Side(Operand operand, ValueType type) {
        boolean is(Kind kind) {
            return type.kind() == kind;
        }

        Optional<String> number() {
            return operand.string()
                    .filter(text -> PostgresConstants.NUMBER.matcher(text).matches())
                    .flatMap(NumberKey::of);
        }
    }

    /** What a constant such as the number of yesterday's date is made with. */
    private static final Pattern PURE = Pattern.compile(
            "strftime|concat|[-+|]+|now|today|to_[a-z]+s|(date_)?trunc|replace|left|right|substr(ing)?|[lr]?trim");

    private static final String IS_NUMBER = "ascii(%s::VARCHAR) BETWEEN ascii('-') AND ascii('9')";

    /** A macro repeats its argument, so these pass it through a list. In a key, a letter comes before anything but a number. */
    static final List<String> MACROS = Stream.of("""
                    text(value, for_null) AS ONCE CASE WHEN starts_with(IT, '"') THEN json_extract_string(IT, '$')
                        WHEN IT = 'null' THEN for_null ELSE IT END""", """
                    unquoted(value) AS ONCE CASE WHEN NOT starts_with(IT, '"') THEN IT
                        WHEN json_valid(IT) THEN json_extract_string(IT, '$') ELSE IT END""", """
                    json_key(value, for_null) AS ONCE CASE WHEN NUMERAL THEN tallyhouse_number(IT)
                        WHEN starts_with(IT, '"') THEN 's' || json_extract_string(IT, '$')
                        WHEN IT = 'null' THEN for_null ELSE 't' || IT END""", """
                    text_key(value, for_null) AS ONCE CASE WHEN NUMERAL THEN tallyhouse_number(IT)
                        WHEN starts_with(IT, '"') THEN 's' || json_extract_string(IT, '$')
                        WHEN IT = 'null' THEN 's' || for_null ELSE 's' || IT END""", """
                    flag(value) AS ONCE tallyhouse_number(
                        CASE WHEN NUMERAL THEN IT ELSE IT::JSON::BOOLEAN::INTEGER::VARCHAR END)""", """
                    uuid(value) AS ONCE coalesce(TRY_CAST(IT AS UUID)::VARCHAR, IT)""", """
                    local(value) AS ONCE CASE WHEN system.main.regexp_matches(IT, '(?i):[0-9.]+ *([z+-]|[a-z]{2}[a-z/])')
                        THEN tallyhouse_zoned(IT)::TIMESTAMPTZ::TIMESTAMP ELSE IT::TIMESTAMP END""")
            .map(macro -> "CREATE MACRO tallyhouse_"
                    + macro.replace("ONCE", "list_transform([value::VARCHAR], lambda IT:")
                            .replace("NUMERAL", IS_NUMBER.formatted("IT"))
                            .replace("IT", "tallyhouse_one")
                    + ")[1]")
            .toList();

    private final Meeting test;
    private final List<Side> sides = new ArrayList<>();
    private final Respelling text;
    private final UnaryOperator<String> duckDb;

    /** @param types of the operands, or of a list's elements */
    Comparands(Meeting test, List<ValueType> types, Respelling text, UnaryOperator<String> duckDb) {
        this.test = test;
        this.text = text;
        this.duckDb = duckDb;
        test.operands().forEach(operand -> sides.add(new Side(operand, types.get(sides.size()))));
    }

    /** A JSON string without its quotes, and any other value as it is written. */
    static String textOf(String json) {
        return "tallyhouse_text(" + json + ", NULL)";
    }

    /** For each operand, or none if DuckDB is right as it is. */
    List<UnaryOperator<String>> forms() {
        List<UnaryOperator<String>> exact = exactForms();
        // By itself, DuckDB casts no text to a time in a search of a list or a subquery.
        if (!has(this::mayLoseHalfDay)
                || (exact.isEmpty()
                        && (has(side -> side.operand().role() != Role.VALUE)
                                // The plan judges a constant that is left as it is.
                                || !has(side ->
                                        mayLoseHalfDay(side) && !side.operand().isLiteral())))) {
            return exact;
        }
        List<UnaryOperator<String>> forms = new ArrayList<>();
        for (Side side : sides) {
            UnaryOperator<String> form = exact.isEmpty() ? UnaryOperator.identity() : exact.get(forms.size());
            boolean isColumn = side.operand().node().has("column_names");
            forms.add(mayLoseHalfDay(side) ? value -> form.apply(TextCasts.withoutHalfDay(value, isColumn)) : form);
        }
        return forms;
    }

    /** A text beside a date is read as a timestamp too. */
    private boolean mayLoseHalfDay(Side side) {
        return side.type().isTextual()
                && (!side.operand().isLiteral()
                        || side.operand()
                                .string()
                                .filter(TextCasts.HALF_DAY::misreads)
                                .isPresent())
                && has(other -> other.type().isCoarseTime() || side.type().mayLoseHalfDayIn(other.type()));
    }

    private List<UnaryOperator<String>> exactForms() {
        if (has(side -> side.is(Kind.NESTED))) {
            refuseNested();
            if (test.isOrdering()) {
                sides.forEach(side -> ExactOperands.refuseNestedJson(side.type()));
            }
            return List.of();
        }
        boolean hasJson = has(side -> side.is(Kind.JSON));
        if (!hasJson && !has(side -> side.is(Kind.TEXT) && !side.operand().isLiteral())) {
            return List.of();
        }
        if (has(side -> side.is(Kind.FLOATING))) {
            return castTo(has(side -> side.type().id().equals("DOUBLE")) ? "DOUBLE" : "FLOAT");
        }
        if (has(side -> side.is(Kind.EXACT))) {
            return asNumbers();
        }
        Optional<ValueType> spelled = sides.stream()
                .map(Side::type)
                .filter(type -> type.id().matches("UUID|TIME|TIMESTAMP_NS|TIMESTAMP WITH TIME ZONE"))
                .findFirst();
        if (spelled.isPresent()) {
            // DuckDB would make JSON of these, and compare the spellings.
            boolean isSearch = has(side -> side.operand().role() != Role.VALUE);
            if (hasJson && !isSearch && spelled.get().id().equals("UUID")) {
                return each(
                        side -> value -> "tallyhouse_uuid(%s)".formatted(side.is(Kind.JSON) ? textOf(value) : value));
            }
            return hasJson ? castTo(spelled.get().name()) : List.of();
        }
        if (has(side -> side.is(Kind.TIME))) {
            return hasJson || has(side -> side.type().isCoarseTime()) ? asLocalTimes() : List.of();
        }
        if (!hasJson || has(side -> side.is(Kind.OTHER))) {
            return List.of();
        }
        if (has(side -> side.is(Kind.BOOLEAN))) {
            return each(side -> value -> side.is(Kind.JSON)
                    ? "tallyhouse_flag(" + value + ")"
                    : "%s(%s::BOOLEAN::INTEGER::VARCHAR)".formatted(NumberKey.OF_TEXT, value));
        }
        return has(side -> side.is(Kind.TEXT))
                ? asTexts()
                : each(_ ->
                        value -> "tallyhouse_json_key(%s, %s)".formatted(value, test.isOrdering() ? "NULL" : "'n'"));
    }

    private void refuseNested() {
        List<Side> others = sides.stream().filter(side -> side.is(Kind.NESTED)).toList();
        RefusedForms.refuseIf(
                has(one -> !one.operand().isLiteral()
                        && others.stream()
                                .map(Side::type)
                                .distinct()
                                .anyMatch(other -> one.type()
                                        .hasPartsThat(
                                                other,
                                                (from, to) -> to.isNumber()
                                                        && (from.kind() == Kind.JSON || one.is(Kind.TEXT))))),
                "JSON or text that is compared with a list or struct of numbers; cast it to that type, or compare the parts");
    }

    private List<UnaryOperator<String>> castTo(String type) {
        UnaryOperator<String> cast =
                value -> "CAST(%s AS %s)".formatted(type.endsWith("ZONE") ? ZoneMinutes.mended(value) : value, type);
        return each(side -> value ->
                side.is(Kind.JSON) ? cast.apply(textOf(value)) : side.is(Kind.TEXT) ? cast.apply(value) : value);
    }

    /**
     * A JSON time that has an offset is before or after a day as an instant is. Any other comparison drops the offset, as storing
     * does, so that a value equals what was stored from it.
     */
    private List<UnaryOperator<String>> asLocalTimes() {
        List<UnaryOperator<String>> plain = castTo("TIMESTAMP");
        if (!test.isOrdering()
                || has(side -> side.is(Kind.TIME) && !side.type().id().equals("DATE"))) {
            return plain;
        }
        return Streams.<Side, UnaryOperator<String>, UnaryOperator<String>>zip(
                        sides.stream(),
                        plain.stream(),
                        (side, cast) ->
                                side.is(Kind.JSON) ? value -> "tallyhouse_local(%s)".formatted(textOf(value)) : cast)
                .toList();
    }

    private List<UnaryOperator<String>> asNumbers() {
        // A number that is left as it is can still skip files.
        List<Optional<String>> constants = new ArrayList<>();
        for (Side side : sides) {
            constants.add(side.type().isTextual() ? shortConstant(side) : Optional.empty());
            if (side.type().isTextual() && constants.getLast().isEmpty()) {
                return each(each -> value -> numberKey(each, value));
            }
        }
        return constants.stream()
                .<UnaryOperator<String>>map(constant ->
                        value -> constant.map(number -> "(" + number + ")").orElse(value))
                .toList();
    }

    /** The number that an operand holds, if it reads no row and surely fits beside any other. */
    private Optional<String> shortConstant(Side side) {
        JsonNode value = side.operand().node();
        if (side.operand().role() != Role.VALUE || !readsNoRow(value)) {
            return Optional.empty();
        }
        return side.operand()
                .string()
                .or(() -> Optional.of(
                        duckDb.apply("SELECT coalesce(try(%s::VARCHAR), '')".formatted(text.operand(value)))))
                .filter(number -> number.matches("-?\\d{1,19}(\\.\\d{1,9})?"));
    }

    private static boolean readsNoRow(JsonNode value) {
        return SyntaxTree.parts(value)
                .allMatch(part -> switch (part.path("class").asText()) {
                    case "", "CONSTANT", "CAST", "TYPE" -> true;
                    case "COLUMN_REF" -> part.at("/column_names/0").asText().matches("(?i)current_(date|timestamp)");
                    case "FUNCTION" -> PURE.matcher(SyntaxTree.function(part)).matches();
                    default -> false;
                });
    }

    private static String numberKey(Side side, String value) {
        Optional<String> known = side.operand().isLiteral()
                ? NumberKey.of(side.operand().node().at("/literal/text").asText())
                : Optional.empty();
        return known.map(Sql::string)
                .orElseGet(() ->
                        "%s(%s::VARCHAR)".formatted(side.is(Kind.TEXT) ? NumberKey.OF_TEXT : NumberKey.OF_JSON, value));
    }

    /** A text that spells a number is that number beside a JSON number, and is text beside a JSON string. */
    private List<UnaryOperator<String>> asTexts() {
        String forNull = has(side -> side.operand().string().equals(Optional.of("null"))) ? "'null'" : "NULL";
        Optional<Side> json = sides.stream()
                .filter(side -> side.is(Kind.JSON) && side.operand().role() == Role.VALUE)
                .findFirst();
        boolean mayMeanNumbers = has(side -> side.number().isPresent()
                || (test.isOrdering()
                        && side.is(Kind.TEXT)
                        && side.operand().string().isEmpty()));
        if (json.isEmpty() || !mayMeanNumbers || has(side -> side.operand().role() != Role.VALUE)) {
            return each(side -> value ->
                    side.is(Kind.JSON) ? "tallyhouse_text(%s, %s)".formatted(value, forNull) : unquoted(side, value));
        }
        Function<Side, UnaryOperator<String>> asKey = side -> value -> side.is(Kind.JSON)
                ? "tallyhouse_text_key(%s, %s)".formatted(value, forNull)
                : "('s' || %s)".formatted(unquoted(side, value));
        if (SyntaxTree.type(test.node()).equals("COMPARE_IN")
                && sides.getFirst().is(Kind.JSON)
                && test.node()
                        .at("/children/0")
                        .equals(sides.getFirst().operand().node())) {
            listBothKeys(asKey);
            return List.of();
        }
        String isNumber = IS_NUMBER.formatted(text.operand(json.get().operand().node()));
        return each(side -> value -> !side.is(Kind.TEXT)
                ? asKey.apply(side).apply(value)
                : "(CASE WHEN %s AND regexp_full_match(%s::VARCHAR, %s) THEN %s ELSE %s END)"
                        .formatted(
                                isNumber,
                                value,
                                Sql.string(PostgresConstants.NUMBER.pattern()),
                                numberKey(side, value),
                                asKey.apply(side).apply(value)));
    }

    /** A list of constants is searched far faster than one that depends on the row. */
    private void listBothKeys(Function<Side, UnaryOperator<String>> asKey) {
        List<String> keys = new ArrayList<>();
        for (Side side : sides) {
            keys.add(asKey.apply(side).apply(text.operand(side.operand().node())));
            side.number().map(Sql::string).ifPresent(keys::add);
        }
        text.replaceTest(test.node(), "(%s IN (%s))".formatted(keys.removeFirst(), String.join(", ", keys)));
    }

    /** A text in double quotes is JSON's own spelling of a string. */
    private static String unquoted(Side side, String value) {
        return side.operand()
                        .string()
                        .filter(string -> !string.startsWith("\""))
                        .isPresent()
                ? value
                : "tallyhouse_unquoted(" + value + ")";
    }

    private boolean has(Predicate<Side> test) {
        return sides.stream().anyMatch(test);
    }

    private List<UnaryOperator<String>> each(Function<Side, UnaryOperator<String>> form) {
        return sides.stream().map(form).toList();
    }
}
