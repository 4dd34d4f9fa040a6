package io.tallyhouse.query.engine.syntax;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ImmutableList;
import io.tallyhouse.query.engine.syntax.Meeting.Form;
import io.tallyhouse.query.engine.syntax.Meeting.Operand;
import io.tallyhouse.query.engine.syntax.Meeting.Role;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Finds what a SELECT, a window or an aggregate sorts by. A position or an alias stands for an item of the select list. */
final class SortKeys {
    private SortKeys() {}

    static Stream<Meeting> in(JsonNode select) {
        return keysOf(select).flatMap(key -> known(key, select).stream()).flatMap(order -> inParts(order, select));
    }

    /** Those of its window and of its own ORDER BY. */
    static Stream<Meeting> inCall(JsonNode call) {
        return Stream.of("/orders", "/arg_orders", "/order_bys/orders")
                .filter(_ -> call.has("function_name") && !ordersItsValues(call))
                .flatMap(orders -> call.at(orders).valueStream())
                .map(order -> order.path("expression"))
                .flatMap(key -> known(key, call).stream())
                .flatMap(order -> inParts(order, call));
    }

    /** In the tree, WITHIN GROUP gives these their values as an order. */
    static boolean ordersItsValues(JsonNode call) {
        String function = SyntaxTree.function(call);
        return call.at("/order_bys/orders").size() == 1
                && (function.equals("mode") || function.matches("(quantile|percentile)_(disc|cont)"))
                && call.path("arguments").size() == (function.equals("mode") ? 0 : 1);
    }

    /** Whether it is a query with a key that is left to {@link OutputOrders}. */
    static boolean hasUnknown(JsonNode query) {
        return keysOf(query)
                .anyMatch(key -> !query.has("select_list") || known(key, query).isEmpty());
    }

    /** A row that is written out as a key sorts field by field. */
    static Stream<Meeting> byField(Meeting order) {
        JsonNode key = order.node();
        boolean isRow = SyntaxTree.function(key).equals("row") && order.form() == Form.ORDER;
        return !isRow
                ? Stream.of(order)
                : SyntaxTree.arguments(key).stream()
                        .filter(field -> SyntaxTree.parts(field).noneMatch(SortKeys::makesSeveral))
                        .map(field -> new Meeting(Form.ORDER, field, List.of(new Operand(Role.VALUE, field))));
    }

    /** A row that may be a group, or the argument of a DISTINCT aggregate, must stay as it is there. */
    private static Stream<Meeting> inParts(Meeting order, JsonNode query) {
        boolean mayBeRepeated = query.path("distinct").asBoolean()
                || query.has("group_expressions")
                || query.path("aggregate_handling").asText().equals("FORCE_AGGREGATES");
        return mayBeRepeated ? Stream.of(order) : byField(order);
    }

    private static Stream<JsonNode> keysOf(JsonNode query) {
        return query.path("modifiers")
                .valueStream()
                .flatMap(each -> each.path("orders").valueStream())
                .map(order -> order.path("expression"));
    }

    private static Optional<Meeting> known(JsonNode key, JsonNode query) {
        boolean groupsByAll = query.path("aggregate_handling").asText().equals("FORCE_AGGREGATES");
        return meaning(key, ImmutableList.copyOf(query.path("select_list")))
                .filter(_ -> key.findValue(Respelling.LENGTH) != null)
                .filter(value -> SyntaxTree.parts(value).noneMatch(SortKeys::makesSeveral))
                .filter(value -> !SyntaxTree.draws(value))
                .filter(value -> !groupsByAll || isField(value) || isAggregate(value))
                .map(value -> new Meeting(
                        groupsByAll && isField(value) ? Form.ORDER_OF_GROUPS : Form.ORDER,
                        key,
                        List.of(new Operand(Role.VALUE, value))));
    }

    private static Optional<JsonNode> meaning(JsonNode key, List<JsonNode> items) {
        if (key.has("literal") || SyntaxTree.type(key).equals("POSITIONAL_REFERENCE")) {
            int position = key.at("/literal/text").asInt(key.path("index").asInt());
            return items.stream()
                    .takeWhile(item -> SyntaxTree.parts(item).noneMatch(SortKeys::makesSeveral))
                    .skip(position > 0 ? position - 1 : items.size())
                    .findFirst();
        }
        if (key.path("column_names").size() != 1) {
            return Optional.of(key);
        }
        List<JsonNode> named = items.stream()
                .filter(item -> SharedTypes.nameOf(item).equals(SharedTypes.nameOf(key)))
                .toList();
        boolean mayBeBehindStar = items.stream()
                .flatMap(SyntaxTree::parts)
                .anyMatch(part -> part.has("replace_list") || part.has("rename_list") || part.has("columns"));
        return Stream.concat(named.reversed().stream().filter(item -> item.has("alias")), named.stream())
                .findFirst()
                .or(() -> Optional.of(key).filter(_ -> !mayBeBehindStar));
    }

    private static boolean makesSeveral(JsonNode part) {
        return SyntaxTree.type(part).equals("STAR") || SyntaxTree.function(part).equals("unnest");
    }

    private static boolean isField(JsonNode value) {
        return SyntaxTree.parts(value)
                .allMatch(part -> part.path("class").asText().matches("|COLUMN_REF|CONSTANT|OPERATOR|LAMBDA")
                        || SyntaxTree.function(part).equals("json_extract"));
    }

    private static boolean isAggregate(JsonNode value) {
        return SyntaxTree.function(value).matches("(arg_?)?(min|max)(_by)?|any_value|first|last|mode");
    }
}
