package io.tallyhouse.query.engine.syntax;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/**
 * In {@code WITH a AS (...) (WITH b AS (...) ...)}, DuckDB's parser drops the inner clause, so its names mean the outer
 * clause's queries, or tables. The syntax tree no longer shows this. A FROM before the parenthesis keeps both clauses.
 */
public final class NestedWith {
    private NestedWith() {}

    public static SqlTokens separated(SqlTokens query) {
        List<Token> tokens = query.rest();
        StringBuilder text = new StringBuilder();
        int copied = 0;
        Deque<Boolean> holdsWithQuery = new ArrayDeque<>();
        boolean followsWithQuery = false;
        for (int index = 0; index < tokens.size(); index++) {
            Token token = tokens.get(index);
            if (token.is("(")) {
                if (followsWithQuery && opensWithClause(tokens, index)) {
                    text.append(query.source(), copied, token.start()).append(" FROM ");
                    copied = token.start();
                }
                holdsWithQuery.push(index > 0
                        && (tokens.get(index - 1).is("AS")
                                || tokens.get(index - 1).is("MATERIALIZED")));
            }
            // The list of queries may end with a comma.
            followsWithQuery = token.is(")")
                    ? !holdsWithQuery.isEmpty() && holdsWithQuery.pop()
                    : followsWithQuery && token.is(",");
        }
        return copied == 0 ? query : SqlTokens.of(text + query.source().substring(copied));
    }

    private static boolean opensWithClause(List<Token> tokens, int index) {
        return tokens.subList(index, tokens.size()).stream()
                .dropWhile(token -> token.is("("))
                .limit(1)
                .anyMatch(token -> token.is("WITH"));
    }
}
