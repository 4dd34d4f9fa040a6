package io.tallyhouse.query.engine.syntax;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Ascii;
import java.util.regex.Pattern;

/** What can give a query another answer over the same rows: the clock, chance, and the state of its process. */
public final class VaryingForms {
    private static final Pattern FUNCTION = Pattern.compile(
            "now|today|ago|age|(get_)?current_.*|transaction_timestamp|txid_current|pg_.*|getvariable|in_search_path"
                    + "|random|setseed|(gen_random_)?uuid(v.)?|(next|curr|set)val|sleep_ms|stats|vector_type|write_log|tallyhouse_draw.*");

    /** These need no parentheses. */
    private static final Pattern KEYWORD = Pattern.compile("current_(date|time|timestamp)|localtime(stamp)?");

    private VaryingForms() {}

    public static boolean areIn(JsonNode node) {
        JsonNode names = node.path("column_names");
        if (node.has("sample")
                || node.has("at_clause")
                || (node.has("function_name")
                        && FUNCTION.matcher(SyntaxTree.function(node)).matches())
                || (!names.isEmpty()
                        && KEYWORD.matcher(Ascii.toLowerCase(
                                        names.path(names.size() - 1).asText()))
                                .matches())) {
            return true;
        }
        for (JsonNode part : node) {
            if (part.isContainerNode() && areIn(part)) {
                return true;
            }
        }
        return false;
    }
}
