package io.tallyhouse.query.engine.syntax;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import io.tallyhouse.query.engine.syntax.Meeting.Form;
import io.tallyhouse.query.engine.syntax.Meeting.Operand;
import io.tallyhouse.query.engine.syntax.Meeting.Role;
import io.tallyhouse.query.engine.syntax.TypeProbe.Typed;
import io.tallyhouse.query.engine.syntax.ValueType.Kind;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Respells the operands of a {@link Meeting}, given their types, so that each is kept whole or fails the statement. */
public final class ExactOperands {
    /** JSON would be ordered by its text, in which 9 is more than 10. */
    private static final String EXTREME = """
            CREATE MACRO tallyhouse_%s(items) AS list_transform([items], lambda tallyhouse_all: tallyhouse_all[list_position(
                %2$s, %3$s(%2$s))])[1]""";

    private static final String KEYS =
            "list_transform(tallyhouse_all, lambda tallyhouse_item: " + sortKey("tallyhouse_item") + ")";

    private static final String UNKEYED = """
            CREATE MACRO tallyhouse_unkeyed(pairs) AS
                list_transform(pairs, lambda tallyhouse_pair: struct_extract(tallyhouse_pair, 'item'))""";

    private static final String KEYED = """
            CREATE MACRO tallyhouse_keyed(items) AS list_transform(items, lambda tallyhouse_item:
                CASE WHEN tallyhouse_item IS NOT NULL THEN {sort_key: %s, item: tallyhouse_item} END)""".formatted(sortKey("tallyhouse_item"));

    /** For {@code sought IN json}. An array has it as an element, and any other value as a part of its text. */
    private static final String SEARCHED = """
            CREATE MACRO tallyhouse_searched(whole, sought) AS CASE WHEN json_type(whole) = 'ARRAY' THEN whole::JSON[]
                WHEN contains(%1$s, sought::VARCHAR) THEN [to_json(sought::VARCHAR)] WHEN %1$s IS NOT NULL THEN [] END""".formatted(Comparands.textOf("whole"));

    public static final List<String> MACROS = Streams.concat(
                    Comparands.MACROS.stream(),
                    JsonTexts.MACROS.stream(),
                    Stream.of(
                            unrounded("number", NumberKey.OF_JSON + "(%s::VARCHAR)"),
                            unrounded("time", "%s::TIMESTAMP"),
                            EXTREME.formatted("least", KEYS, "list_min"),
                            EXTREME.formatted("greatest", KEYS, "list_max"),
                            KEYED,
                            UNKEYED,
                            SEARCHED,
                            JsonChoices.MACRO))
            .toList();

    private final Respelling text;
    private final UnaryOperator<String> duckDb;

    private final JsonChoices choices;

    ExactOperands(Respelling text, JsonNode tree, UnaryOperator<String> duckDb) {
        this.choices = new JsonChoices(tree);
        this.text = text;
        this.duckDb = duckDb;
    }

    private static String unrounded(String name, String measure) {
        return """
            CREATE MACRO tallyhouse_unrounded_%s(value, target) AS list_transform([value], lambda tallyhouse_one:
                CASE WHEN %s <> %s THEN tallyhouse_fail(tallyhouse_one, left(tallyhouse_one::VARCHAR, 50)
                    || ' would be rounded to ' || typeof(target) || '; cast both sides to one type') ELSE tallyhouse_one END)[1]""".formatted(
                name, measure.formatted("tallyhouse_one"), measure.formatted("cast_to_type(tallyhouse_one, target)"));
    }

