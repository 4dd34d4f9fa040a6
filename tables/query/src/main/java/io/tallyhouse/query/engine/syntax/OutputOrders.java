package io.tallyhouse.query.engine.syntax;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import com.google.common.graph.Traverser;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Sorts JSON by value where only the plan tells which columns an ORDER BY means, as with ALL, a UNION or a position behind a star.
 * The query is put in a subquery, whose columns can be sorted by their numbers. See journal/bugs/json-numbers-sorted-as-text.md.
 */
public final class OutputOrders {
    private static final List<String> QUERIES =
            List.of("SELECT", "FROM", "WITH", "VALUES", "TABLE", "PIVOT", "UNPIVOT");
    private static final List<String> AFTER_THE_KEYS = List.of("LIMIT", "OFFSET", "FETCH", "FOR", ";");

    /** Places in the text: where a query starts, where its ORDER BY does, and where the keys end. */
    private record Clause(int query, int order, int end) {}

    private final Function<String, Optional<JsonNode>> plans;

    /** @param plans gives a query's plan as it is bound */
    public OutputOrders(Function<String, Optional<JsonNode>> plans) {
        this.plans = plans;
    }

    public static boolean areSuspect(JsonNode tree) {
        return Iterables.any(
                Traverser.<JsonNode>forTree(parent -> parent).depthFirstPreOrder(tree), SortKeys::hasUnknown);
    }

    /** @param query with the keys that {@link SortKeys} knows mended already */
    public String mended(String query) {
        String mended = query;
        List<JsonNode> sorts = sortsIn(query).orElse(List.of());
        int count = clausesIn(query).size();
        for (int at = 0; at < count && sorts.stream().anyMatch(OutputOrders::hasJson); at++) {
            Optional<String> next = withOrderOutside(mended, clausesIn(mended).get(at), sorts);
            Optional<List<JsonNode>> after = next.flatMap(this::sortsIn);
            if (after.isPresent()) {
                mended = next.orElseThrow();
                sorts = after.get();
            }
        }
        RefusedForms.refuseIf(
                sorts.stream().anyMatch(OutputOrders::hasJson),
                "this order by JSON; cast the value, or put the query in a subquery and order by its columns' names");
        return mended;
    }

    /** A plan does not say which clause a sort stands for, so the clause's is the one that changes with it. */
    private Optional<String> withOrderOutside(String query, Clause clause, List<JsonNode> sorts) {
        String rest = query.substring(clause.end());
        List<JsonNode> others = sortsIn(query.substring(0, clause.order()) + "ORDER BY hash(0)" + rest)
                .filter(found -> found.size() == sorts.size())
                .orElse(sorts);
        return IntStream.range(0, sorts.size())
                .filter(at -> hasJson(sorts.get(at)) && !hasJson(others.get(at)))
                .mapToObj(sorts::get)
                .findFirst()
                .filter(keys -> keys.valueStream()
                        .allMatch(key -> SyntaxTree.type(key.path("expression")).equals("BOUND_REF")))
                .map(keys -> "%s SELECT * FROM (%s) ORDER BY %s %s"
                        .formatted(
                                query.substring(0, clause.query()),
                                query.substring(clause.query(), clause.order()),
                                keys.valueStream().map(OutputOrders::byNumber).collect(Collectors.joining(", ")),
                                rest));
    }

    /**
     * A key that the query does not return has a number past its last column, and then there is no plan. A bare number could
     * instead mean an earlier key.
     */
    private static String byNumber(JsonNode key) {
        String column = "#" + (key.at("/expression/index").asInt() + 1);
        return String.join(
                " ",
                isJson(key)
                        ? ExactOperands.sortKey(column, ValueType.of(key.path("expression")))
                        : "coalesce(" + column + ", NULL)",
                key.path("type").asText().equals("DESCENDING") ? "DESC" : "ASC",
                key.path("null_order").asText());
    }

    /** The keys of each. In a correlated subquery, ORDER BY with LIMIT is planned as a window. */
    private Optional<List<JsonNode>> sortsIn(String query) {
        return plans.apply(query)
                .map(plan -> Streams.stream(
                                Traverser.<JsonNode>forTree(parent -> parent).depthFirstPreOrder(plan))
                        .filter(node -> SyntaxTree.type(node).equals("LOGICAL_ORDER_BY")
                                || (node.has("orders")
                                        && node.path("alias").asText().equals("limit_rownum")))
                        .map(sort -> sort.path("orders"))
                        .toList());
    }

    private static boolean hasJson(JsonNode keys) {
        return keys.valueStream().anyMatch(OutputOrders::isJson);
    }

    private static boolean isJson(JsonNode key) {
        return ValueType.of(key.path("expression")).holdsJson();
    }

    private static List<Clause> clausesIn(String query) {
        List<Token> tokens = SqlTokens.of(query).rest();
        return IntStream.range(1, tokens.size() - 2)
                .filter(at -> tokens.get(at).is("ORDER") && tokens.get(at + 1).is("BY"))
                .mapToObj(at -> clauseAt(tokens, at))
                .flatMap(Optional::stream)
                .toList();
    }

    /** Empty for the order of a window or an aggregate, and for one that chooses the rows of DISTINCT ON. */
    private static Optional<Clause> clauseAt(List<Token> tokens, int order) {
        int first = order;
        for (int depth = 0; first > 0 && depth + tokens.get(first - 1).nesting() <= 0; ) {
            depth += tokens.get(--first).nesting();
            if (depth == 0
                    && tokens.get(first).is("DISTINCT")
                    && tokens.get(first + 1).is("ON")) {
                return Optional.empty();
            }
        }
        if (Stream.of("DESCRIBE", "SUMMARIZE").anyMatch(tokens.get(first)::is)) {
            first++;
        }
        int last = order + 2;
        for (int depth = tokens.get(last).nesting(); last + 1 < tokens.size(); last++) {
            Token next = tokens.get(last + 1);
            boolean isClause =
                    !tokens.get(last).is(".") && AFTER_THE_KEYS.stream().anyMatch(next::is);
            if (depth == 0 && (isClause || next.nesting() < 0)) {
                break;
            }
            depth += next.nesting();
        }
        Clause clause = new Clause(
                tokens.get(first).start(),
                tokens.get(order).start(),
                tokens.get(last).end());
        return tokens.subList(first, order).stream()
                .dropWhile(token -> token.is("("))
                .findFirst()
                .filter(word -> QUERIES.stream().anyMatch(word::is))
                .map(_ -> clause);
    }
}
