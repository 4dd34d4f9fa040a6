package io.tallyhouse.iceberg.plan;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.BooleanNode;
import com.fasterxml.jackson.databind.node.DoubleNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.iceberg.Schema;
import org.apache.iceberg.util.JsonUtil;

/**
 * Rewrites a filter from any form in the REST specification to the deprecated one, which alone Iceberg 1.12 parses. The
 * result is for pruning: a test that the older form cannot express gives way to one that keeps every file.
 *
 * @param schemas those that the client may have had, the present one first
 */
record PredicateForms(List<Schema> schemas) {
    private static final Map<String, String> MIRRORED =
            Map.of("lt", "gt", "lt-eq", "gt-eq", "gt", "lt", "gt-eq", "lt-eq", "eq", "eq", "not-eq", "not-eq");

    JsonNode withTerms(JsonNode filter) {
        return rewrite(filter, false);
    }

    private JsonNode rewrite(JsonNode predicate, boolean isNegated) {
        if (!predicate.isObject()) {
            return predicate;
        }
        String type = JsonUtil.getString("type", predicate);
        return switch (type) {
            case "true", "false" -> BooleanNode.valueOf(type.equals("true"));
            case "not" -> node(type).set("child", rewrite(JsonUtil.get("child", predicate), !isNegated));
            case "and", "or" ->
                node(type)
                        .<ObjectNode>set("left", rewrite(JsonUtil.get("left", predicate), isNegated))
                        .set("right", rewrite(JsonUtil.get("right", predicate), isNegated));
            default -> test(type, predicate, isNegated).orElse(BooleanNode.valueOf(!isNegated));
        };
    }

    private Optional<JsonNode> test(String type, JsonNode test, boolean isNegated) {
        if (test.has("term")) {
            checkArgument(
                    !test.has("child") && !test.has("left") && !test.has("right"),
                    "a test has both a term and operands");
            JsonNode term = test.get("term");
            return (term.isTextual() ? Optional.of(term) : term(term)).map(found -> withTerm(test, found));
        }
        return switch (type) {
            case "is-null", "not-null", "is-nan", "not-nan", "in", "not-in" ->
                term(JsonUtil.get("child", test)).map(term -> withTerm(test, term));
            case "eq", "not-eq", "starts-with", "not-starts-with" -> comparison(type, test);
            // In this form, "not less" is true of nulls and NaNs, which Iceberg's negation would leave out.
            case "lt", "lt-eq", "gt", "gt-eq" -> comparison(type, test).filter(_ -> !isNegated);
            default -> Optional.of(test);
        };
    }

    private static JsonNode withTerm(JsonNode test, JsonNode term) {
        ObjectNode rewritten = test.deepCopy();
        rewritten.set("term", term);
        if (test.has("value")) {
            rewritten.set("value", literal(test.get("value"), test.get("value")));
        }
        JsonNode set = test.path("values");
        JsonNode values = set.isObject() ? JsonUtil.get("values", set) : set;
        if (values.isArray()) {
            ArrayNode bare = rewritten.putArray("values");
            values.forEach(value -> bare.add(literal(value, set.isObject() ? set : value)));
        }
        return rewritten;
    }

    private Optional<JsonNode> comparison(String type, JsonNode test) {
        JsonNode left = JsonUtil.get("left", test);
        JsonNode right = JsonUtil.get("right", test);
        return comparison(type, left, right)
                .or(() ->
                        Optional.ofNullable(MIRRORED.get(type)).flatMap(mirrored -> comparison(mirrored, right, left)));
    }

    private Optional<JsonNode> comparison(String type, JsonNode operand, JsonNode constant) {
        return term(operand)
                .filter(_ -> isLiteral(constant))
                .map(term -> withTerm(node(type).set("value", constant), term));
    }

    private Optional<JsonNode> term(JsonNode operand) {
        if (isLiteral(operand)) {
            return Optional.empty();
        }
        if (operand.has("term")) {
            return Optional.of(operand);
        }
        return switch (JsonUtil.getString("type", operand)) {
            case "reference" ->
                (operand.has("id")
                                ? name(JsonUtil.getInt("id", operand))
                                : Optional.of(JsonUtil.getString("name", operand)))
                        .map(TextNode::valueOf);
            case "apply" -> transform(JsonUtil.get("function", operand), JsonUtil.get("arguments", operand));
            default ->
                throw new IllegalArgumentException("an operand is a literal, a reference or a function's application");
        };
    }

    /** Empty if the column has been dropped, or another has had its name. */
    private Optional<String> name(int fieldId) {
        checkArgument(
                schemas.stream().anyMatch(schema -> schema.findField(fieldId) != null),
                "no column has the id %s",
                fieldId);
        return Optional.ofNullable(schemas.getFirst().findColumnName(fieldId))
                .filter(name -> schemas.stream()
                        .map(schema -> schema.findField(name))
                        .allMatch(column -> column == null || column.fieldId() == fieldId));
    }

    /** A function of any other catalog may mean anything, whatever its name. */
    private Optional<JsonNode> transform(JsonNode function, JsonNode arguments) {
        JsonNode identifier = function.path("identifier");
        if (!function.path("catalog").asText().equals("iceberg_functions") || identifier.size() != 1) {
            return Optional.empty();
        }
        String name = identifier.path(0).asText();
        Optional<String> transform = switch (name) {
            case "identity", "year", "month", "day", "hour" -> Optional.of(name).filter(_ -> arguments.size() == 1);
            case "bucket", "truncate" ->
                Optional.of(literal(arguments.path(0), arguments.path(0)))
                        .filter(width -> width.isInt() && arguments.size() == 2)
                        .map(width -> name + "[" + width + "]");
            default -> Optional.empty();
        };
        return transform.flatMap(text -> term(arguments.path(arguments.size() - 1))
                .filter(JsonNode::isTextual)
                .map(column -> node("transform").put("transform", text).set("term", column)));
    }

    private static boolean isLiteral(JsonNode operand) {
        return !operand.isObject() || operand.path("type").asText().equals("literal");
    }

    /** The float 0.1 is another number than the double. */
    private static JsonNode literal(JsonNode literal, JsonNode typed) {
        JsonNode value = literal.isObject() && isLiteral(literal) ? JsonUtil.get("value", literal) : literal;
        return value.isNumber() && typed.path("data-type").asText().equals("float")
                ? DoubleNode.valueOf(value.floatValue())
                : value;
    }

    private static ObjectNode node(String type) {
        return JsonNodeFactory.instance.objectNode().put("type", type);
    }
}