    /** @param found for each operand, all the types that it has */
    void respell(Meeting meeting, List<List<Typed>> found) {
        if (meeting.form() == Form.RECURSION) {
            guardColumns(meeting, found.getFirst());
            return;
        }
        if (found.stream().anyMatch(ExactOperands::isMixed)) {
            RefusedForms.refuseIf(
                    meeting.form() == Form.TEXT
                            && found.getFirst().stream()
                                    .anyMatch(each -> each.type().kind() == Kind.JSON),
                    "COLUMNS over both JSON and other types, where text is wanted; name the JSON by itself");
            List<ValueType> all =
                    found.stream().flatMap(List::stream).map(Typed::type).toList();
            RefusedForms.refuseIf(
                    all.stream().anyMatch(one -> one.isTextual() && all.stream().anyMatch(one::mayBeChangedBy))
                            && meeting.operands().stream()
                                    .anyMatch(each ->
                                            !each.mayBeText() && each.string().isEmpty()),
                    "COLUMNS over both text and other types, beside a number or a date; compare each by its name");
            return;
        }
        List<ValueType> types =
                found.stream().map(each -> each.getFirst().type()).toList();
        if (JsonTexts.joinsAfterSorting(meeting, types.getFirst())) {
            JsonTexts.joinAfterSorting(meeting.node(), text);
            return;
        }
        List<UnaryOperator<String>> forms = switch (meeting.form()) {
            case PATTERN -> asText(types);
            case TEXT -> JsonTexts.forms(meeting, types.getFirst());
            case CHOICE -> asJson(meeting, types);
            case EXTREME -> ordered(meeting, types);
            case DEFAULT -> withRoomForDefault(meeting, types);
            case ORDER, ORDER_OF_GROUPS ->
                types.getFirst().holdsJson() ? List.of(key -> sortKey(key, types.getFirst())) : List.of();
            case SORTED_LIST -> sorted(meeting, types.getFirst());
            case RANKED -> refuseJson(types.getFirst());
            case REMAINDER -> withSameDecimals(types);
            case SUBQUERY -> comparedByColumn(meeting, types);
            default -> compared(meeting, types);
        };
        if (!forms.isEmpty()) {
            meeting.respell(forms, text);
        }
    }

    private static boolean isMixed(List<Typed> types) {
        return types.stream().map(each -> each.type().kind()).distinct().count() > 1
                && types.stream().anyMatch(each -> each.type().isTextual());
    }

    private static boolean hasJson(List<ValueType> types) {
        return types.stream().anyMatch(type -> type.kind() == Kind.JSON);
    }

    private static List<UnaryOperator<String>> asText(List<ValueType> types) {
        return !hasJson(types)
                ? List.of()
                : Lists.transform(types, type -> value -> type.kind() == Kind.JSON ? Comparands.textOf(value) : value);
    }

    private List<UnaryOperator<String>> asJson(Meeting choice, List<ValueType> types) {
        return !hasJson(types)
                ? List.of()
                : Streams.<Operand, ValueType, UnaryOperator<String>>zip(
                                choice.operands().stream(),
                                types.stream(),
                                (operand, type) ->
                                        value -> type.kind() == Kind.TEXT ? choices.asJson(operand, value) : value)
                        .toList();
    }

    private static String sortKey(String json) {
        return "tallyhouse_json_key(" + json + ", NULL)";
    }

    /** A value of the same shape, with a key in the place of each part that is JSON. */
    static String sortKey(String value, ValueType type) {
        if (type.kind() != Kind.NESTED || !type.holdsJson()) {
            return type.holdsJson() ? sortKey(value) : value;
        }
        if (type.isList() || type.id().equals("MAP")) {
            return "list_transform(%s, lambda tallyhouse_part: %s)"
                    .formatted(
                            type.isList() ? value : "map_entries(" + value + ")",
                            sortKey("tallyhouse_part", type.element()));
        }
        List<String> keys = new ArrayList<>();
        type.parts()
                .forEach(field ->
                        keys.add(sortKey("struct_extract_at(tallyhouse_part, %d)".formatted(keys.size() + 1), field)));
        return "list_transform([%s], lambda tallyhouse_part: CASE WHEN tallyhouse_part IS NOT NULL THEN row(%s) END)[1]"
                .formatted(value, String.join(", ", keys));
    }

