package io.tallyhouse.query.engine.syntax;

import com.google.common.collect.Lists;
import io.tallyhouse.data.columns.DeclaredTypes;
import io.tallyhouse.model.Failure;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;

/** Translates between a table's types and DuckDB's. */
public final class SqlTypes {
    /** @param declared without the fields of structs, which have comments of their own */
    private record Spelled(Type stored, String declared, boolean isCastOtherwise) {}

    private static final Set<String> STORED_WIDER =
            Set.of("TINYINT", "SMALLINT", "UTINYINT", "USMALLINT", "UINTEGER", "UBIGINT", "UHUGEINT", "ENUM");

    private int lastId;

    /** One instance gives every field that it reads an id of its own. */
    public SqlTypes() {}

    public static String name(Type type) {
        return name(type, field -> name(field.type()));
    }

    /** Whether a type, as DESCRIBE spells it, is stored as one with more values, and no comment keeps them out. */
    public static boolean isStoredWider(String described) {
        return STORED_WIDER.contains(SqlTokens.of(described).until("(").text());
    }

    /** Casts a value to the type that its column was declared with. */
    public static String asDeclared(String value, Types.NestedField column) {
        String cast = "CAST((%s) AS %s)".formatted(value, declaredName(column));
        return column.type() instanceof Types.BinaryType ? PostgresConstants.refusingHexText(value, cast) : cast;
    }

    /** The type that a scan gives a column: its stored one, but for what is declared as JSON. */
    public static String readName(Types.NestedField field) {
        return DeclaredTypes.isJson(field)
                ? DeclaredTypes.JSON
                : name(field.type(), part -> readName(DeclaredTypes.part(field, part)));
    }

    /** A list's element, or a map's key and value, each as it is declared. */
    public static List<Types.NestedField> parts(Types.NestedField field) {
        return Lists.transform(field.type().asNestedType().fields(), part -> DeclaredTypes.part(field, part));
    }

    /** A scan gives a coarse timestamp as a plain one, so a column that a query passes on must take its type back. */
    public static Types.NestedField keepingDeclaration(Types.NestedField column, Types.StructType table) {
        Types.NestedField former = table.field(column.name());
        String type = declaredName(column);
        boolean lostIt = former != null
                && readName(former).equals(type)
                && !declaredName(former).equals(type);
        return lostIt ? former.asOptional() : column;
    }

    /** The comment that a field needs once it, or the part of it with this id, has another's type. */
    public static @Nullable String commentAfter(Types.NestedField field, int id, Types.NestedField other) {
        return DeclaredTypes.withRemark(
                new SqlTypes().field(field.name(), nameAfter(field, id, other)), DeclaredTypes.remark(field));
    }

    private static String nameAfter(Types.NestedField field, int id, Types.NestedField other) {
        if (field.fieldId() == id) {
            return declaredName(other);
        }
        return DeclaredTypes.of(field)
                .orElseGet(() -> name(field.type(), part -> nameAfter(DeclaredTypes.part(field, part), id, other)));
    }

    private static String declaredName(Types.NestedField field) {
        return DeclaredTypes.of(field)
                .orElseGet(() -> name(field.type(), part -> declaredName(DeclaredTypes.part(field, part))));
    }

    private static String name(Type type, Function<Types.NestedField, String> inner) {
        return switch (type) {
            case Types.StructType struct
            when struct.fields().isEmpty() ->
                throw Failure.UNSUPPORTED.because("SQL has no type for a struct with no fields; drop that column");
            case Types.StructType struct ->
                "STRUCT(%s)"
                        .formatted(
                                Sql.list(struct.fields(), field -> Sql.name(field.name()) + " " + inner.apply(field)));
            case Types.ListType list -> inner.apply(list.fields().getFirst()) + "[]";
            case Types.MapType map -> "MAP(%s)".formatted(Sql.list(map.fields(), inner));
            case Types.DecimalType decimal -> "DECIMAL(%d,%d)".formatted(decimal.precision(), decimal.scale());
            case Types.TimestampType time -> time.shouldAdjustToUTC() ? "TIMESTAMP WITH TIME ZONE" : "TIMESTAMP";
            default ->
                switch (type.typeId()) {
                    case BOOLEAN, INTEGER, FLOAT, DOUBLE, DATE, TIME, UUID ->
                        type.typeId().name();
                    case LONG -> "BIGINT";
                    case STRING -> "VARCHAR";
                    case FIXED, BINARY -> "BLOB";
                    default -> throw Failure.UNSUPPORTED.because("SQL has no type for " + type);
                };
        };
    }

