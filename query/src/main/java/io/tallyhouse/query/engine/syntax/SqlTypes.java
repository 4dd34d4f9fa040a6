package io.tallyhouse.query.engine.syntax;

import com.google.common.base.Strings;
import io.tallyhouse.model.Failure;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;

/** Translates between a table's types and DuckDB's. */
public final class SqlTypes {
    /** A quoted field name is matched first, so that nothing in it is taken for a type. */
    private static final Pattern LOST_IN_ARROW = Pattern.compile(
            "(\"[^\"]*+\")|\\b(?:ENUM\\((?:'[^']*+'|, )*+\\)|(?:UTINYINT|USMALLINT|UINTEGER|UBIGINT|UHUGEINT|BIGNUM|BIT|TIME WITH TIME ZONE|VARIANT|GEOMETRY)(?=[,)\\[]|$))");

    /** A struct without field names, which no cast can spell. */
    private static final Pattern UNNAMED = Pattern.compile("STRUCT\\([A-Z_]++(?: WITH TIME ZONE)?[,()\\[]");

    private static final Pattern NESTED_INTERVAL = Pattern.compile("\\bINTERVAL[,)\\[]");

    private static final Map<String, String> WIDENED =
            Map.of("UTINYINT", "INTEGER", "USMALLINT", "INTEGER", "UINTEGER", "BIGINT", "UBIGINT", "DECIMAL(20,0)");

    /** Types to which a value is cast otherwise than to the one that stores them. A column's comment keeps them. */
    private static final Pattern CAST_OTHERWISE = Pattern.compile("(JSON|TIMESTAMP_S|TIMESTAMP_MS)(\\[])*+");

    private static final String DECLARED = "Declared as ";

    private int lastId;

    /** One instance gives every field that it reads an id of its own. */
    public SqlTypes() {}

    public static String name(Type type) {
        return name(type, field -> name(field.type()));
    }

    /** Casts a value to the type that its column was declared with. */
    public static String asDeclared(String value, Types.NestedField column) {
        return "CAST((%s) AS %s)".formatted(value, declaredName(column));
    }

    /** Whether its comment gives a declared type that its own type can still stand for. */
    public static boolean isDeclared(Types.NestedField field) {
        String comment = Strings.nullToEmpty(field.doc());
        String declared = comment.startsWith(DECLARED) ? comment.substring(DECLARED.length()) : "";
        return CAST_OTHERWISE.matcher(declared).matches()
                && name(new SqlTypes().field(field.name(), declared).type()).equals(name(field.type()));
    }

    /** A scan gives a declared type as its stored one, so a column that a query passes on must take it back. */
    public static Types.NestedField keepingDeclaration(Types.NestedField column, Types.StructType table) {
        Types.NestedField former = table.field(column.name());
        String type = name(column.type());
        boolean lostIt = former != null
                && declaredName(column).equals(type)
                && name(former.type()).equals(type)
                && !declaredName(former).equals(type);
        return lostIt ? former.asOptional() : column;
    }

    private static String declaredName(Types.NestedField field) {
        return isDeclared(field)
                ? field.doc().substring(DECLARED.length())
                : name(field.type(), SqlTypes::declaredName);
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

    /** A column of a result in a form that keeps its value in Arrow, whose intervals hold 292 years of nanoseconds. */
    public static String forArrow(String column, String described) {
        if (described.equals("INTERVAL")) {
            String days = "CAST(hour(%s) // 24 AS INTEGER)".formatted(column);
            return "CASE WHEN abs(hour(%1$s)) < 2562047 THEN %1$s ELSE %1$s - to_hours(24::BIGINT * %2$s) + to_days(%2$s) END"
                    .formatted(column, days);
        }
        String cast = column + castForArrow(described);
        return NESTED_INTERVAL.matcher(described).find()
                ? "CASE WHEN regexp_matches(%s::VARCHAR, '\\d{7}:\\d\\d:') THEN error(%s) ELSE %s END"
                        .formatted(column, "'a nested interval has a million hours or more; cast it to VARCHAR'", cast)
                : cast;
    }

    /**
     * The cast, if any, that a column of a result needs. DuckDB exports some types to Arrow as other values or as opaque
     * bytes, and Arrow's JDBC driver misreads unsigned numbers.
     */
    private static String castForArrow(String described) {
        String kept = LOST_IN_ARROW
                .matcher(described)
                .replaceAll(match -> match.group(1) == null ? WIDENED.getOrDefault(match.group(), "VARCHAR") : "$1");
        if (described.contains("UNION(")
                || (!kept.equals(described) && UNNAMED.matcher(described).find())) {
            return "::VARCHAR";
        }
        return kept.equals(described) ? "" : "::" + kept;
    }

    /** @param described a type as DuckDB's DESCRIBE spells it */
    public Types.NestedField field(String name, String described) {
        return field(name, Tokens.of(described), name);
    }

    private Types.NestedField field(String name, Tokens type, String column) {
        String comment = CAST_OTHERWISE.matcher(type.text()).matches() ? DECLARED + type.text() : null;
        return Types.NestedField.optional(nextId(), name, read(type, column), comment);
    }

    private int nextId() {
        return ++lastId;
    }

    private Type read(Tokens tokens, String column) {
        Type type = element(tokens, column);
        while (tokens.accept("[")) {
            tokens.until("]");
            tokens.expect("]");
            type = Types.ListType.ofOptional(nextId(), type);
        }
        return type;
    }

    private Type element(Tokens tokens, String column) {
        String name = tokens.until("(", "[").text().toUpperCase(Locale.ROOT);
        List<Tokens> arguments = tokens.peek("(") ? tokens.parenthesized().list() : List.of();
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
            case "MAP" ->
                Types.MapType.ofOptional(
                        nextId(), nextId(), read(arguments.getFirst(), column), read(arguments.getLast(), column));
            case "STRUCT" -> struct(arguments, column);
            default ->
                throw Failure.UNSUPPORTED.because(
                        "column %s has the type %s, which a table cannot hold; cast it".formatted(column, name));
        };
    }

    private Type struct(List<Tokens> members, String column) {
        List<Types.NestedField> fields = new ArrayList<>();
        for (Tokens member : members) {
            String name = member.identifier();
            if (member.isEmpty() || member.peek("(", "[")) {
                throw Failure.UNSUPPORTED.because("the fields of column %s need names".formatted(column));
            }
            fields.add(field(name, member, column));
        }
        return Types.StructType.of(fields);
    }
}
