package io.tallyhouse.postgres.copy;

import com.google.common.base.Ascii;
import io.tallyhouse.postgres.wire.SqlState;
import io.tallyhouse.query.engine.statement.InsertTarget;
import io.tallyhouse.query.engine.syntax.SqlTokens;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * A COPY between a table or query and the client.
 *
 * @param table empty for a query
 * @param query gives the rows to send, or the columns to load
 */
public record CopyCommand(Optional<InsertTarget> table, boolean loads, String query, CopyFormat format) {
    public static CopyCommand read(SqlTokens tokens) {
        tokens.expect("COPY");
        SqlTokens subject = tokens.until("FROM", "TO");
        Optional<InsertTarget> table = subject.peek("(") ? Optional.empty() : Optional.of(InsertTarget.read(subject));
        String query = table.map(InsertTarget::shape)
                .orElseGet(() -> subject.parenthesized().text());
        subject.expectEnd();
        boolean loads = table.isPresent() && tokens.accept("FROM STDIN");
        if (!loads && !tokens.accept("TO STDOUT")) {
            throw SqlState.FEATURE_NOT_SUPPORTED.because(
                    "COPY loads a table FROM STDIN, or sends a table or query TO STDOUT; for a file, use psql's \\copy");
        }
        tokens.accept("WITH");
        Map<String, String> options = tokens.peek("(") ? listedOptions(tokens.parenthesized()) : olderOptions(tokens);
        tokens.expectEnd();
        return new CopyCommand(table, loads, query, CopyFormat.of(options));
    }

    private static Map<String, String> listedOptions(SqlTokens list) {
        Map<String, String> options = new HashMap<>();
        for (SqlTokens option : list.list()) {
            String name = CopyFormat.knownOption(option.identifier());
            put(options, name, option.isEmpty() ? "true" : value(option));
            option.expectEnd();
        }
        return options;
    }

    /** The form without parentheses, which psql's users, psycopg2 and pgx still send. */
    private static Map<String, String> olderOptions(SqlTokens tokens) {
        Map<String, String> options = new HashMap<>();
        while (!tokens.isEmpty()) {
            String word = Ascii.toLowerCase(tokens.identifier());
            switch (word) {
                case "binary", "csv" -> put(options, "format", word);
                case "header", "freeze" -> put(options, word, "true");
                default -> {
                    tokens.accept("AS");
                    put(options, CopyFormat.knownOption(word), value(tokens));
                }
            }
        }
        return options;
    }

    private static void put(Map<String, String> options, String name, String value) {
        if (options.put(name, value) != null) {
            throw SqlState.SYNTAX_ERROR.because("the option %s is given twice".formatted(name));
        }
    }

    private static String value(SqlTokens tokens) {
        if (!tokens.text().regionMatches(true, 0, "E'", 0, 2)) {
            return tokens.value();
        }
        String quoted = tokens.string();
        return TextRows.unescaped(quoted.substring(2, quoted.length() - 1).replace("''", "'"));
    }
}
