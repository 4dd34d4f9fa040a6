package io.tallyhouse.postgres.copy;

import com.google.common.base.Ascii;
import io.tallyhouse.postgres.wire.SqlState;
import io.tallyhouse.query.engine.syntax.SqlTokens;
import java.util.HashMap;
import java.util.Map;

/**
 * A COPY between a table or query and the client.
 *
 * @param target for a load, the table and any list of columns, as an INSERT names them; otherwise empty
 * @param query gives the rows to send, or the columns to load
 */
public record CopyCommand(String target, String query, CopyFormat format) {
    public static CopyCommand read(SqlTokens tokens) {
        tokens.expect("COPY");
        SqlTokens subject = tokens.until("FROM", "TO");
        String target = subject.text();
        boolean isQuery = subject.peek("(");
        String query = isQuery ? subject.parenthesized().text() : columnsOf(subject);
        subject.expectEnd();
        boolean loads = !isQuery && tokens.accept("FROM STDIN");
        if (!loads && !tokens.accept("TO STDOUT")) {
            throw SqlState.FEATURE_NOT_SUPPORTED.because(
                    "COPY loads a table FROM STDIN, or sends a table or query TO STDOUT; for a file, use psql's \\copy");
        }
        tokens.accept("WITH");
        Map<String, String> options = tokens.peek("(") ? listedOptions(tokens.parenthesized()) : olderOptions(tokens);
        tokens.expectEnd();
        return new CopyCommand(loads ? target : "", query, CopyFormat.of(options));
    }

    public boolean loads() {
        return !target.isEmpty();
    }

    private static String columnsOf(SqlTokens table) {
        SqlTokens name = table.until("(");
        String written = name.text();
        name.name();
        name.expectEnd();
        if (table.isEmpty()) {
            return "SELECT * FROM " + written;
        }
        SqlTokens columns = table.parenthesized();
        String names = columns.text();
        for (SqlTokens column : columns.list()) {
            column.identifier();
            column.expectEnd();
        }
        return "SELECT %s FROM %s".formatted(names, written);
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
