package io.tallyhouse.query.engine.statement;

import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.query.engine.syntax.References;
import io.tallyhouse.query.engine.syntax.SettingChange;
import io.tallyhouse.query.engine.syntax.Sql;
import io.tallyhouse.query.engine.syntax.SqlTokens;
import io.tallyhouse.query.engine.syntax.SystemNames;
import io.tallyhouse.query.engine.syntax.TimeZones;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Tells what kind a statement is, and has it planned. */
public final class Statements {
    private static final String[] QUERIES = {"SELECT", "FROM", "VALUES", "TABLE", "WITH", "PIVOT", "UNPIVOT", "("};
    private static final String[] ROW_CHANGES = {"INSERT INTO", "INSERT OR", "UPDATE", "DELETE FROM", "MERGE INTO"};
    private static final String[] OTHER_WRITES = {
        "CREATE", "DROP", "UNDROP", "ALTER", "TRUNCATE", "COMMENT ON", "COMMIT", "ROLLBACK", StagedInsert.VERB
    };

    /** What SQLAlchemy and psycopg ask as they connect. */
    private static final Pattern GREETING = Pattern.compile(String.join(
            "\\s+",
            "(?i)SELECT (pg_catalog\\.)?(version|current_schema)\\(\\)|SELECT",
            "typname AS name, oid, typarray AS array_oid,",
            "oid::regtype::text AS regtype, typdelim AS delimiter",
            "FROM pg_type t",
            "WHERE t\\.oid = to_regtype\\(\\s*\\('\\w{1,63}'\\)\\s*\\)",
            "ORDER BY t\\.oid\\s*"));

    private Statements() {}

    public static StatementPlan plan(StatementContext session) {
        SqlTokens tokens = SqlTokens.of(session.statement().sql());
        // A transaction ends only once, so that must not fail for a setting that it does not use.
        if (tokens.peek("COMMIT", "ROLLBACK") && !session.statement().describeOnly()) {
            return endTransaction(session, tokens);
        }
        session.sandbox().useTimeZone(TimeZones.canonical(session.statement().timeZone()));
        String with = withClause(tokens);
        if (!isWrite(tokens)) {
            return new StatementPlan.Query(query(session, tokens));
        }
        if (session.statement().readOnly()) {
            throw Failure.FORBIDDEN.because("these credentials can only read");
        }
        if (session.statement().describeOnly()) {
            return StatementPlan.NOTHING;
        }
        if (tokens.peek(ROW_CHANGES)) {
            String checked = with + " " + Insert.withQuotedNames(tokens.copy());
            References.checkSyntax(
                    References.parseTree(checked, session.sandbox().run(References.treeOf(checked))));
            StatementPlan plan = changeRows(session, with, tokens);
            return session.consumption()
                    .moved()
                    .filter(_ -> plan.equals(StatementPlan.NOTHING))
                    .<StatementPlan>map(
                            target -> new StatementPlan.Write(session.writer().moveOffsets(target)))
                    .orElse(plan);
        }
        return write(session, tokens);
    }

    /** A text that is too malformed to tell is never planned, so it writes nothing either. */
    public static boolean onlyReads(String sql) {
        try {
            return !writes(SqlTokens.of(sql));
        } catch (RequestException malformed) {
            return true;
        }
    }

    /** Whether it is a query over tables and views. One over the system's catalog can list the whole tenant. */
    public static boolean isPlainQuery(String sql) {
        SqlTokens tokens = SqlTokens.of(sql);
        return (isQuery(tokens) || tokens.peek(DescribeParameters.VERB))
                && SystemNames.words(tokens)
                        .noneMatch(word -> word.startsWith("pg_") || word.equals("information_schema"))
                && !writes(tokens);
    }

    public static boolean servesRemoving(String sql) {
        if (onlyReads(sql)) {
            return GREETING.matcher(sql).matches();
        }
        SqlTokens tokens = SqlTokens.of(sql);
        return writes(tokens) && tokens.peek("DELETE FROM", "TRUNCATE", "DROP", "COMMIT", "ROLLBACK");
    }

    /** COMMIT or ROLLBACK, if that is the whole statement. */
    public static Optional<String> endingVerb(String sql) {
        String text = onlyReads(sql) ? "" : SqlTokens.of(sql).text();
        return Stream.of("COMMIT", "ROLLBACK").filter(text::equalsIgnoreCase).findFirst();
    }

    /** If so, the tokens are left at its verb. */
    public static boolean writes(SqlTokens tokens) {
        var _ = withClause(tokens);
        return isWrite(tokens);
    }

