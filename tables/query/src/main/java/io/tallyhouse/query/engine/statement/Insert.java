package io.tallyhouse.query.engine.statement;

import com.google.common.base.Ascii;
import com.google.common.collect.Lists;
import io.tallyhouse.data.columns.DeclaredTypes;
import io.tallyhouse.query.engine.scan.PinnedTable;
import io.tallyhouse.query.engine.syntax.JsonTexts;
import io.tallyhouse.query.engine.syntax.Sql;
import io.tallyhouse.query.engine.syntax.SqlTokens;
import io.tallyhouse.query.engine.syntax.SqlTypes;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.apache.iceberg.types.Types;

/** INSERT, from a query or from VALUES. */
final class Insert {
    private static final String[] MODIFIERS = {"ORDER BY", "LIMIT", "OFFSET"};

    private Insert() {}

    static StatementPlan plan(StatementContext session, String with, SqlTokens tokens) {
        PinnedTable table = session.target(tokens.name(), false);
        session.statement().audience().requireWrite(table.name());
        boolean byName = tokens.accept("BY NAME");
        tokens.accept("BY POSITION");
        List<String> columns = NewRow.columnNames(table, tokens);
        String rows = typedValues(table, columns, tokens.copy()).orElse(tokens.text());
        String source = session.bind(with.isEmpty() ? rows : "%s FROM (%s)".formatted(with, rows));
        List<StatementContext.Column> given = session.columns(source);
        List<String> targets = byName ? Lists.transform(given, StatementContext.Column::name) : columns;
        NewRow row = NewRow.of(
                session,
                table,
                targets,
                IntStream.range(0, given.size())
                        .mapToObj(at -> forColumn(
                                table,
                                at < targets.size() ? targets.get(at) : "",
                                "#" + (at + 1),
                                given.get(at).type()))
                        .toList());
        return append(session, table, row, source);
    }

    /** Any other statement stays as it is. DuckDB reserves words such as {@code at}, which PostgreSQL's clients do not quote. */
    static String withQuotedNames(SqlTokens tokens) {
        if (!tokens.accept("INSERT INTO")) {
            return tokens.text();
        }
        String table = Sql.name(tokens.name().last());
        String columns = NewRow.listedNames(tokens)
                .map(names -> "(" + Sql.list(names, Sql::name) + ")")
                .orElse("");
        return String.join(" ", "INSERT INTO", table, columns, tokens.text());
    }

    /** @param source a bound query, over which the row's expressions are */
    static StatementPlan append(StatementContext session, PinnedTable table, NewRow row, String source) {
        String query = "SELECT %s FROM (%s)".formatted(row.selectList(_ -> "NULL"), source);
        session.load(query);
        return new StatementPlan.Write(session.writer().append(table, query));
    }

    /**
     * As a query, VALUES would first give each column one type for all its rows: beside 0.5, a large integer would be
     * rounded. So, as in DuckDB's own INSERT, each value is cast by itself.
     */
    private static Optional<String> typedValues(PinnedTable table, List<String> columns, SqlTokens tokens) {
        SqlTokens list = tokens.until(MODIFIERS);
        String modifiers = " " + tokens.text();
        if (list.peek("(")) {
            SqlTokens inside = list.parenthesized();
            return list.isEmpty()
                    ? typedValues(table, columns, inside).map(rows -> "(" + rows + ")" + modifiers)
                    : Optional.empty();
        }
        if (!list.accept("VALUES")) {
            return Optional.empty();
        }
        List<String> rows = new ArrayList<>();
        long chars = 0;
        for (SqlTokens row : list.list()) {
            List<SqlTokens> values = row.parenthesized().list();
            if (!row.isEmpty() || values.size() != columns.size()) {
                return Optional.empty();
            }
            List<String> typed = new ArrayList<>();
            for (int index = 0; index < values.size(); index++) {
                Types.NestedField column = table.schema().asStruct().caseInsensitiveField(columns.get(index));
                String value = values.get(index).text();
                typed.add(
                        Ascii.equalsIgnoreCase(value, "DEFAULT")
                                ? "NULL"
                                : column == null ? value : NewRow.typed(value, column));
            }
            rows.add("(" + String.join(", ", typed) + ")");
            chars += rows.getLast().length();
            Sql.requireShort(chars);
        }
        return Optional.of("VALUES " + String.join(", ", rows) + modifiers);
    }

    /** A value of this type, before it is cast for the column. */
    private static String forColumn(PinnedTable table, String name, String value, String type) {
        Types.NestedField column = table.schema().asStruct().caseInsensitiveField(name);
        boolean isText = column != null && SqlTypes.readName(column).equals("VARCHAR");
        return isText && type.equals(DeclaredTypes.JSON) ? JsonTexts.textOf(value) : value;
    }
}
