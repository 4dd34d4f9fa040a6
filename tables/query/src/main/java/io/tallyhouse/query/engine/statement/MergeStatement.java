package io.tallyhouse.query.engine.statement;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Ascii;
import com.google.common.base.Suppliers;
import io.tallyhouse.model.Failure;
import io.tallyhouse.query.engine.syntax.References;
import io.tallyhouse.query.engine.syntax.Sql;
import io.tallyhouse.query.engine.syntax.SqlTokens;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.iceberg.TableProperties;

/** MERGE. Its three kinds of row are three joins, so that each clause sees only the columns that SQL gives it. */
final class MergeStatement {
    private enum Rows {
        MATCHED,
        ONLY_IN_SOURCE,
        ONLY_IN_TARGET
    }

    private static final String SOURCE = Sql.hidden("source");

    /** With fewer, describing the source costs more than it saves. */
    private static final int MANY_COLUMNS = 100;

    private static final Pattern COLUMN = Pattern.compile("(?:(\\w+|\"[^\"]+\")\\.)?([A-Za-z_]\\w*|\"[^\"]+\")");

    private final TargetTable target;

    private final String source;
    private final String alias;
    private final Supplier<List<StatementContext.Column>> sourceColumns;
    private final Map<Rows, StringBuilder> cases = new EnumMap<>(Rows.class);

    private MergeStatement(TargetTable target, String with, String source, String alias) {
        this.target = target;

        this.source = source;
        this.alias = alias;
        this.sourceColumns = Suppliers.memoize(
                () -> target.session().columns(target.session().bind(with + " " + source)));
    }

    static StatementPlan plan(StatementContext session, String with, SqlTokens tokens) {
        TargetTable target = TargetTable.read(session, tokens);
        tokens.expect("USING");
        String source = "SELECT * FROM " + tokens.until("ON", "USING").text();
        JsonNode from =
                Sql.json(session.sandbox().run(References.treeOf(source))).at("/statements/0/node/from_table");
        String alias = aliasOf(from);
        source += columnAlias(from, tokens.copy());
        // Tables of two namespaces may share a name, which must then be taken for neither.
        MergeStatement merge = Ascii.equalsIgnoreCase(alias, target.alias())
                ? new MergeStatement(target.withHiddenAlias(), with, source, SOURCE)
                : new MergeStatement(target, with, source, alias);
        String condition = condition(session, tokens);
        while (tokens.accept("WHEN")) {
            merge.addClause(tokens.until("WHEN"));
        }
        tokens.expectEnd();
        return merge.target.apply(with, merge.edits(condition), TableProperties.MERGE_MODE);
    }

    private static String aliasOf(JsonNode from) {
        if (from.isMissingNode() || from.path("type").asText().equals("JOIN")) {
            throw Failure.UNSUPPORTED.because("the source of a MERGE is one table, or a query in parentheses");
        }
        String unnamed = from.at("/function/function_name").asText("unnamed_subquery");
        return Sql.name(from.path("alias").asText(from.path("table_name").asText(unnamed)));
    }

    /** The column of {@code range(3) r} answers to both names, but {@code SELECT *} passes on only the second. */
    private static String columnAlias(JsonNode from, SqlTokens clauses) {
        String function = from.at("/function/function_name").asText();
        boolean hasTwoNames = !function.isEmpty()
                && from.has("alias")
                && from.path("column_name_alias").isEmpty();
        while (hasTwoNames && !clauses.isEmpty()) {
            if (Ascii.equalsIgnoreCase(clauses.value(), function) && !clauses.peek("(")) {
                return "(%s)".formatted(Sql.name(function));
            }
        }
        return "";
    }

    private static String condition(StatementContext session, SqlTokens tokens) {
        if (tokens.accept("ON")) {
            String condition = tokens.until("WHEN").text();
            // A position would mean another column in each of the joins.
            if (condition.contains("#")
                    && Sql.json(session.sandbox().run(References.treeOf("SELECT " + condition)))
                            .findValuesAsText("class")
                            .contains("POSITIONAL_REFERENCE")) {
                throw Failure.UNSUPPORTED.because("name the columns: the ON of a MERGE cannot use a position");
            }
            return "ON (%s)".formatted(condition);
        }
        tokens.expect("USING");
        return "USING (%s)".formatted(Sql.list(tokens.parenthesized().list(), column -> Sql.name(column.identifier())));
    }

    /** The source is read once, so that all three joins see the same rows even if it draws them at random. */
    private String edits(String condition) {
        String sourceRows = SOURCE + " AS " + alias;
        List<String> parts = new ArrayList<>();
        cases.forEach((rows, clauses) -> {
            String edit = "CASE" + clauses + " END";
            parts.add(
                    switch (rows) {
                        case MATCHED -> "%s FROM %s".formatted(target.selectEdit(edit), matches(sourceRows, condition));
                        case ONLY_IN_SOURCE ->
                            "%s FROM %s"
                                    .formatted(
                                            TargetTable.selectInsertion(edit),
                                            unmatched(sourceRows, target.relation(), condition));
                        case ONLY_IN_TARGET ->
                            "%s FROM %s"
                                    .formatted(
                                            target.selectEdit(edit),
                                            unmatched(target.relation(), sourceRows, condition));
                    });
        });
        return "WITH %s AS MATERIALIZED (%s) %s".formatted(SOURCE, source, String.join(" UNION ALL ", parts));
    }

