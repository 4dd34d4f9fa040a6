package io.tallyhouse.query.engine.syntax;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Utf8;
import com.google.common.collect.Streams;
import com.google.common.graph.Traverser;
import java.util.HexFormat;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** A client that states no type may send text as bytes. Where text is wanted, DuckDB would put their escapes in its place. */
public final class TextBytes {
    /** The literal of a parameter of bytes. */
    private static final Pattern BYTES = Pattern.compile("CAST\\(unhex\\(\\('((?:\\p{XDigit}{2})*+)'\\)\\) AS BLOB\\)");

    /** Other functions of text refuse bytes. */
    private static final Pattern JOINS = Pattern.compile("(?i)\\|\\||concat");

    private static final Traverser<JsonNode> NODES = Traverser.forTree(parent -> parent);

    private TextBytes() {}

    public static boolean areIn(String sql) {
        return BYTES.matcher(sql).find();
    }

    /** A value that is about to be cast to text. Unless it is bytes, the second form stands for it. */
    public static String decoded(String value, String otherwise) {
        return BYTES.matcher(value).matches()
                ? "decode(%s)".formatted(value)
                : "CASE WHEN typeof((%1$s)) = 'BLOB' THEN decode((%1$s)::VARCHAR::BLOB) ELSE (%2$s)::VARCHAR END"
                        .formatted(value, otherwise);
    }

    /**
     * Decodes each parameter that is joined to a text.
     *
     * @param plans gives a query's plan as it is bound
     */
    public static String mended(String query, Function<String, Optional<JsonNode>> plans) {
        if (!areIn(query) || !JOINS.matcher(query).find()) {
            return query;
        }
        Set<Integer> places = Streams.stream(
                        NODES.depthFirstPreOrder(plans.apply(query).stream().toList()))
                .filter(TextBytes::isImplicitCast)
                .map(cast -> cast.path(Respelling.START).asInt())
                .collect(Collectors.toSet());
        StringBuilder text = new StringBuilder();
        Matcher bytes = BYTES.matcher(query);
        int counted = 0;
        int place = 0;
        while (bytes.find()) {
            place += Utf8.encodedLength(query.substring(counted, bytes.start()));
            counted = bytes.start();
            boolean isText =
                    places.contains(place) && Utf8.isWellFormed(HexFormat.of().parseHex(bytes.group(1)));
            bytes.appendReplacement(text, isText ? "decode($0)" : "$0");
        }
        return bytes.appendTail(text).toString();
    }

    /** An implicit cast has the place of its operand. */
    private static boolean isImplicitCast(JsonNode node) {
        return SyntaxTree.type(node).equals("OPERATOR_CAST")
                && node.at("/return_type/id").asText().equals("VARCHAR")
                && node.at("/arguments/0/id").asText().equals("BLOB")
                && node.path(Respelling.START).equals(node.at("/children/0").path(Respelling.START));
    }
}
