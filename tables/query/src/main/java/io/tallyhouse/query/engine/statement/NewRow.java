package io.tallyhouse.query.engine.statement;

import com.google.common.base.Ascii;
import com.google.common.collect.Lists;
import io.tallyhouse.data.columns.DeclaredTypes;
import io.tallyhouse.model.Failure;
import io.tallyhouse.query.engine.child.StrayFields;
import io.tallyhouse.query.engine.scan.PinnedTable;
import io.tallyhouse.query.engine.syntax.JsonTexts;
import io.tallyhouse.query.engine.syntax.OffsetDays;
import io.tallyhouse.query.engine.syntax.Sql;
import io.tallyhouse.query.engine.syntax.SqlTokens;
import io.tallyhouse.query.engine.syntax.SqlTypes;
import io.tallyhouse.query.engine.syntax.TextBytes;
import io.tallyhouse.query.engine.syntax.TextCasts;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.apache.iceberg.Schema;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.types.Types;

/** The expressions that a statement gives for some of a table's columns. */
final class NewRow {
    private final PinnedTable table;
    private final Map<Integer, String> values = new HashMap<>();

    /** Whether the statement has a parameter of bytes, which may reach a column of text through any expression. */
    private final boolean hasBytes;

    private Function<String, Optional<String>> typeOfValue = _ -> Optional.empty();

    private NewRow(StatementContext session, PinnedTable table) {
        this.table = table;
        this.hasBytes = TextBytes.areIn(session.statement().sql());
    }

    /** Takes a list of column names if one comes next, and otherwise gives all the table's. */
    static List<String> columnNames(PinnedTable table, SqlTokens tokens) {
        return listedNames(tokens)
                .orElseGet(() -> Lists.transform(table.schema().columns(), Types.NestedField::name));
    }

    static Optional<List<String>> listedNames(SqlTokens tokens) {
        if (!tokens.peek("(") || Statements.isQuery(tokens.copy().parenthesized())) {
            return Optional.empty();
        }
        List<String> names = new ArrayList<>();
        for (SqlTokens column : tokens.parenthesized().list()) {
            names.add(column.identifier());
            column.expectEnd();
        }
        return Optional.of(names);
    }

    /** Reads {@code a = 1, b = 2}. */
    static NewRow assigned(StatementContext session, PinnedTable table, SqlTokens assignments) {
        NewRow row = new NewRow(session, table);
        for (SqlTokens assignment : assignments.list()) {
            String column = assignment.identifier();
            assignment.expect("=");
            row.set(column, assignment.text());
        }
        return row;
    }

    static void requireOneForEach(List<String> columns, List<?> values) {
        if (columns.size() != values.size()) {
            throw Failure.INVALID.because(
                    "%d values were given for %d columns".formatted(values.size(), columns.size()));
        }
    }

    static Types.NestedField column(PinnedTable table, String name) {
        return column(table.name(), table.schema(), name);
    }

    static Types.NestedField column(TableIdentifier table, Schema schema, String name) {
        Types.NestedField column = schema.asStruct().caseInsensitiveField(name);
        if (column == null) {
            throw Failure.INVALID.because("%s has no column %s".formatted(table, name));
        }
        return column;
    }

    /** The same as {@link #typed}, for a value that is not known until the statement runs. */
    static String converted(String given, Types.NestedField column) {
        return cast(TextCasts.checked(asJsonIfDeclared(given, column), column.type()), column);
    }

    static NewRow of(StatementContext session, PinnedTable table, List<String> columns, List<String> expressions) {
        requireOneForEach(columns, expressions);
        NewRow row = new NewRow(session, table);
        for (int index = 0; index < columns.size(); index++) {
            row.set(columns.get(index), expressions.get(index));
        }
        return row;
    }

    /** @param types gives the type of some values, as DESCRIBE spells it */
    NewRow knowing(Function<String, Optional<String>> types) {
        typeOfValue = types;
        return this;
    }

    /**
     * A select list with every column of the table, in its type.
     *
     * @param otherwise gives NULL, or the column as a scan reads it
     */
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
    static String typed(String given, Types.NestedField column) {
        return cast(parameterFor(column, given, TextBytes.areIn(given)), column);
    }

    private static String cast(String given, Types.NestedField column) {
        String value = UntypedColumns.guarded(asTextIfDeclared(given, column), column);
        return SqlTypes.asDeclared(
                TypeUtil.find(column.type(), Type::isStructType) == null
                        ? value
                        : "%s((%s), %s)".formatted(StrayFields.GUARD, value, Sql.string(SqlTypes.name(column.type()))),
                column);
    }

    /** A client that states no type sends a date as text, and may send text as bytes. */
    private static String parameterFor(Types.NestedField column, String value, boolean mayBeBytes) {
        return mayBeBytes && column.type() instanceof Types.StringType
                ? TextBytes.decoded(value, asTextIfDeclared(asJsonIfDeclared(value, column), column))
                : OffsetDays.constantFor(column.type(), value);
    }

    private static String asJsonIfDeclared(String value, Types.NestedField column) {
        return DeclaredTypes.isJson(column) ? "tallyhouse_as_json((%s))".formatted(value) : value;
    }

    private static String asTextIfDeclared(String value, Types.NestedField column) {
        return SqlTypes.readName(column).equals("VARCHAR") ? JsonTexts.forColumn(value) : value;
    }

    private String value(Types.NestedField column, Function<Types.NestedField, String> otherwise) {
        String given = values.get(column.fieldId());
        if (given == null && otherwise.apply(column).equals("NULL")) {
            return Sql.cast("NULL", column.type());
        }
        if (given != null && !needsNoConversion(given, column)) {
            return Sql.cast(converted(given, column), column.type());
        }
        // The guards of a cast would fill the plan of a wide table's edit.
        String read = given == null ? otherwise.apply(column) : given;
        return SqlTypes.readName(column).equals(SqlTypes.name(column.type())) ? read : Sql.cast(read, column.type());
    }

    private boolean needsNoConversion(String given, Types.NestedField column) {
        return column.type().isPrimitiveType()
                && (DeclaredTypes.of(column).isEmpty() || DeclaredTypes.isJson(column))
                && typeOfValue.apply(given).equals(Optional.of(SqlTypes.readName(column)));
    }

    private void set(String name, String expression) {
        Types.NestedField column = column(table, name);
        String value =
                Ascii.equalsIgnoreCase(expression, "DEFAULT") ? "NULL" : parameterFor(column, expression, hasBytes);
        if (values.put(column.fieldId(), value) != null) {
            throw Failure.INVALID.because("column %s is given twice".formatted(name));
        }
    }
}
