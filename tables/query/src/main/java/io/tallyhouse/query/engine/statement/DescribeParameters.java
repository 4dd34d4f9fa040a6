package io.tallyhouse.query.engine.statement;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Joiner;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.Multimap;
import io.tallyhouse.query.engine.syntax.ConsumedCalls;
import io.tallyhouse.query.engine.syntax.ParameterMarks;
import io.tallyhouse.query.engine.syntax.References;
import io.tallyhouse.query.engine.syntax.Sql;
import io.tallyhouse.query.engine.syntax.SqlTokens;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Tells the types of the {@link ParameterMarks} in a query. Its result has a column of each type, whose name lists the places of
 * that type. Only the PostgreSQL port sends it.
 */
public final class DescribeParameters {
    public static final String VERB = "DESCRIBE PARAMETERS OF";

    private DescribeParameters() {}

    /** Returns the query that gives the result. */
    static String answer(StatementContext session, SqlTokens tokens) {
        String query = ConsumedCalls.replaced(ParameterMarks.withElementsForLists(tokens.text()), _ -> 0L);
        Multimap<String, Integer> places = plan(session, query)
                .or(() -> plan(session, withoutComputedOperands(session, query, false)))
                .or(() -> plan(session, withoutComputedOperands(session, query, true)))
                .map(ParameterMarks::typesIn)
                .orElseGet(HashMultimap::create);
        List<String> columns = new ArrayList<>(List.of("NULL::VARCHAR AS \" \""));
        places.asMap()
                .forEach((type, own) -> columns.add("%s AS %s"
                        .formatted(
                                ArrowForms.of("NULL::" + type, type),
                                Sql.name(Joiner.on(' ').join(own)))));
        return "SELECT %s LIMIT 0".formatted(String.join(", ", columns));
    }

    private static Optional<JsonNode> plan(StatementContext session, String query) {
        return session.scans().planAsBound(session.bind(query));
    }

    private static String withoutComputedOperands(StatementContext session, String query, boolean withoutArithmetic) {
        return ParameterMarks.withoutComputedOperands(
                query, References.parseTree(query, session.sandbox().run(References.treeOf(query))), withoutArithmetic);
    }
}