    /** dbt merges ON FALSE for a model with no key, and DuckDB would try that for every pair of rows. */
    private static String unmatched(String rows, String others, String condition) {
        return condition.matches("(?i)ON[\\s(]*FALSE[\\s)]*")
                ? rows
                : "%s ANTI JOIN %s %s".formatted(rows, others, condition);
    }

    /**
     * As in DuckDB, the source's columns come first. A bare USING column is the source's too, unless only the target's
     * unmatched rows have clauses: DuckDB then makes a right join, in which it is the target's.
     */
    private String matches(String sourceRows, String condition) {
        boolean isTargets = condition.startsWith("USING")
                && cases.containsKey(Rows.ONLY_IN_TARGET)
                && !cases.containsKey(Rows.ONLY_IN_SOURCE);
        String join =
                "%s %s JOIN %s %s".formatted(sourceRows, isTargets ? "RIGHT" : "INNER", target.relation(), condition);
        return isTargets ? "%s SEMI JOIN %s AS %s %s".formatted(join, SOURCE, Sql.hidden("keys"), condition) : join;
    }

    private void addClause(SqlTokens clause) {
        Rows rows = clause.accept("MATCHED")
                ? Rows.MATCHED
                : clause.accept("NOT MATCHED BY SOURCE") ? Rows.ONLY_IN_TARGET : Rows.ONLY_IN_SOURCE;
        if (rows == Rows.ONLY_IN_SOURCE) {
            clause.expect("NOT MATCHED");
            clause.accept("BY TARGET");
        }
        String condition = clause.accept("AND") ? clause.until("THEN").text() : "true";
        clause.expect("THEN");
        String edit = action(rows, clause);
        clause.expectEnd();
        cases.computeIfAbsent(rows, _ -> new StringBuilder()).append(" WHEN (%s) THEN %s".formatted(condition, edit));
        Sql.requireShort(
                cases.values().stream().mapToLong(StringBuilder::length).sum());
    }

    private String action(Rows rows, SqlTokens clause) {
        String noRow = TargetTable.edit(Sql.cast("NULL", target.table().schema().asStruct()));
        if (clause.accept("DO NOTHING")) {
            return "CASE WHEN false THEN %s END".formatted(noRow);
        }
        if (rows == Rows.ONLY_IN_SOURCE) {
            clause.expect("INSERT");
            return TargetTable.edit(
                    inserted(clause).knowing(value -> typeOf(value, false)).struct(_ -> "NULL"));
        }
        if (clause.accept("DELETE")) {
            return noRow;
        }
        clause.expect("UPDATE");
        NewRow row = !clause.accept("SET") || clause.accept("*")
                ? wholeSourceRow(clause)
                : NewRow.assigned(target.session(), target.table(), clause);
        return TargetTable.edit(row.knowing(value -> typeOf(value, true)).struct(target::oldValue));
    }

    private NewRow inserted(SqlTokens clause) {
        if (!clause.peek("(", "VALUES")) {
            return wholeSourceRow(clause);
        }
        List<String> columns = NewRow.columnNames(target.table(), clause);
        clause.expect("VALUES");
        return NewRow.of(
                target.session(),
                target.table(),
                columns,
                clause.parenthesized().list().stream().map(SqlTokens::text).toList());
    }

    /**
     * The type of a value that is just one of the source's columns.
     */
    private Optional<String> typeOf(String value, boolean seesTarget) {
        Matcher name = COLUMN.matcher(value);
        if (target.table().schema().columns().size() < MANY_COLUMNS
                || !name.matches()
                || (name.group(1) == null
                        ? seesTarget
                        : !Sql.name(unquoted(name.group(1))).equalsIgnoreCase(alias))) {
            return Optional.empty();
        }
        String column = unquoted(name.group(2));
        return sourceColumns.get().stream()
                .filter(each -> Ascii.equalsIgnoreCase(each.name(), column))
                .map(StatementContext.Column::type)
                .findFirst();
    }

    private static String unquoted(String name) {
        return name.replace("\"", "");
    }

    /** By position unless it says BY NAME, as in DuckDB. */
    private NewRow wholeSourceRow(SqlTokens clause) {
        boolean byName = clause.accept("BY NAME");
        clause.accept("BY POSITION");
        clause.accept("*");
        List<String> names =
                sourceColumns.get().stream().map(StatementContext.Column::name).toList();
        return NewRow.of(
                target.session(),
                target.table(),
                byName ? names : NewRow.columnNames(target.table(), clause),
                names.stream().map(name -> alias + "." + Sql.name(name)).toList());
    }
}
