package io.tallyhouse.postgres.session;

import io.tallyhouse.query.engine.statement.InsertTarget;
import io.tallyhouse.query.engine.statement.Statements;
import io.tallyhouse.query.engine.syntax.Placeholders;
import io.tallyhouse.query.engine.syntax.SqlTokens;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * Cuts any statement into what can be described: the parameters that it stores as they are, and one query that has its other
 * expressions, each in its own scope. Each place must have a numbered parameter of its own.
 */
final class ParameterUses {
    /** @param position of the column, from zero, if it has no name */
    record Stored(int place, Optional<String> column, int position) {}

    private static final Pattern WHOLE = Pattern.compile("\\$\\d+");

    private final List<Stored> stored = new ArrayList<>();
    private final List<String> queries = new ArrayList<>();
    private String with = "";
    private String table = "";

    ParameterUses(String sql) {
        SqlTokens tokens = SqlTokens.of(sql);
        if (tokens.peek("CREATE", "DECLARE")) {
            String word = tokens.peek("CREATE") ? "AS" : "FOR";
            tokens.until(word);
            tokens.accept(word);
        }
        var _ = tokens.accept("EXPLAIN ANALYZE") || tokens.accept("EXPLAIN");
        SqlTokens verb = tokens.copy();
        if (!Statements.writes(verb)) {
            addQuery(tokens.text());
            return;
        }
        with = tokens.upTo(verb).text();
        if (tokens.accept("INSERT INTO")) {
            readInsert(tokens);
        } else if (tokens.accept("MERGE INTO")) {
            readMerge(tokens);
        } else if (tokens.accept("UPDATE") || tokens.accept("DELETE FROM")) {
            readEdit(tokens);
        }
    }

    List<Stored> stored() {
        return stored;
    }

    /** The one that is written, if anything is {@link #stored}. */
    String table() {
        return table;
    }

    /** Empty if no other parameter is left. */
    Optional<String> query() {
        return Optional.of(with + " " + String.join(" UNION ALL ", queries)).filter(_ -> !queries.isEmpty());
    }

    private void readInsert(SqlTokens tokens) {
        InsertTarget target = InsertTarget.read(tokens);
        table = target.name();
        var _ = tokens.accept("BY NAME") || tokens.accept("BY POSITION");
        if (tokens.accept("VALUES")) {
            do {
                readRow(target.columns(), tokens.parenthesized(), "");
            } while (tokens.accept(","));
        } else {
            addQuery(tokens.text());
        }
    }

    private void readEdit(SqlTokens tokens) {
        String target = readTarget(tokens.until("SET", "USING", "WHERE"));
        SqlTokens assignments = tokens.accept("SET") ? tokens.until("FROM", "WHERE") : SqlTokens.of("");
        boolean hasOthers = tokens.accept("FROM") || tokens.accept("USING");
        String from =
                "FROM " + target + (hasOthers ? ", " + tokens.until("WHERE").text() : "");
        readAssignments(assignments, from);
        add(tokens.accept("WHERE") ? tokens.text() : "true", from);
    }

    private void readMerge(SqlTokens tokens) {
        String target = readTarget(tokens.until("USING"));
        tokens.expect("USING");
        String source = tokens.until("ON", "USING").text();
        String both = "FROM %s JOIN %s %s"
                .formatted(source, target, tokens.until("WHEN").text());
        add("true", both);
        while (tokens.accept("WHEN")) {
            SqlTokens clause = tokens.until("WHEN");
            String from =
                    clause.peek("MATCHED") ? both : "FROM " + (clause.peek("NOT MATCHED BY SOURCE") ? target : source);
            clause.until("AND", "THEN");
            if (clause.accept("AND")) {
                add(clause.until("THEN").text(), from);
            }
            if (clause.accept("THEN UPDATE SET") && !clause.peek("*")) {
                readAssignments(clause, from);
            } else if (clause.accept("THEN INSERT") && clause.peek("(", "VALUES")) {
                List<String> columns = clause.peek("(")
                        ? clause.parenthesized().list().stream()
                                .map(SqlTokens::identifier)
                                .toList()
                        : List.of();
                clause.expect("VALUES");
                readRow(columns, clause.parenthesized(), from);
            }
        }
    }

    /** Returns it with its alias. */
    private String readTarget(SqlTokens tokens) {
        table = InsertTarget.read(tokens.copy()).name();
        return tokens.text();
    }

    private void readAssignments(SqlTokens assignments, String from) {
        for (SqlTokens assignment : assignments.isEmpty() ? List.<SqlTokens>of() : assignments.list()) {
            String column = assignment.identifier();
            assignment.expect("=");
            readValue(assignment.text(), Optional.of(column), 0, from);
        }
    }

    private void readRow(List<String> columns, SqlTokens row, String from) {
        List<SqlTokens> values = row.list();
        for (int at = 0; at < values.size(); at++) {
            readValue(values.get(at).text(), columns.stream().skip(at).findFirst(), at, from);
        }
    }

    private void readValue(String value, Optional<String> column, int position, String from) {
        if (WHOLE.matcher(value).matches()) {
            stored.add(new Stored(Integer.parseInt(value.substring(1)) - 1, column, position));
        } else if (hasBareParameters(value)) {
            add(value, from);
        }
    }

    private void addQuery(String query) {
        add("true", "FROM (" + query + ")");
    }

    private void add(String expression, String from) {
        String query = "SELECT (%s) IS NULL %s".formatted(expression, from);
        if (hasBareParameters(with + " " + query)) {
            queries.add(query);
        }
    }

    private static boolean hasBareParameters(String sql) {
        return Placeholders.in(sql).hasUncast();
    }
}
