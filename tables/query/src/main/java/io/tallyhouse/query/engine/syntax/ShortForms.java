package io.tallyhouse.query.engine.syntax;

import io.tallyhouse.query.engine.syntax.Token.Kind;
import java.util.List;
import java.util.stream.Stream;

/**
 * Spells {@code TABLE t}, {@code DESCRIBE t} and {@code SUMMARIZE t} with a FROM clause, since DuckDB's syntax tree gives a
 * table's place in the text only there.
 */
public final class ShortForms {
    private ShortForms() {}

    public static String spelledOut(SqlTokens query) {
        List<Token> tokens = query.rest();
        StringBuilder text = new StringBuilder();
        int copied = 0;
        for (int index = 0; index < tokens.size(); index++) {
            String longForm = longForm(tokens, index);
            if (!longForm.isEmpty()) {
                text.append(query.source(), copied, tokens.get(index).start()).append(longForm);
                copied = tokens.get(index).end();
            }
        }
        return text.append(query.source(), copied, query.source().length()).toString();
    }

    /** What to write for this token, or empty if it stays. */
    private static String longForm(List<Token> tokens, int index) {
        boolean isLabel = isAny(tokens, index - 1, ".", "AS");
        if (isLabel || !isName(tokens, index + 1)) {
            return "";
        }
        if (isAny(tokens, index, "TABLE")) {
            return "FROM";
        }
        if (!isAny(tokens, index, "SUMMARIZE", "DESCRIBE", "DESC", "SHOW") || !isLoneTable(tokens, index + 1)) {
            return "";
        }
        return isAny(tokens, index, "SUMMARIZE") ? "SUMMARIZE FROM" : "DESCRIBE FROM";
    }

    /** Whether the query ends with the name that starts here. The DESC of an ORDER BY is never followed by one. */
    private static boolean isLoneTable(List<Token> tokens, int start) {
        int end = start + 1;
        while (isAny(tokens, end, ".") && isName(tokens, end + 1)) {
            end += 2;
        }
        boolean isListing =
                end == start + 1 && isAny(tokens, start, "ALL", "DATABASES", "SCHEMAS", "TABLES", "VARIABLES");
        return !isListing && (end == tokens.size() || isAny(tokens, end, ")"));
    }

    private static boolean isName(List<Token> tokens, int index) {
        return index < tokens.size()
                && (tokens.get(index).kind() == Kind.WORD || tokens.get(index).kind() == Kind.QUOTED_NAME);
    }

    private static boolean isAny(List<Token> tokens, int index, String... words) {
        return index >= 0 && index < tokens.size() && Stream.of(words).anyMatch(tokens.get(index)::is);
    }
}
