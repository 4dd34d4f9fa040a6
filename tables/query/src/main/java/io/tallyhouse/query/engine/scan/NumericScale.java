package io.tallyhouse.query.engine.scan;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Streams;
import com.google.common.graph.Traverser;
import io.tallyhouse.query.engine.sandbox.Sandbox;
import io.tallyhouse.query.engine.syntax.Numerics;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.apache.iceberg.types.Types;

/**
 * Gives a statement's bare numerics the most decimals that leave room for its products, which have those of all their factors.
 * They share one scale, so that equal casts stay equal.
 */
final class NumericScale {
    private static final List<Integer> SCALES = List.of(Numerics.MOST_DECIMALS, Numerics.COLUMN_DECIMALS, 6);

    private final Sandbox sandbox;
    private boolean hasCasts;
    private boolean multiplies;

    NumericScale(Sandbox sandbox) {
        this.sandbox = sandbox;
    }

    void notice(JsonNode tree) {
        List<String> functions = tree.findValuesAsText("function_name");
        hasCasts |= functions.stream().anyMatch(name -> name.startsWith(Numerics.CAST));
        multiplies |= functions.contains("*") || functions.contains("multiply");
    }

    /** Runs steps that plan the statement only for its types. */
    <T> T whileTyping(Supplier<T> steps) {
        if (!hasCasts) {
            return steps.get();
        }
        sandbox.post(Numerics.STAND_IN);
        T result = steps.get();
        sandbox.post(Numerics.CONVERSION);
        return result;
    }

    /** @param plan the statement's, with the present scale; empty if it has none */
    void settle(int most, Predicate<Predicate<Types.DecimalType>> reads, Supplier<Optional<JsonNode>> plan) {
        if (hasCasts) {
            sandbox.post(Numerics.scale(multiplies ? roomiest(most, plan) : most));
            if (reads.test(type -> type.precision() == Numerics.DIGITS
                    && type.scale() >= Numerics.COLUMN_DECIMALS
                    && type.scale() < Numerics.MOST_DECIMALS)) {
                sandbox.post(Numerics.asStored(true));
            }
        }
    }

    private int roomiest(int most, Supplier<Optional<JsonNode>> plan) {
        Optional<List<Integer>> least = productScales(Numerics.LEAST_DECIMALS, plan);
        if (least.isEmpty()) {
            return Numerics.COLUMN_DECIMALS;
        }
        return SCALES.stream()
                .filter(scale -> scale <= most)
                .filter(scale -> productScales(scale, plan)
                        .filter(products -> haveRoom(products, least.get(), scale))
                        .isPresent())
                .findFirst()
                .orElse(Numerics.LEAST_DECIMALS);
    }

    /** A product keeps sixteen digits before its point, or eight if decimals are scarce. One with no bare factor does not count. */
    private static boolean haveRoom(List<Integer> products, List<Integer> least, int scale) {
        int limit = scale > Numerics.COLUMN_DECIMALS ? 22 : 30;
        return Streams.zip(products.stream(), least.stream(), (now, before) -> now <= Math.max(limit, before))
                .allMatch(fits -> fits);
    }

    private Optional<List<Integer>> productScales(int scale, Supplier<Optional<JsonNode>> plan) {
        sandbox.post(Numerics.scale(scale));
        return plan.get()
                .map(tree -> Streams.stream(
                                Traverser.<JsonNode>forTree(parent -> parent).depthFirstPreOrder(tree))
                        .filter(call -> call.at("/qname/path/2").asText().matches("\\*|multiply"))
                        .map(call -> call.path("return_type").findPath("scale").asInt())
                        .toList());
    }
}
