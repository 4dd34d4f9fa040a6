package io.tallyhouse.query.engine.statement;

import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.query.engine.syntax.ArrowForms;
import io.tallyhouse.query.engine.syntax.References;
import io.tallyhouse.query.engine.syntax.Sql;
import io.tallyhouse.query.engine.syntax.Tokens;
import java.util.ArrayList;
import java.util.List;

/** Tells what kind a statement is, and has it planned. */
public final class Statements {
    private static final String[] QUERIES = {"SELECT", "FROM", "VALUES", "TABLE", "WITH", "PIVOT", "UNPIVOT", "("};
    private static final String[] ROW_CHANGES = {"INSERT INTO", "INSERT OR", "UPDATE", "DELETE FROM", "MERGE INTO"};
    private static final String[] OTHER_WRITES = {"CREATE", "DROP", "ALTER", "TRUNCATE"};

    private Statements() {}

    public static Plan plan(Session session) {
        Tokens tokens = Tokens.of(session.statement().sql());
        String with = withClause(tokens);
        if (!isWrite(tokens)) {
            return new Plan.Query(query(session, tokens));
        }
        if (session.statement().readOnly()) {
            throw Failure.FORBIDDEN.because("these credentials can only read");
        }
        if (session.statement().describeOnly()) {
            return Plan.NOTHING;
        }
        if (tokens.peek(ROW_CHANGES)) {
            References.checkSyntax(Sql.json(session.sandbox().run(References.treeOf(tokens.source()))));
            return changeRows(session, with, tokens);
        }
        return write(session, tokens);
    }

    /** A text that is too malformed to tell is never planned, so it writes nothing either. */
    public static boolean onlyReads(String sql) {
        try {
            Tokens tokens = Tokens.of(sql);
            var _ = withClause(tokens);
            return !isWrite(tokens);
        } catch (RequestException malformed) {
            return true;
        }
    }

    private static boolean isWrite(Tokens tokens) {
        return tokens.peek(ROW_CHANGES) || tokens.peek(OTHER_WRITES);
    }

    static boolean isQuery(Tokens tokens) {
        return tokens.peek(QUERIES);
    }

    /** Takes a leading WITH only if a change of rows follows it. */
    private static String withClause(Tokens tokens) {
        if (!tokens.peek("WITH")) {
            return "";
        }
        Tokens ahead = tokens.copy();
        while (!ahead.until("(").isEmpty() || ahead.peek("(")) {
            if (ahead.isEmpty()) {
                return "";
            }
            ahead.parenthesized();
            if (ahead.peek(ROW_CHANGES)) {
                return tokens.upTo(ahead).text();
            }
        }
        return "";
    }

    private static String query(Session session, Tokens tokens) {
        if (tokens.accept("SHOW")) {
            return Listings.show(session, tokens);
        }
        String prefix =
                tokens.accept("EXPLAIN ANALYZE") ? "EXPLAIN ANALYZE " : tokens.accept("EXPLAIN") ? "EXPLAIN " : "";
        String text = tokens.text();
        if (tokens.peek("DESCRIBE", "DESC", "SUMMARIZE")) {
            text = tokens.value() + (isQuery(tokens) ? " " : " FROM ") + tokens.text();
        } else if (!isQuery(tokens)) {
            throw tokens.unexpected("a query, or INSERT, UPDATE, DELETE, MERGE, TRUNCATE, CREATE, ALTER, DROP or SHOW");
        }
        String bound = session.bind(text);
        if (prefix.isEmpty()) {
            bound = withExportableTypes(session, bound);
        }
        if (!session.statement().describeOnly()) {
            session.load(bound);
            return prefix + bound;
        }
        return prefix.isEmpty()
                ? "FROM (%s) LIMIT 0".formatted(bound)
                : "SELECT '' AS explain_key, '' AS explain_value LIMIT 0";
    }

    private static String withExportableTypes(Session session, String bound) {
        List<Session.Column> columns = session.columns(bound);
        if (columns.stream().allMatch(column -> ArrowForms.of("", column.type()).isEmpty())) {
            return bound;
        }
        List<String> selected = new ArrayList<>();
        for (Session.Column column : columns) {
            selected.add(ArrowForms.of("#" + (selected.size() + 1), column.type()) + " AS " + Sql.name(column.name()));
        }
        return "SELECT %s FROM (%s)".formatted(String.join(", ", selected), bound);
    }

    private static Plan changeRows(Session session, String with, Tokens tokens) {
        Tokens clauses = tokens.until("RETURNING", "ON CONFLICT", "INSERT OR");
        if (!tokens.isEmpty()) {
            throw Failure.UNSUPPORTED.because("RETURNING, ON CONFLICT and INSERT OR are not supported; see MERGE");
        }
        if (clauses.accept("INSERT INTO")) {
            return Insert.plan(session, with, clauses);
        }
        if (clauses.accept("MERGE INTO")) {
            return Merge.plan(session, with, clauses);
        }
        if (clauses.accept("DELETE FROM")) {
            return Edits.delete(session, with, clauses);
        }
        clauses.expect("UPDATE");
        return Edits.update(session, with, clauses);
    }

    private static Plan write(Session session, Tokens tokens) {
        if (tokens.accept("TRUNCATE TABLE") || tokens.accept("TRUNCATE")) {
            return Edits.delete(session, "", tokens);
        }
        if (tokens.accept("DROP")) {
            return Definitions.drop(session, tokens);
        }
        if (tokens.accept("ALTER")) {
            return Alter.plan(session, tokens);
        }
        tokens.expect("CREATE");
        boolean replaces = tokens.accept("OR REPLACE");
        if (tokens.accept("TABLE")) {
            return CreateTable.plan(session, tokens, replaces);
        }
        if (tokens.accept("VIEW")) {
            return Views.create(session, tokens, replaces);
        }
        if (!replaces && (tokens.accept("SCHEMA") || tokens.accept("NAMESPACE"))) {
            return Definitions.createNamespace(session, tokens);
        }
        throw tokens.unexpected("TABLE, VIEW or SCHEMA");
    }
}