    private static boolean isWrite(SqlTokens tokens) {
        return tokens.peek(ROW_CHANGES) || tokens.peek(OTHER_WRITES);
    }

    static boolean isQuery(SqlTokens tokens) {
        return tokens.peek(QUERIES);
    }

    /** Takes a leading WITH only if a change of rows follows it. */
    private static String withClause(SqlTokens tokens) {
        if (!tokens.peek("WITH")) {
            return "";
        }
        SqlTokens ahead = tokens.copy();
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

    private static String query(StatementContext session, SqlTokens tokens) {
        Optional<SettingChange> change = SettingChange.read(tokens);
        if (change.isPresent()) {
            return SetStatement.answer(session, change.get());
        }
        if (tokens.accept(DescribeParameters.VERB)) {
            return DescribeParameters.answer(session, tokens);
        }
        if (tokens.accept("SHOW")) {
            return ShowStatements.show(session, tokens);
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
                // As a subquery, it would get other names for columns that share one.
                ? (isQuery(SqlTokens.of(text)) ? "(%s) LIMIT 0" : "FROM (%s) LIMIT 0").formatted(bound)
                : "SELECT '' AS explain_key, '' AS explain_value LIMIT 0";
    }

    private static String withExportableTypes(StatementContext session, String bound) {
        if (!session.statement().describeOnly()
                && session.scans()
                        .planForLoading(bound)
                        .filter(ArrowForms::areNeedless)
                        .isPresent()) {
            return bound;
        }
        List<StatementContext.Column> columns = session.columns(bound);
        if (columns.stream().allMatch(column -> ArrowForms.of("", column.type()).isEmpty())) {
            return bound;
        }
        List<String> selected = new ArrayList<>();
        for (StatementContext.Column column : columns) {
            selected.add(ArrowForms.of("#" + (selected.size() + 1), column.type()) + " AS " + Sql.name(column.name()));
        }
        return "SELECT %s FROM (%s)".formatted(String.join(", ", selected), bound);
    }

    private static StatementPlan changeRows(StatementContext session, String with, SqlTokens tokens) {
        SqlTokens clauses = tokens.until("RETURNING", "ON CONFLICT", "INSERT OR");
        if (!tokens.isEmpty()) {
            throw Failure.UNSUPPORTED.because("RETURNING, ON CONFLICT and INSERT OR are not supported; see MERGE");
        }
        if (clauses.accept("INSERT INTO")) {
            return Insert.plan(session, with, clauses);
        }
        if (clauses.accept("MERGE INTO")) {
            return MergeStatement.plan(session, with, clauses);
        }
        if (clauses.accept("DELETE FROM")) {
            return EditStatements.delete(session, with, clauses);
        }
        clauses.expect("UPDATE");
        return EditStatements.update(session, with, clauses);
    }

    private static StatementPlan endTransaction(StatementContext session, SqlTokens tokens) {
        boolean commits = !tokens.accept("ROLLBACK") && tokens.accept("COMMIT");
        tokens.expectEnd();
        session.endTransaction(commits);
        return commits ? new StatementPlan.Write(session.writer().commitTransaction()) : StatementPlan.NOTHING;
    }

    private static StatementPlan write(StatementContext session, SqlTokens tokens) {
        if (tokens.accept(StagedInsert.VERB)) {
            return StagedInsert.plan(session, tokens);
        }
        if (tokens.accept("TRUNCATE TABLE") || tokens.accept("TRUNCATE")) {
            return EditStatements.delete(session, "", tokens);
        }
        if (session.writer().transaction().isOpen()) {
            throw Failure.UNSUPPORTED.because("a transaction can change only rows");
        }
        if (tokens.accept("DROP")) {
            return DdlStatements.drop(session, tokens);
        }
        if (tokens.accept("UNDROP")) {
            return Undrop.plan(session, tokens);
        }
        if (tokens.accept("ALTER")) {
            return Alter.plan(session, tokens);
        }
        if (tokens.accept("COMMENT ON")) {
            return CommentStatement.plan(session, tokens);
        }
        tokens.expect("CREATE");
        boolean replaces = tokens.accept("OR REPLACE");
        if (tokens.accept("TABLE")) {
            return CreateTable.plan(session, tokens, replaces);
        }
        if (tokens.accept("VIEW")) {
            return ViewStatements.create(session, tokens, replaces);
        }
        if (!replaces && (tokens.accept("SCHEMA") || tokens.accept("NAMESPACE"))) {
            return DdlStatements.createNamespace(session, tokens);
        }
        throw tokens.unexpected("TABLE, VIEW or SCHEMA");
    }
}
