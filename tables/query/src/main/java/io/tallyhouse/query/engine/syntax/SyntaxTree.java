package io.tallyhouse.query.engine.syntax;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Ascii;
import com.google.common.collect.Streams;
import com.google.common.graph.Traverser;
import java.util.List;
import java.util.stream.Stream;

/** Reads expressions in DuckDB's syntax tree. */
public final class SyntaxTree {
    private SyntaxTree() {}

    static String type(JsonNode node) {
        return node.path("type").asText();
    }

    /** In lower case. Empty for anything but a call. */
    public static String function(JsonNode node) {
        return Ascii.toLowerCase(node.path("function_name").asText());
    }

    public static List<JsonNode> arguments(JsonNode call) {
        return Streams.stream(call.path("arguments"))
                .map(argument -> argument.path("expression"))
                .toList();
    }

    /** All of an expression but its subqueries. */
    static Stream<JsonNode> parts(JsonNode expression) {
        return Streams.stream(Traverser.<JsonNode>forTree(parent -> parent.has("node") ? List.of() : parent)
                .depthFirstPreOrder(expression));
    }

    /** The texts of its constants. */
    static Stream<String> strings(JsonNode expression) {
        return parts(expression)
                .filter(part -> part.has("literal"))
                .map(part -> part.at("/literal/text").asText());
    }

    public static boolean draws(JsonNode expression) {
        return parts(expression).anyMatch(part -> FaultyForms.DRAWS.contains(function(part)));
    }

    static JsonNode withoutCasts(JsonNode expression) {
        return type(expression).equals("OPERATOR_CAST")
                        && !expression.path("try_cast").asBoolean()
                ? withoutCasts(expression.path("child"))
                : expression;
    }

    /** False only for a constant that is not. */
    static boolean mayBeNull(JsonNode expression) {
        return withoutCasts(expression)
                .at("/literal/kind")
                .asText("NULL_LITERAL")
                .equals("NULL_LITERAL");
    }
}
