package io.tallyhouse.query.engine.syntax;

import com.google.common.base.Ascii;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * PostgreSQL's tools put {@code pg_catalog} before built-in functions, types, operators and collations, and DuckDB finds
 * those only by their plain names. It also lacks one function and a few settings that tools name, which no macro can supply.
 */
public final class SystemNames {
    private static final Map<String, String> SETTINGS = Map.of(
            "default_table_access_method",
            "('heap')",
            "search_path",
            "pg_search_path()",
            "server_version_num",
            "('150000')");

    private SystemNames() {}

    /** The query with those plain names. A table keeps its schema. */
    public static SqlTokens resolved(SqlTokens query) {
        List<Token> tokens = query.rest();
        StringBuilder text = new StringBuilder();
        int copied = 0;
        for (int index = 0; index < tokens.size(); index++) {
            Token token = tokens.get(index);
            SqlTokens rest = new SqlTokens(query.source(), tokens.subList(index + 1, tokens.size()));
            boolean isType = index > 0
                    && (tokens.get(index - 1).is("AS")
                            || (index > 1
                                    && tokens.get(index - 1).is(":")
                                    && tokens.get(index - 2).is(":")));
            Optional<String> plain = token.start() < copied ? Optional.empty() : plain(token, rest, isType);
            if (plain.isPresent()) {
                text.append(query.source(), copied, token.start()).append(plain.get());
                copied = token.kind() == Token.Kind.STRING ? token.end() : rest.offset();
            }
        }
        return copied == 0
                ? query
                : SqlTokens.of(
                        text.append(query.source(), copied, query.source().length())
                                .toString());
    }

    /** Its unquoted words, in lower case. */
    public static Stream<String> words(SqlTokens query) {
        return query.rest().stream()
                .filter(token -> token.kind() == Token.Kind.WORD)
                .map(token -> Ascii.toLowerCase(token.text()));
    }

    /** Takes from the rest whatever else the answer stands for. */
    private static Optional<String> plain(Token token, SqlTokens rest, boolean isType) {
        if (token.is("OPERATOR") && rest.accept("( pg_catalog .")) {
            String sign = rest.until(")").text();
            rest.expect(")");
            // PostgreSQL's own operator looks for a match anywhere in the text.
            return Optional.of(
                    sign.matches("!?~")
                            ? " %s ('(?s).*(?:' || %s || ').*')".formatted(sign, rest.string())
                            : " " + sign + " ");
        }
        if (token.is("json_build_object") && rest.accept("(")) {
            return Optional.of("json_object(");
        }
        Optional<String> setting = token.is("current_setting")
                ? rest.rest().stream()
                        .limit(3)
                        .map(Token::text)
                        .filter(SETTINGS::containsKey)
                        .findFirst()
                : Optional.empty();
        if (setting.isPresent()) {
            rest.parenthesized();
            return setting.map(SETTINGS::get);
        }
        // Grafana calls this in FROM, where DuckDB takes only functions that give tables.
        if (token.is("string_to_array") && rest.peek("( current_setting")) {
            SqlTokens after = rest.copy();
            if (after.parenthesized().text().equals("current_setting('search_path'),','") && after.accept("s )")) {
                rest.parenthesized();
                rest.expect("s");
                return Optional.of("(SELECT [pg_search_path()] AS s)");
            }
        }
        if (token.is("COLLATE") && rest.accept("pg_catalog . default")) {
            return Optional.of("");
        }
        if (token.is("pg_catalog") && isType && !rest.peek(". numeric (") && rest.accept(". numeric")) {
            return Optional.of(Numerics.TYPE);
        }
        if (token.is("pg_catalog") && rest.peek(". version (")) {
            rest.expect(". version");
            return Optional.of("pg_version");
        }
        if ((token.is("pg_catalog") || token.is("information_schema")) && rest.accept(".") && !rest.isEmpty()) {
            SqlTokens after = rest.copy();
            after.value();
            return isType || after.peek("(", ".") ? Optional.of("") : Optional.empty();
        }
        boolean namesTable = token.kind() == Token.Kind.STRING && isCastToRegclass(rest);
        return namesTable ? Optional.of(" to_regclass(%s)".formatted(Sql.string(token.text()))) : Optional.empty();
    }

    /** A parameter's value stands in parentheses. */
    private static boolean isCastToRegclass(SqlTokens rest) {
        rest.accept(")");
        return (rest.accept(": :") || rest.accept("AS")) && rest.peek("regclass", "pg_catalog . regclass");
    }
}
