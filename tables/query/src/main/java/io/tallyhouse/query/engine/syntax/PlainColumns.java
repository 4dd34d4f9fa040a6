package io.tallyhouse.query.engine.syntax;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Ascii;
import io.tallyhouse.query.engine.syntax.Meeting.Form;
import io.tallyhouse.query.engine.syntax.Meeting.Operand;
import io.tallyhouse.query.engine.syntax.Meeting.Role;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Saves a query over one table its {@link TypeProbe}, if the table's schema shows that no text meets another type. */
public final class PlainColumns {
    private static final Set<Form> ONLY_FOR_TEXT = Set.of(
            Form.COMPARISON,
            Form.CAST,
            Form.TEXT,
            Form.CHOICE,
            Form.EXTREME,
            Form.ORDER,
            Form.ORDER_OF_GROUPS,
            Form.RANKED);

    private PlainColumns() {}

    /** @param tree of a query that reads no view */
    public static boolean settleAll(JsonNode tree, boolean hasJson, Predicate<String> isNeverText) {
        JsonNode select = tree.at("/statements/0/node");
        if (!isPlain(select)) {
            return false;
        }
        Set<String> aliases = select.findValuesAsText("alias").stream()
                .map(Ascii::toLowerCase)
                .collect(Collectors.toSet());
        Predicate<Operand> isSettled = operand -> {
            JsonNode names = operand.node().path("column_names");
            String name = Ascii.toLowerCase(names.path(0).asText());
            return operand.role() == Role.VALUE
                    && (!operand.mayBeText()
                            || (names.size() == 1 && !aliases.contains(name) && isNeverText.test(name)));
        };
        return SyntaxTree.parts(select)
                .flatMap(node -> Meeting.at(node).stream())
                .filter(meeting -> meeting.isSuspect(hasJson))
                .allMatch(meeting -> ONLY_FOR_TEXT.contains(meeting.form())
                        && meeting.operands().stream().allMatch(isSettled));
    }

    /** Nothing but the table and the aliases of its items can give a name a meaning there. */
    private static boolean isPlain(JsonNode select) {
        JsonNode table = select.path("from_table");
        return SyntaxTree.type(table).equals("BASE_TABLE")
                && !table.has("column_name_alias")
                && select.at("/cte_map/map").isEmpty()
                && SyntaxTree.parts(select)
                        .noneMatch(part -> part.path("class").asText().matches("SUBQUERY|LAMBDA")
                                || part.has("replace_list")
                                || part.has("rename_list")
                                || part.has("columns")
                                || SyntaxTree.function(part).matches("unnest|unlist|nullif"));
    }
}
