package io.tallyhouse.query.engine.syntax;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.stream.Stream;

/**
 * DuckDB takes a small sample of rows from the start of its input. So the rows are first drawn by a random order, and its own
 * sample then keeps them all.
 */
final class Samples {
    /** From this size on, we could measure no bias. */
    private static final int EVEN_ROWS = 100;

    private static final List<String> AFTER_FROM =
            List.of("SELECT", "WHERE", "GROUP", "HAVING", "WINDOW", "QUALIFY", "USING");

    private final Respelling text;
    private final List<Token> tokens;

    Samples(Respelling text, SqlTokens query) {
        this.text = text;
        this.tokens = query.rest();
    }

    void respell(JsonNode node) {
        JsonNode sample = node.path("sample");
        if (!sample.path("method").asText().equals("Reservoir")
                || sample.path("is_percentage").asBoolean()
                || sample.at("/sample_size/value").asLong() >= EVEN_ROWS) {
            return;
        }
        boolean isOfQuery = node.has("from_table");
        JsonNode table = isOfQuery ? node.path("from_table") : node;
        if (SyntaxTree.type(table).equals("EMPTY")) {
            return;
        }
        RefusedForms.refuseIf(
                SyntaxTree.type(table).matches("JOIN|PIVOT"),
                "a sample of under %d rows of a join or PIVOT; put that in a subquery".formatted(EVEN_ROWS));
        Respelling.Span span = withAlias(table, isOfQuery ? AFTER_FROM : List.of("TABLESAMPLE"));
        String order = sample.path("repeatable").asBoolean()
                ? "md5_number('%s:' || row_number() OVER ())".formatted(sample.path("seed"))
                : "random()";
        String alias = Stream.of("/alias", "/table_name", "/function/function_name")
                .map(table::at)
                .filter(JsonNode::isTextual)
                .findFirst()
                .map(name -> " AS " + Sql.name(name.asText()))
                .orElse("");
        text.replace(
                span,
                "(FROM %s ORDER BY %s LIMIT %s)%s"
                        .formatted(text.text(span), order, sample.at("/sample_size/value"), alias));
    }

    /** The tree's place of a table may leave out its alias, and may include its sample. */
    private Respelling.Span withAlias(JsonNode table, List<String> followers) {
        int from = text.withParentheses(table).from();
        if (tokens.get(from - 1).is(":")) {
            from -= 2;
        }
        int to = from;
        for (int depth = 0;
                to < tokens.size()
                        && (depth > 0
                                || tokens.get(to - 1).is(".")
                                || followers.stream().noneMatch(tokens.get(to)::is));
                to++) {
            depth += tokens.get(to).nesting();
        }
        return new Respelling.Span(from, to);
    }
}
