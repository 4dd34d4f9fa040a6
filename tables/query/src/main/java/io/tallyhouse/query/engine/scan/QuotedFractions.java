package io.tallyhouse.query.engine.scan;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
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
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** DuckDB gives a string its neighbour's type, so that {@code quantity * '0.25'} is zero. Such a string is made a number. */
final class QuotedFractions {
    private static final int MAX_ROUNDS = 16;
    private static final Pattern NESTED = Pattern.compile("\\s*[\\[{(]");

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
        RefusedForms.refuseIf(
                stringCastsIn(plan).anyMatch(QuotedFractions::roundsAPart),
                "a string with a fraction beside a list or struct that has fewer decimals; write it without quotes, as in [1.6]");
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

    /** The scales that they get, by their places in the text. */
    private static Map<Integer, Integer> roundedIn(Optional<JsonNode> plan) {
        Map<Integer, Integer> rounded = new HashMap<>();
        for (JsonNode cast : stringCastsIn(plan).toList()) {
            JsonNode value = cast.path("children").path(0);
            if (isExact(cast.path("return_type"))
                    && decimals(value.at("/value/value").asText())
                            > cast.path("return_type").findPath("scale").asInt()) {
                rounded.put(
                        value.path("query_location").asInt(),
                        cast.path("return_type").findPath("scale").asInt());
            }
        }
        return rounded;
    }

    /** The implicit ones, which have the place of their operand. */
    private static Stream<JsonNode> stringCastsIn(Optional<JsonNode> plan) {
        return plan.stream()
                .flatMap(QuotedFractions::partsOf)
                .filter(cast -> cast.path("type").asText().equals("OPERATOR_CAST")
                        && cast.at("/children/0/value/type/id").asText().equals("VARCHAR")
                        && cast.path("query_location").equals(cast.at("/children/0/query_location")));
    }

    private static boolean roundsAPart(JsonNode cast) {
        int decimals = decimalsWithin(cast.at("/children/0/value/value").asText());
        return partsOf(cast.path("return_type"))
                .anyMatch(type ->
                        isExact(type) && decimals > type.at("/type_info/scale").asInt());
    }

    private static Stream<JsonNode> partsOf(JsonNode whole) {
        return Streams.stream(Traverser.<JsonNode>forTree(parent -> parent).depthFirstPreOrder(whole));
    }

    private static boolean isExact(JsonNode type) {
        return type.path("id").asText().matches("DECIMAL|.*INT|U?INTEGER");
    }

    /** The most that a number has in the text of a list, a struct or a map. */
    private static int decimalsWithin(String text) {
        return !NESTED.matcher(text).lookingAt()
                ? 0
                : PostgresConstants.NUMBER
                        .matcher(text)
                        .results()
                        .mapToInt(number -> decimals(number.group()))
                        .max()
                        .orElse(0);
    }

    private static boolean hasOneWithNoCast(JsonNode node) {
        if (node.has("literal")) {
            String text = node.at("/literal/text").asText();
            return node.at("/literal/kind").asText().equals("STRING")
                    && (decimals(text) > 0 || decimalsWithin(text) > 0);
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
