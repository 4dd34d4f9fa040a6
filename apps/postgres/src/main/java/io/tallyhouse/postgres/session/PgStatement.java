package io.tallyhouse.postgres.session;

import com.google.common.base.Ascii;
import io.tallyhouse.query.engine.statement.Statements;
import io.tallyhouse.query.engine.syntax.SqlTokens;
import java.util.List;

/**
 * One statement, and who runs it.
 *
 * @param verb as PostgreSQL's reply names it, such as {@code CREATE TABLE}
 */
record PgStatement(String sql, Kind kind, String verb) {
    enum Kind {
        EMPTY,
        QUERY,
        WRITE,
        COPY,
        /** It is about the connection, and needs no worker. */
        SESSION
    }

    /** An empty script counts as one empty statement. */
    static List<String> inScript(String script) {
        List<String> statements = SqlTokens.statements(script);
        return statements.isEmpty() ? List.of("") : statements;
    }

    static PgStatement of(String sql) {
        SqlTokens tokens = SqlTokens.of(sql);
        if (tokens.isEmpty()) {
            return new PgStatement(sql, Kind.EMPTY, "");
        }
        if (SessionStatements.includes(tokens)) {
            return new PgStatement(sql, Kind.SESSION, Ascii.toUpperCase(tokens.value()));
        }
        if (tokens.peek("COPY")) {
            return new PgStatement(sql, Kind.COPY, "COPY");
        }
        // asyncpg's pool sends it after each use of a connection. In this form it can be a direct read.
        if (tokens.text().equalsIgnoreCase("SELECT pg_advisory_unlock_all()")) {
            return new PgStatement("SELECT '' AS \"pg_advisory_unlock_all\"", Kind.QUERY, "SELECT");
        }
        if (!Statements.writes(tokens)) {
            return new PgStatement(sql, Kind.QUERY, "SELECT");
        }
        boolean hasObject = tokens.peek("CREATE", "DROP", "UNDROP", "ALTER");
        String verb = tokens.value();
        tokens.accept("OR REPLACE");
        return new PgStatement(
                sql,
                Kind.WRITE,
                Ascii.toUpperCase(hasObject && !tokens.isEmpty() ? verb + " " + tokens.value() : verb));
    }

    boolean returnsRows() {
        return kind == Kind.QUERY || verb.matches("SHOW|FETCH");
    }

    boolean changesRows() {
        return verb.matches("INSERT|UPDATE|DELETE|MERGE");
    }

    String tag(long rows) {
        return verb
                + (verb.equals("INSERT") ? " 0" : "")
                + (changesRows() || verb.matches("SELECT|FETCH|MOVE|COPY") ? " " + rows : "");
    }
}
