package io.tallyhouse.query.engine.syntax;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.stream.Stream;

/**
 * A subquery in an outer join's ON adds a column, which the next join must drop. One that is not by equality forgets to, and
 * shifts its columns. So a join with no rows goes between them, and filter pushdown turns that into a plain projection.
 */
public final class JoinBarriers {
    private static final String ALIAS = "tallyhouse_barrier_";

    private JoinBarriers() {}

    public static boolean isOne(JsonNode table) {
        return table.path("alias").asText().startsWith(ALIAS);
    }

    static void respell(JsonNode join, Respelling text) {
        if (join.has("join_type") && join.has("condition")) {
            sides(join).forEach(side -> putBehind(side, text));
        }
    }

    private static void putBehind(JsonNode join, Respelling text) {
        JsonNode condition = join.path("condition");
        if (condition.isMissingNode()) {
            // A cross join hands the column on.
            sides(join).forEach(side -> putBehind(side, text));
        } else if (!join.path("join_type").asText().equals("INNER") && condition.findValue("subquery") != null) {
            Respelling.Span end = new Respelling.Span(
                    text.span(condition).from(), text.span(join).to());
            text.replace(
                    end,
                    "%s ANTI JOIN (SELECT 1 AS %2$s WHERE false) AS %2$s ON true"
                            .formatted(text.text(end), ALIAS + end.from()));
        }
    }

    private static Stream<JsonNode> sides(JsonNode join) {
        return Stream.of(join.path("left"), join.path("right")).filter(side -> side.has("join_type"));
    }
}
