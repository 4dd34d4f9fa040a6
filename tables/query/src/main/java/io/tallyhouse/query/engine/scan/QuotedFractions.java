package io.tallyhouse.query.engine.scan;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Iterables;
import com.google.common.graph.Traverser;
import io.tallyhouse.query.engine.syntax.PostgresConstants;
import io.tallyhouse.query.engine.syntax.RefusedForms;
import io.tallyhouse.query.engine.syntax.Sql;
import java.math.BigDecimal;
import java.util.Comparator;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;

/** DuckDB gives a string its neighbour's type, so that {@code quantity * '0.25'} is zero. Such a string is made a number. */
final class QuotedFractions {
    private static final int MAX_ROUNDS = 16;

    private boolean isSuspect;

    void notice(JsonNode tree) {
        isSuspect |= hasOneWithNoCast(tree);
    }

    /** @param plans gives a query's plan as it is bound */
    String mended(String query, Function<String, Optional<JsonNode>> plans) {
        String mended = query;
        // A plan has an expression only once, so each round can uncover another copy.
        for (int round = 0; isSuspect; round++) {
            Map<Integer, String> rounded = roundedIn(plans.apply(mended));
            if (rounded.isEmpty()) {
                break;
            }
            String next = unquoted(mended, rounded);
            // Such a string stands in a view, or is quoted in another way.
            RefusedForms.refuseIf(
                    next.equals(mended) || round == MAX_ROUNDS,
                    "the string '%s' beside a number that has fewer decimals; write it without quotes"
                            .formatted(Iterables.getLast(rounded.values())));
            mended = next;
        }
        return mended;
    }

    private static String unquoted(String query, Map<Integer, String> strings) {
        // The plan counts bytes.
        StringBuilder bytes = new StringBuilder(new String(query.getBytes(UTF_8), ISO_8859_1));
        strings.forEach((at, text) -> {
            String quoted = Sql.string(text);
            if (bytes.indexOf(quoted, at) == at) {
                bytes.replace(at, at + quoted.length(), "(" + new BigDecimal(text.strip()).toPlainString() + ")");
            }
        });
        return new String(bytes.toString().getBytes(ISO_8859_1), UTF_8);
    }

    /** By their places in the text, the last first. An implicit cast has the place of its operand. */
    private static Map<Integer, String> roundedIn(Optional<JsonNode> plan) {
        Map<Integer, String> rounded = new TreeMap<>(Comparator.reverseOrder());
        for (JsonNode cast : Traverser.<JsonNode>forTree(parent -> parent)
                .depthFirstPreOrder(plan.stream().toList())) {
            JsonNode value = cast.path("children").path(0);
            if (cast.path("type").asText().equals("OPERATOR_CAST")
                    && value.at("/value/type/id").asText().equals("VARCHAR")
                    && cast.path("query_location").equals(value.path("query_location"))
                    && cast.at("/return_type/id").asText().matches("DECIMAL|.*INT|U?INTEGER")
                    && decimals(value.at("/value/value").asText())
                            > cast.path("return_type").findPath("scale").asInt()) {
                rounded.put(
                        value.path("query_location").asInt(),
                        value.at("/value/value").asText());
            }
        }
        return rounded;
    }

    private static boolean hasOneWithNoCast(JsonNode node) {
        if (node.has("literal")) {
            return node.at("/literal/kind").asText().equals("STRING")
                    && decimals(node.at("/literal/text").asText()) > 0;
        }
        return !(node.has("type_expr") && node.path("child").has("literal"))
                && Iterables.any(node, QuotedFractions::hasOneWithNoCast);
    }

    private static int decimals(String text) {
        return PostgresConstants.NUMBER.matcher(text.strip()).matches()
                ? new BigDecimal(text.strip()).stripTrailingZeros().scale()
                : 0;
    }
}