    private List<UnaryOperator<String>> ordered(Meeting call, List<ValueType> types) {
        if (types.getFirst().holdsJson() && SyntaxTree.function(call.node()).matches("min|max")) {
            call.respell(List.of(value -> value + ", " + sortKey(value, types.getFirst())), text);
            text.replace(call.node(), text.callOf(call.node(), "arg_" + SyntaxTree.function(call.node()), 0));
            return List.of();
        }
        types.forEach(ExactOperands::refuseNestedJson);
        if (hasJson(types)) {
            List<String> items = new ArrayList<>();
            for (UnaryOperator<String> form : asJson(call, types)) {
                items.add(form.apply(
                        text.operand(call.operands().get(items.size()).node())));
            }
            text.replace(
                    call.node(),
                    "tallyhouse_%s([%s])".formatted(SyntaxTree.function(call.node()), String.join(", ", items)));
        }
        return List.of();
    }

    static void refuseNestedJson(ValueType ordered) {
        RefusedForms.refuseIf(
                ordered.kind() == Kind.NESTED && ordered.holdsJson(),
                "this order of lists or structs that have JSON inside; cast the JSON, or use ORDER BY");
    }

    private List<UnaryOperator<String>> sorted(Meeting call, ValueType list) {
        refuseNestedJson(list.element());
        if (!list.isList() || list.element().kind() != Kind.JSON) {
            return List.of();
        }
        String function = SyntaxTree.function(call.node());
        if (function.matches("list_(min|max)")) {
            text.replace(
                    call.node(),
                    "tallyhouse_%s%s"
                            .formatted(
                                    function.endsWith("min") ? "least" : "greatest",
                                    text.operand(call.operands().getFirst().node())));
            return List.of();
        }
        call.respell(List.of(items -> "tallyhouse_keyed" + items), text);
        if (function.endsWith("sort")) {
            text.replace(call.node(), "tallyhouse_unkeyed" + text.operand(call.node()));
        }
        return List.of();
    }

    /** A median lies between two numbers, and so needs a type for them. */
    private static List<UnaryOperator<String>> refuseJson(ValueType values) {
        RefusedForms.refuseIf(
                values.holdsJson(), "a median, a quantile or the n least or greatest of JSON; cast it to a number");
        return List.of();
    }

    private List<UnaryOperator<String>> withRoomForDefault(Meeting call, List<ValueType> types) {
        boolean isElement = SyntaxTree.function(call.node()).endsWith("resize");
        ValueType type = isElement ? types.getFirst().element() : types.getFirst();
        JsonNode constant =
                SyntaxTree.withoutCasts(call.operands().getLast().node()).path("literal");
        boolean isWhole = constant.path("kind").asText().equals("NULL_LITERAL")
                || constant.path("text").asText().matches("-?\\d+(\\.0*)?");
        if (isWhole || !types.getLast().mayBeChangedBy(type)) {
            return List.of();
        }
        Operand last = call.operands().getLast();
        Optional<String> quoted = last.string().filter(PostgresConstants.NUMBER.asMatchPredicate());
        if ((types.getLast().isTextual() && quoted.isEmpty()) || types.getLast().mayLoseHalfDayIn(type)) {
            return List.of(UnaryOperator.identity(), value -> guarded(value, types.getLast(), type));
        }
        String other = (isElement ? "[%s]" : "%s").formatted(quoted.orElseGet(() -> text.operand(last.node())));
        return List.of(value -> "(CASE WHEN true THEN %s ELSE %s END)".formatted(value, other), value -> value);
    }

