package io.tallyhouse.query.engine.syntax;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Lists;
import com.google.common.graph.Traverser;
import io.tallyhouse.query.engine.syntax.Meeting.Form;
import io.tallyhouse.query.engine.syntax.Meeting.Operand;
import io.tallyhouse.query.engine.syntax.Meeting.Role;
import io.tallyhouse.query.engine.syntax.TypeProbe.Typed;
import io.tallyhouse.query.engine.syntax.ValueType.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Puts each written cast of text to a date or a time behind its {@link TextCasts check}. A value that is no text is left alone. */
final class TimeCasts {
    private static final Pattern GIVES_NO_TEXT = Pattern.compile(
            "date_?trunc|time_bucket|now|today|to_timestamp|timezone|(try_)?strptime|make_(date|time.*)|epoch_ms|last_day|tallyhouse_zoned");
    private static final Pattern TRANSFORM = Pattern.compile("(from_json|json_transform)(_strict)?");

    /** A field's name is followed by a space, or is quoted. */
    private static final Pattern TIME_IN_TYPE =
            Pattern.compile("\"[^\"]*\"|'[^']*'|\\b(DATE|TIME\\w*(?: WITH TIME ZONE)?)(?=[\\[,)]|$)");

    private TimeCasts() {}

    /** For a nested type, the cast itself is a second operand, since only its parts tell which texts stay text. */
    static Stream<Meeting> in(JsonNode cast) {
        Operand value = new Operand(Role.VALUE, cast.path("child"));
        if (checksOf(cast).isEmpty() || !value.mayBeText() || givesNoText(value.node())) {
            return Stream.of();
        }
        return Stream.of(new Meeting(
                Form.CAST, cast, isNested(cast) ? List.of(value, new Operand(Role.VALUE, cast)) : List.of(value)));
    }

    static boolean givesNoText(JsonNode value) {
        return GIVES_NO_TEXT.matcher(SyntaxTree.function(value)).matches()
                || value.at("/column_names/0").asText().matches("(?i)current_(date|timestamp)");
    }

    /** @param types for each operand, all that it has. There are none if DuckDB computes the cast before it plans. */
    static void respell(Meeting meeting, List<List<Typed>> types, Respelling text) {
        JsonNode cast = meeting.node();
        JsonNode value = cast.path("child");
        List<ValueType> given = types.isEmpty() ? List.of() : Lists.transform(types.getFirst(), Typed::type);
        boolean isAllText = !given.isEmpty() && given.stream().allMatch(type -> type.kind() == Kind.TEXT);
        boolean isTriedJson = cast.path("try_cast").asBoolean()
                && !given.isEmpty()
                && given.stream().allMatch(type -> type.kind() == Kind.JSON);
        if (!isNested(cast) && (isAllText || isTriedJson)) {
            // TRY_CAST then gives NULL, as for any text that it cannot read.
            String operand = text.operand(value);
            text.replace(
                    value,
                    checksOf(cast).getFirst().spoilt(isAllText ? operand + "::VARCHAR" : Comparands.textOf(operand)));
        } else if (given.isEmpty()
                ? value.findValue("column_names") == null
                : given.stream()
                        .anyMatch(type ->
                                isRead(type, cast, types.getLast().getFirst().type()))) {
            TextCasts.guard(cast, checksOf(cast), text);
        }
    }

    /** Guards what needs no types: a constant, and a call that casts its first argument to what its second describes. */
    static void respell(JsonNode node, Respelling text, UnaryOperator<String> duckDb) {
        String function = SyntaxTree.function(node);
        boolean isChained = node.path("arguments").size() == 1 && node.has("schema");
        if (node.path("child").has("literal")) {
            judgeConstant(node, text);
        } else if (isChained || node.path("arguments").size() == 2) {
            JsonNode description = SyntaxTree.arguments(node).getLast();
            List<String> guards = function.equals("cast_to_type")
                    ? Stream.of(TextCasts.HALF_DAY, TextCasts.ZONE)
                            .map(check -> "tallyhouse_no_%s(%s)".formatted(check, text.operand(description)))
                            .toList()
                    : TRANSFORM.matcher(function).matches() ? guardsFor(description, text, duckDb) : List.of();
            if (!guards.isEmpty() && isChained) {
                text.replace(node, text.callOf(node, String.join(".", guards) + "." + function, 0));
            } else if (!guards.isEmpty()) {
                JsonNode value = SyntaxTree.arguments(node).getFirst();
                text.replace(value, "(%s.%s)".formatted(text.operand(value), String.join(".", guards)));
            }
        }
    }

