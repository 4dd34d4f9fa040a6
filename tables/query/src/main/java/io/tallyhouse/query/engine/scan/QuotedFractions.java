package io.tallyhouse.query.engine.scan;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Iterables;
import com.google.common.graph.Traverser;
import io.tallyhouse.query.engine.syntax.PostgresConstants;
import io.tallyhouse.query.engine.syntax.RefusedForms;
import io.tallyhouse.query.engine.syntax.SharedTypes;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/** DuckDB gives a string its neighbour's type, so that {@code quantity * '0.25'} is zero. Such a string is made a number. */
final class QuotedFractions {
    private static final int MAX_ROUNDS = 16;

    private final UnaryOperator<String> duckDb;
    private final Function<String, Optional<JsonNode>> plans;
    private boolean isSuspect;

    /** @param plans gives a query's plan as it is bound */
    QuotedFractions(UnaryOperator<String> duckDb, Function<String, Optional<JsonNode>> plans) {
        this.duckDb = duckDb;
        this.plans = plans;
    }

    void notice(JsonNode tree) {
        isSuspect |= hasOneWithNoCast(tree);
    }

    String mended(String query) {
        if (!isSuspect) {
            return query;
        }
        String mended = SharedTypes.withDescribedMended(query, this::mended);
        Optional<JsonNode> plan = plans.apply(mended);
        // A plan has an expression only once, so each round can uncover another copy.
        for (int round = 0; ; round++) {
            Map<Integer, Integer> rounded = roundedIn(plan);
            if (rounded.isEmpty()) {
                return mended;
            }
            SharedTypes values = new SharedTypes(mended, duckDb);
            String next = values.unquoted(rounded, false);
            plan = plans.apply(next);
            if (plan.isEmpty()) {
                next = values.unquoted(rounded, true);
                plan = plans.apply(next);
            }
            RefusedForms.refuseIf(
                    next.equals(mended) || round == MAX_ROUNDS,
                    "this quoted fraction beside a number that has fewer decimals; write it without quotes");
            mended = next;
        }
    }

    /** The scales that they get, by their places in the text. An implicit cast has the place of its operand. */
    private static Map<Integer, Integer> roundedIn(Optional<JsonNode> plan) {
        Map<Integer, Integer> rounded = new HashMap<>();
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
                        cast.path("return_type").findPath("scale").asInt());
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
