package io.tallyhouse.query.engine.statement;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Ascii;
import com.google.common.collect.Streams;
import com.google.common.graph.Traverser;
import io.tallyhouse.query.engine.sandbox.Sandbox;
import io.tallyhouse.query.engine.scan.Scans;
import io.tallyhouse.query.engine.syntax.Numerics;
import io.tallyhouse.query.engine.syntax.SharedTypes;
import io.tallyhouse.query.engine.syntax.SyntaxTree;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Where two decimals need over 38 digits between them, DuckDB rounds one, so that {@code coalesce(0.5, total)} can be 1. The
 * plan shows each such cast. Its values are given the decimals that they need, and one that is then too large fails the statement.
 */
final class WideDecimals {
    private static final int MAX_ROUNDS = 64;
    private static final int MAX_TRIALS = 200;

    /** Two types of so many digits always fit into one. */
    private static final int SAFE_DIGITS = 18;

    private final Sandbox sandbox;
    private final Scans scans;

    /** Each comes after those that it reads. */
    private final Map<String, String> views = new LinkedHashMap<>();

    private boolean hasDecimals;
    private boolean mayBeWide;
    private boolean hasMendedViews;

    WideDecimals(Sandbox sandbox, Scans scans) {
        this.sandbox = sandbox;
        this.scans = scans;
    }

    void notice(JsonNode tree) {
        for (JsonNode node : Traverser.<JsonNode>forTree(parent -> parent).depthFirstPreOrder(tree)) {
            if (node.has("function_name")) {
                String function = SyntaxTree.function(node);
                boolean isCast = function.startsWith(Numerics.CAST);
                hasDecimals |= isCast;
                mayBeWide |= isCast || function.matches("\\*|multiply|.*(sum|aggr).*");
            } else if (node.has("type_name")) {
                String type = node.path("type_name").asText();
                hasDecimals |= type.matches("(?i)dec(imal)?|numeric");
                mayBeWide |=
                        node.at("/children/0/literal/text").asInt() > SAFE_DIGITS || type.matches("(?i).*(huge|128).*");
            } else if (node.has("literal") && !node.at("/literal/kind").asText().equals("STRING")) {
                hasDecimals |= node.at("/literal/text").asText().contains(".");
                mayBeWide |= node.at("/literal/text").asText().length() > SAFE_DIGITS + 1;
            }
        }
    }

    void declareView(String view, String query) {
        views.put(view, query);
        define(view, query);
    }

    /** Mends the statement's views too, anew for each scale of its bare numerics. Empty if a value would still be rounded. */
    Optional<String> mended(String query) {
        boolean isSuspect =
                scans.readsDecimals(type -> mayBeWide || type.precision() > SAFE_DIGITS) || (mayBeWide && hasDecimals);
        if (hasMendedViews) {
            views.forEach(this::define);
        }
        if (!isSuspect) {
            return Optional.of(query);
        }
        return withViewsMended(SharedTypes.withDescribedMended(
                query, described -> withViewsMended(described).orElse(described)));
    }

    private Optional<String> withViewsMended(String query) {
        if (losses(query).orElse(List.of()).isEmpty()) {
            return Optional.of(query);
        }
        sandbox.post("CREATE MACRO cast_to_type(value, other) AS system.main.cast_to_type(value::VARCHAR, other)");
        Map<String, String> mendedViews = new LinkedHashMap<>();
        views.forEach((view, text) -> exact(text).ifPresent(exact -> {
            mendedViews.put(view, exact);
            define(view, parsed(exact).withoutOwnRounding());
        }));
        Optional<String> mended = exact(query).filter(_ -> mendedViews.size() == views.size());
        sandbox.post("DROP MACRO memory.main.cast_to_type");
        mendedViews.forEach(this::define);
        hasMendedViews = true;
        return mended;
    }

    private Optional<String> exact(String query) {
        SharedTypes written = withSetsMended(parsed(query));
        String probe = written.withoutOwnRounding();
        Map<Integer, Integer> scales = new HashMap<>();
        for (int round = 0; ; round++) {
            Optional<List<JsonNode>> losses = losses(probe);
            if (losses.map(List::isEmpty).orElse(round == 0)) {
                return Optional.of(written.withDecimals(scales));
            }
            SharedTypes groups = parsed(probe);
            Map<Integer, Integer> raised = raised(groups, losses.orElse(List.of()), scales);
            if (raised.isEmpty() || round == MAX_ROUNDS) {
                return Optional.empty();
            }
            scales.putAll(raised);
            probe = groups.withDecimals(raised);
        }
    }