    /** For a query whose operands could not be probed. */
    static void refuseUnguarded(JsonNode plan) {
        for (JsonNode cast : Traverser.<JsonNode>forTree(parent -> parent).depthFirstPreOrder(plan)) {
            JsonNode value = cast.at("/children/0");
            RefusedForms.refuseIf(
                    SyntaxTree.type(cast).equals("OPERATOR_CAST")
                            && !value.has("value")
                            && ValueType.of(value)
                                    .hasPartsThat(
                                            ValueType.of(cast),
                                            (from, to) -> mayHoldText(from)
                                                    && TextCasts.ofTime(to.id())
                                                            .filter(check -> !check.isGuardedIn(cast))
                                                            .isPresent()),
                    "some texts that are cast to a date or a time in this statement; use strptime");
        }
    }

    private static void judgeConstant(JsonNode cast, Respelling text) {
        String constant = cast.at("/child/literal/text").asText();
        for (TextCasts check : checksOf(cast)) {
            if (isNested(cast)) {
                check.refuse(constant);
            } else if (check != TextCasts.ZONE && check.misreads(constant)) {
                if (!cast.path("try_cast").asBoolean()) {
                    check.refuse(constant);
                }
                text.replace(cast.path("child"), "NULL");
            }
        }
    }

    /** DuckDB spells out the structure's type, in which a time has only one name. The same type with texts shows what it reads. */
    private static List<String> guardsFor(JsonNode structure, Respelling text, UnaryOperator<String> duckDb) {
        JsonNode literal = SyntaxTree.withoutCasts(structure).path("literal");
        if (literal.isObject() && !literal.path("text").asText().matches("(?is).*(date|time|\\\\u).*")) {
            return List.of();
        }
        Set<JsonNode> parameters = structure.findValues("lhs").stream()
                .flatMap(lambda -> firstNames(lambda).stream())
                .collect(Collectors.toSet());
        RefusedForms.refuseIf(
                !parameters.containsAll(firstNames(structure)),
                "a structure of JSON that is given by a name; write it out");
        String type = duckDb.apply("SELECT typeof(from_json('null', %s))".formatted(text.operand(structure)));
        TypeLimits.check(List.of(type));
        List<String> times = new ArrayList<>();
        String asText = TIME_IN_TYPE.matcher(type).replaceAll(part -> {
            if (part.group(1) == null) {
                return "$0";
            }
            times.add(part.group(1));
            return "VARCHAR";
        });
        return TextCasts.ofTimes(times).stream()
                .map(check -> "tallyhouse_no_%s_in(%s, to_json(%s))"
                        .formatted(check, text.operand(structure), Sql.string(asText)))
                .toList();
    }

    private static List<JsonNode> firstNames(JsonNode expression) {
        return Lists.transform(expression.findValues("column_names"), names -> names.path(0));
    }

    private static boolean isRead(ValueType given, JsonNode cast, ValueType target) {
        return isNested(cast)
                ? given.id().equals("VARIANT")
                        || given.hasPartsThat(
                                target,
                                (from, to) -> mayHoldText(from)
                                        && TextCasts.ofTime(to.id()).isPresent())
                : mayHoldText(given);
    }

    private static boolean mayHoldText(ValueType type) {
        return type.isTextual() || type.id().matches("VARIANT|UNION");
    }

    private static List<TextCasts> checksOf(JsonNode cast) {
        return TextCasts.ofTimes(cast.path("type_expr").findValuesAsText("type_name"));
    }

    private static boolean isNested(JsonNode cast) {
        return cast.path("type_expr").findValuesAsText("type_name").size() > 1;
    }
}
