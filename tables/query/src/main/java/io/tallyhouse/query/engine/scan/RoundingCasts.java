package io.tallyhouse.query.engine.scan;

import static io.tallyhouse.query.engine.syntax.RefusedForms.refuseIf;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Iterables;
import com.google.common.graph.Traverser;
import io.tallyhouse.query.engine.syntax.ExactOperands;
import io.tallyhouse.query.engine.syntax.ExactOperands.Target;
import io.tallyhouse.query.engine.syntax.Numerics;
import io.tallyhouse.query.engine.syntax.SharedTypes;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/**
 * Finds the casts with which DuckDB rounds a value unasked: a text that is compared with a number, the default of lag or lead, and
 * the recursive part of a WITH query. In a plan, such a cast has the place that its operand has in the text.
 */
final class RoundingCasts {
    private static final int MAX_ROUNDS = 16;

    private record Place(long start, int length) {
        static Place of(JsonNode expression, int indent) {
            return new Place(
                    expression.path("query_location").asLong(-1) - indent,
                    expression.path("query_location_length").asInt());
        }
    }

    private final UnaryOperator<String> duckDb;
    private final Function<String, Optional<JsonNode>> plans;
    private boolean isSuspect;

    /** A plan also has places in the texts of macros and views. A query is planned behind more spaces than those have bytes. */
    private int indent = 4096;

    /** @param plans gives a query's plan as it is bound */
    RoundingCasts(UnaryOperator<String> duckDb, Function<String, Optional<JsonNode>> plans) {
        this.duckDb = duckDb;
        this.plans = plans;
    }

    void notice(JsonNode tree) {
        isSuspect = isSuspect || Iterables.any(parts(tree), ExactOperands::isSuspect);
    }

    String mendedView(String query) {
        String mended = mended(query);
        indent += 3 * mended.length();
        return mended;
    }

    String mended(String query) {
        if (!isSuspect) {
            return query;
        }
        String mended = SharedTypes.withDescribedMended(query, this::mended);
        Optional<JsonNode> plan = plan(mended);
        // A plan has an expression only once, so each round can uncover another copy.
        for (int round = 0; plan.isPresent(); round++) {
            Casts casts = new Casts();
            parts(plan.get()).forEach(casts::addThoseOf);
            if (casts.texts.isEmpty() && casts.numbers.isEmpty()) {
                break;
            }
            ExactOperands operands = new ExactOperands(mended, duckDb, at(casts.texts), at(casts.numbers));
            String next = operands.respelled(false);
            if (next.equals(mended)) {
                break;
            }
            refuseIf(round == MAX_ROUNDS, "so many copies of a value that it would round; cast that value");
            plan = plan(next);
            if (plan.isEmpty()) {
                next = operands.respelled(true);
                plan = plan(next);
            }
            mended = next;
        }
        return mended;
    }

    private Optional<JsonNode> plan(String query) {
        return plans.apply(" ".repeat(indent) + query);
    }

    private static Function<JsonNode, Optional<Target>> at(Map<Place, Target> casts) {
        return expression -> Optional.ofNullable(casts.get(Place.of(expression, 0)));
    }

    private static Iterable<JsonNode> parts(JsonNode tree) {
        return Iterables.filter(
                Traverser.<JsonNode>forTree(parent -> parent).depthFirstPreOrder(tree), JsonNode::isObject);
    }

    private static JsonNode typeOf(JsonNode expression) {
        return expression.has("return_type") ? expression.path("return_type") : expression.at("/value/type");
    }

    private static Optional<Target> exact(JsonNode type) {
        int digits = switch (type.path("id").asText()) {
            case "TINYINT", "UTINYINT", "SMALLINT", "USMALLINT", "INTEGER", "UINTEGER" -> 10;
            case "BIGINT" -> 19;
            case "UBIGINT" -> 20;
            case "HUGEINT", "UHUGEINT" -> Numerics.DIGITS;
            case "DECIMAL" -> type.at("/type_info/width").asInt();
            default -> 0;
        };
        return Optional.of(new Target(digits, type.at("/type_info/scale").asInt()))
                .filter(_ -> digits > 0);
    }

    /** Those of one plan. */
    private final class Casts {
        final Map<Place, Target> texts = new HashMap<>();
        final Map<Place, Target> numbers = new HashMap<>();

        void addThoseOf(JsonNode node) {
            String kind = node.path("type").asText(node.path("comparison").asText());
            if (kind.startsWith("COMPARE_")) {
                Iterables.concat(node, node.path("children")).forEach(this::add);
            } else if (kind.equals("WINDOW_LAG") || kind.equals("WINDOW_LEAD")) {
                add(node.at("/children/2"));
            } else if (kind.equals("LOGICAL_RECURSIVE_CTE")) {
                node.at("/children/1/expressions").forEach(this::add);
            }
        }

        private void add(JsonNode cast) {
            if (cast.path("type").asText().equals("OPERATOR_CAST")) {
                exact(typeOf(cast)).ifPresent(target -> add(cast, cast.at("/children/0"), target));
            }
        }

        private void add(JsonNode cast, JsonNode value, Target target) {
            String type = typeOf(value).path("id").asText();
            boolean isText = type.equals("VARCHAR") || type.equals("ENUM");
            boolean mayRound = isText
                    || type.matches("FLOAT|DOUBLE")
                    || typeOf(value).at("/type_info/scale").asInt() > target.scale();
            Place place = Place.of(cast, indent);
            if (mayRound && !isWholeConstant(value) && place.start() >= 0) {
                (isText ? texts : numbers).merge(place, target, Target::and);
            }
        }

        /** A decimal constant is given without its point. */
        private static boolean isWholeConstant(JsonNode value) {
            JsonNode constant = value.at("/value/value");
            return value.path("type").asText().equals("OPERATOR_CAST")
                    ? isWholeConstant(value.at("/children/0"))
                    : value.at("/value/is_null").asBoolean()
                            || constant.asText().matches(constant.isTextual() ? "-?\\d+" : "0");
        }
    }
}