    /** @param described a type as DuckDB's DESCRIBE spells it */
    public Types.NestedField field(String name, String described) {
        return field(name, SqlTokens.of(described), name);
    }

    private Types.NestedField field(String name, SqlTokens type, String column) {
        int id = nextId();
        Spelled read = read(type, column);
        return Types.NestedField.optional(
                id, name, read.stored(), read.isCastOtherwise() ? DeclaredTypes.comment(read.declared()) : null);
    }

    private int nextId() {
        return ++lastId;
    }

    private Spelled read(SqlTokens tokens, String column) {
        Spelled type = element(tokens, column);
        while (tokens.accept("[")) {
            tokens.until("]");
            tokens.expect("]");
            type = new Spelled(
                    Types.ListType.ofOptional(nextId(), type.stored()), type.declared() + "[]", type.isCastOtherwise());
        }
        return type;
    }

    private Spelled element(SqlTokens tokens, String column) {
        String name = tokens.until("(", "[").text().toUpperCase(Locale.ROOT);
        List<SqlTokens> arguments = tokens.peek("(") ? tokens.parenthesized().list() : List.of();
        if (name.equals("MAP")) {
            Spelled key = read(arguments.getFirst(), column);
            Spelled value = read(arguments.getLast(), column);
            return new Spelled(
                    Types.MapType.ofOptional(nextId(), nextId(), key.stored(), value.stored()),
                    "MAP(%s, %s)".formatted(key.declared(), value.declared()),
                    key.isCastOtherwise() || value.isCastOtherwise());
        }
        Type stored = stored(name, arguments, column);
        return new Spelled(stored, name, DeclaredTypes.keeps(name, stored));
    }

    private Type stored(String name, List<SqlTokens> arguments, String column) {
        return switch (name) {
            case "BOOLEAN" -> Types.BooleanType.get();
            case "TINYINT", "SMALLINT", "INTEGER", "UTINYINT", "USMALLINT" -> Types.IntegerType.get();
            case "BIGINT", "UINTEGER" -> Types.LongType.get();
            // A sum of integers is a HUGEINT. One that does not fit fails the statement.
            case "HUGEINT", "UHUGEINT", "UBIGINT" -> Types.DecimalType.of(38, 0);
            case "FLOAT" -> Types.FloatType.get();
            case "DOUBLE" -> Types.DoubleType.get();
            case "DECIMAL" ->
                Types.DecimalType.of(
                        arguments.getFirst().number(), arguments.getLast().number());
            case "DATE" -> Types.DateType.get();
            case "TIME" -> Types.TimeType.get();
            case "TIMESTAMP", "TIMESTAMP_S", "TIMESTAMP_MS" -> Types.TimestampType.withoutZone();
            case "TIMESTAMP WITH TIME ZONE" -> Types.TimestampType.withZone();
            case "VARCHAR", "JSON", "ENUM", "\"NULL\"" -> Types.StringType.get();
            case "UUID" -> Types.UUIDType.get();
            case "BLOB" -> Types.BinaryType.get();
            case "STRUCT" -> struct(arguments, column);
            case "TUPLE" -> throw Failure.UNSUPPORTED.because("the fields of column %s need names".formatted(column));
            default ->
                throw Failure.UNSUPPORTED.because(
                        "column %s has the type %s, which a table cannot hold; cast it".formatted(column, name));
        };
    }

    private Type struct(List<SqlTokens> members, String column) {
        if (members.isEmpty()) {
            throw Failure.UNSUPPORTED.because(
                    "column %s has a struct with no fields, which a table cannot hold".formatted(column));
        }
        return Types.StructType.of(members.stream()
                .map(member -> field(member.identifier(), member, column))
                .toList());
    }
}