    /** Behind a star, only its name tells a column. */
    private SharedTypes withSetsMended(SharedTypes query) {
        SharedTypes mended = query;
        for (int set = query.unpairedSets().size() - 1; set >= 0; set--) {
            mended = withSetMended(mended, set);
        }
        return mended;
    }

    /** A lost value may have no name, or another than the column that it meets. That one is then found by trial. */
    private SharedTypes withSetMended(SharedTypes query, int set) {
        SharedTypes probe = parsed(query.withoutOwnRounding());
        List<JsonNode> losses = losses(query.withoutOwnRounding()).orElse(List.of());
        Map<String, Integer> named = new HashMap<>();
        losses.stream()
                .filter(loss -> loss.has("alias"))
                .forEach(loss ->
                        named.merge(Ascii.toLowerCase(loss.path("alias").asText()), lostScale(loss), Math::max));
        Stream<Map<String, Integer>> trials = losses.stream()
                .map(WideDecimals::lostScale)
                .distinct()
                .sorted()
                .flatMap(scale -> query.itemNames().stream().map(name -> Map.of(name, scale)));
        return Stream.concat(Stream.of(named).filter(scales -> !scales.isEmpty()), trials)
                .limit(MAX_TRIALS)
                .filter(scales -> losses(probe.withDecimalsByName(set, scales))
                                .orElse(losses)
                                .size()
                        < losses.size())
                .findFirst()
                .map(scales -> parsed(query.withDecimalsByName(set, scales)))
                .orElse(query);
    }

    /** The groups that need more decimals than they were given. Some casts have no place in the text, so theirs is found by trial. */
    private Map<Integer, Integer> raised(SharedTypes groups, List<JsonNode> losses, Map<Integer, Integer> given) {
        Map<Integer, Integer> raised = new HashMap<>();
        for (JsonNode loss : losses) {
            groups.groupsAt(loss)
                    .filter(group -> given.getOrDefault(group, 0) < lostScale(loss))
                    .forEach(group -> raised.merge(group, lostScale(loss), Math::max));
        }
        if (!raised.isEmpty()) {
            return raised;
        }
        return losses.stream()
                .map(WideDecimals::lostScale)
                .distinct()
                .sorted()
                .flatMap(scale -> IntStream.range(0, groups.count()).mapToObj(group -> Map.of(group, scale)))
                .limit(MAX_TRIALS)
                .filter(trial ->
                        losses(groups.withDecimals(trial)).orElse(losses).size() < losses.size())
                .findFirst()
                .orElse(Map.of());
    }

    /** The casts to 38 digits that drop decimals. Empty if the query has no plan. */
    private Optional<List<JsonNode>> losses(String query) {
        return scans.planAsBound(query)
                .map(plan -> Streams.stream(
                                Traverser.forTree(WideDecimals::parts).depthFirstPreOrder(plan))
                        .filter(cast -> cast.path("type").asText().equals("OPERATOR_CAST") && lostScale(cast) > 0)
                        .toList());
    }

    /** A recursive query casts its rows to the types of its first part, as a table would. */
    private static Iterable<JsonNode> parts(JsonNode node) {
        if (!node.path("type").asText().equals("LOGICAL_RECURSIVE_CTE")
                || !node.at("/children/1/type").asText().equals("LOGICAL_PROJECTION")) {
            return node;
        }
        return Streams.concat(
                        List.of(node.at("/children/0"), node.at("/children/1/children")).stream(),
                        node.at("/children/1/expressions").valueStream().flatMap(JsonNode::valueStream))
                .toList();
    }

    /** The scale of the cast's value if it is cut, and otherwise zero. */
    private static int lostScale(JsonNode cast) {
        JsonNode value = cast.at("/children/0");
        List<JsonNode> before =
                (value.has("return_type") ? value.path("return_type") : value.at("/value/type")).findParents("width");
        List<JsonNode> after = cast.path("return_type").findParents("width");
        JsonNode constant = value.at("/value/value");
        if (constant.isIntegralNumber() && constant.asLong() == 0) {
            return 0;
        }
        return IntStream.range(0, before.size() == after.size() ? after.size() : 0)
                .filter(at -> after.get(at).path("width").asInt() == Numerics.DIGITS
                        && after.get(at).path("scale").asInt()
                                < before.get(at).path("scale").asInt())
                .map(at -> before.get(at).path("scale").asInt())
                .max()
                .orElse(0);
    }

    private SharedTypes parsed(String query) {
        return new SharedTypes(query, sandbox::run);
    }

    private void define(String view, String query) {
        sandbox.post("CREATE OR REPLACE VIEW %s AS FROM (%s)".formatted(view, query));
    }
}