    /** If two decimals need over 38 digits between them, DuckDB takes the remainder of doubles. */
    private static List<UnaryOperator<String>> withSameDecimals(List<ValueType> types) {
        int scale = types.stream().mapToInt(ValueType::scale).max().orElse(0);
        boolean isWide = scale > 0
                && types.stream().allMatch(type -> type.kind() == Kind.EXACT)
                && types.stream().anyMatch(type -> type.wholeDigits() + scale > Numerics.DIGITS);
        return Collections.nCopies(isWide ? types.size() : 0, value -> SharedTypes.raised(value, scale));
    }

    /** A product that recurs has no type that holds all its values. */
    private void guardColumns(Meeting recursion, List<Typed> columns) {
        if (columns.stream().anyMatch(column -> column.type().mayBeChangedBy(column.target()))) {
            List<String> items = new ArrayList<>();
            for (Typed column : columns) {
                items.add(guarded("#" + (items.size() + 1), column.type(), column.target()));
            }
            recursion.select(items, text);
        }
    }

    private static String guarded(String given, ValueType type, ValueType target) {
        String value = type.mayLoseHalfDayIn(target) ? TextCasts.withoutHalfDay(given, false) : given;
        if (!type.mayBeRoundedBy(target)) {
            return value;
        }
        RefusedForms.refuseIf(
                target.kind() == Kind.NESTED,
                "a default or a recursive row that has more decimals than the list or struct before it; cast both to one type");
        return "tallyhouse_unrounded_%s(%s, NULL::%s)"
                .formatted(target.kind() == Kind.TIME ? "time" : "number", value, target.name());
    }

    private List<UnaryOperator<String>> comparedByColumn(Meeting test, List<ValueType> types) {
        int count = types.size() / 2;
        List<UnaryOperator<String>> forms = new ArrayList<>(Collections.nCopies(2 * count, UnaryOperator.identity()));
        boolean isChanged = false;
        for (int at = 0; at < count; at++) {
            List<Operand> pair =
                    List.of(test.operands().get(at), test.operands().get(count + at));
            List<UnaryOperator<String>> own = new Comparands(
                            new Meeting(test.form(), test.node(), pair),
                            List.of(types.get(at), types.get(count + at)),
                            text,
                            duckDb)
                    .forms();
            if (!own.isEmpty()) {
                forms.set(at, own.getFirst());
                forms.set(count + at, own.getLast());
                isChanged = true;
            }
        }
        return isChanged ? forms : List.of();
    }

    private List<UnaryOperator<String>> compared(Meeting test, List<ValueType> types) {
        JsonNode node = test.node();
        if (SyntaxTree.function(node).equals("contains") && types.getFirst().isTextual()) {
            JsonNode whole = test.operands().getFirst().node();
            Operand sought = test.operands().getLast();
            if (sought.string().orElse("").contains("\"")) {
                return List.of();
            }
            if (types.getFirst().kind() != Kind.JSON || !text.follows(whole, "IN")) {
                return asText(types);
            }
            if (types.getLast().isTextual()) {
                String part = asText(types).getLast().apply(text.operand(sought.node()));
                text.replace(whole, "tallyhouse_searched(%s, %s)".formatted(text.operand(whole), part));
            }
        }
        List<ValueType> elements = new ArrayList<>();
        for (Operand operand : test.operands()) {
            ValueType type = types.get(elements.size());
            if (operand.role() == Role.LIST && !type.isList() && type.kind() != Kind.JSON) {
                return List.of();
            }
            elements.add(operand.role() == Role.LIST && type.isList() ? type.element() : type);
        }
        List<UnaryOperator<String>> forms = new ArrayList<>(new Comparands(test, elements, text, duckDb).forms());
        for (int at = 0; at < forms.size(); at++) {
            if (test.operands().get(at).role() == Role.LIST) {
                String each = forms.get(at).apply("tallyhouse_item");
                String cast = types.get(at).isList() ? "" : "::JSON[]";
                forms.set(at, list -> "list_transform(%s%s, lambda tallyhouse_item: %s)".formatted(list, cast, each));
            }
        }
        return forms;
    }
}
