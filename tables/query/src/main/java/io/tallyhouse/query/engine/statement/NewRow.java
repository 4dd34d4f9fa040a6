package io.tallyhouse.query.engine.statement;

import com.google.common.base.Ascii;
import io.tallyhouse.data.columns.DeclaredTypes;
import io.tallyhouse.model.Failure;
import io.tallyhouse.query.engine.child.StrayFields;
import io.tallyhouse.query.engine.scan.PinnedTable;
import io.tallyhouse.query.engine.syntax.Sql;
import io.tallyhouse.query.engine.syntax.SqlTokens;
import io.tallyhouse.query.engine.syntax.SqlTypes;
import io.tallyhouse.query.engine.syntax.TextCasts;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.types.Types;

/** The expressions that a statement gives for some of a table's columns. */
final class NewRow {
    private final PinnedTable table;
    private final Map<Integer, String> values = new HashMap<>();

    NewRow(PinnedTable table) {
        this.table = table;
    }

    /** Takes a list of column names if one comes next, and otherwise gives all the table's. */
    static List<String> columnNames(PinnedTable table, SqlTokens tokens) {
        if (!tokens.peek("(") || Statements.isQuery(tokens.copy().parenthesized())) {
            return table.schema().columns().stream()
                    .map(Types.NestedField::name)
                    .toList();
        }
        return tokens.parenthesized().list().stream().map(SqlTokens::identifier).toList();
    }

    /** Reads {@code a = 1, b = 2}. */
    static NewRow assigned(PinnedTable table, SqlTokens assignments) {
        NewRow row = new NewRow(table);
        for (SqlTokens assignment : assignments.list()) {
            String column = assignment.identifier();
            assignment.expect("=");
            row.set(column, assignment.text());
        }
        return row;
    }

    static NewRow of(PinnedTable table, List<String> columns, List<String> expressions) {
        if (columns.size() != expressions.size()) {
            throw Failure.INVALID.because(
                    "%d values were given for %d columns".formatted(expressions.size(), columns.size()));
        }
        NewRow row = new NewRow(table);
        for (int index = 0; index < columns.size(); index++) {
            row.set(columns.get(index), expressions.get(index));
        }
        return row;
    }

    /** A select list with every column of the table, in its type. */
    String selectList(Function<Types.NestedField, String> otherwise) {
        return Sql.list(table.schema().columns(), column -> value(column, otherwise));
    }

    /** The same as one struct. */
    String struct(Function<Types.NestedField, String> otherwise) {
        return "struct_pack(%s)"
                .formatted(Sql.list(
                        table.schema().columns(),
                        column -> Sql.name(column.name()) + " := " + value(column, otherwise)));
    }

    /** The value in the column's type, with nothing of it lost in silence. */
    static String typed(String value, Types.NestedField column) {
        return SqlTypes.asDeclared(
                TypeUtil.find(column.type(), Type::isStructType) == null
                        ? value
                        : "%s((%s), %s)".formatted(StrayFields.GUARD, value, Sql.string(SqlTypes.name(column.type()))),
                column);
    }

    private String value(Types.NestedField column, Function<Types.NestedField, String> otherwise) {
        String given = values.get(column.fieldId());
        if (given != null && DeclaredTypes.isJson(column)) {
            given = "tallyhouse_as_json((%s))".formatted(given);
        }
        return Sql.cast(
                given == null ? otherwise.apply(column) : typed(TextCasts.checked(given, column.type()), column),
                column.type());
    }

    private void set(String name, String expression) {
        Types.NestedField column = table.schema().asStruct().caseInsensitiveField(name);
        if (column == null) {
            throw Failure.INVALID.because("%s has no column %s".formatted(table.name(), name));
        }
        if (values.put(column.fieldId(), Ascii.equalsIgnoreCase(expression, "DEFAULT") ? "NULL" : expression) != null) {
            throw Failure.INVALID.because("column %s is given twice".formatted(name));
        }
    }
}
