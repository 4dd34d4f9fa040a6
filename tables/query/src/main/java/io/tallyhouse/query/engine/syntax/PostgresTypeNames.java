package io.tallyhouse.query.engine.syntax;

import io.tallyhouse.model.Failure;
import java.util.List;
import java.util.stream.Stream;

/** FLOAT and NUMERIC hold far less in DuckDB than the tools that write them for PostgreSQL expect. */
public final class PostgresTypeNames {
    private PostgresTypeNames() {}

    /** Gives FLOAT eight bytes, and refuses a NUMERIC column that does not say how it rounds. */
    public static String respelled(String sql) {
        List<Token> tokens = SqlTokens.of(sql).rest();
        StringBuilder text = new StringBuilder(sql);
        boolean definesColumns = !tokens.isEmpty() && isAny(tokens.getFirst(), "CREATE", "ALTER");
        for (int at = 2; at < tokens.size(); at++) {
            Token type = tokens.get(at);
            definesColumns &= !isAny(type, "AS", "BY", "RENAME");
            if (!isAny(type, "FLOAT", "NUMERIC", "DECIMAL")
                    || (at + 1 < tokens.size() && tokens.get(at + 1).is("("))) {
                continue;
            }
            boolean isColumns = definesColumns && followsAColumn(tokens.get(at - 2), tokens.get(at - 1));
            if (type.is("FLOAT") && (isColumns || isCasts(tokens, at))) {
                text.insert(type.end() + text.length() - sql.length(), "(53)");
            } else if (isColumns) {
                throw Failure.UNSUPPORTED.because(
                        "give a numeric column its precision and scale, as in NUMERIC(38, 9)");
            }
        }
        return text.toString();
    }

    private static boolean followsAColumn(Token before, Token name) {
        return name.is("TYPE")
                || (name.kind() != Token.Kind.OTHER
                        && !name.is("COLUMN")
                        && isAny(before, "(", ",", "ADD", "COLUMN", "EXISTS"));
    }

    static boolean isCasts(List<Token> tokens, int at) {
        if (!tokens.get(at - 1).is("AS")) {
            return tokens.get(at - 1).is(":") && tokens.get(at - 2).is(":");
        }
        int open = at;
        for (int depth = 0; depth < 1 && open > 1; ) {
            depth += tokens.get(--open).nesting();
        }
        return isAny(tokens.get(open - 1), "CAST", "TRY_CAST");
    }

    private static boolean isAny(Token token, String... words) {
        return Stream.of(words).anyMatch(token::is);
    }
}
