package io.tallyhouse.query.flight;

import io.tallyhouse.model.Failure;
import io.tallyhouse.query.engine.syntax.Placeholders;
import io.tallyhouse.query.results.JsonValues;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.arrow.flight.FlightStream;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.types.Types;
import org.apache.arrow.vector.types.Types.MinorType;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.Schema;
import org.jspecify.annotations.Nullable;

/** A prepared statement's parameters: the types that a client is asked for, and the values that it sends. */
final class FlightParameters {
    private FlightParameters() {}

    /** Text, which DuckDB reads as any type, unless the statement casts the parameter to a number or the like. */
    static Schema schema(Placeholders placeholders) {
        List<Field> fields = new ArrayList<>();
        placeholders
                .casts()
                .forEach(cast -> fields.add(
                        Field.nullable("$" + (fields.size() + 1), type(cast).getType())));
        return new Schema(fields);
    }

    /** In the forms that the HTTP route takes. */
    static List<?> values(FlightStream sent) {
        List<@Nullable Object> values = new ArrayList<>();
        int rows = 0;
        while (sent.next()) {
            rows += sent.getRoot().getRowCount();
            if (rows > 1) {
                throw Failure.UNSUPPORTED.because("send one row of parameters at a time");
            }
            if (sent.getRoot().getRowCount() == 1) {
                sent.getRoot().getFieldVectors().forEach(column -> values.add(value(column, 0)));
            }
        }
        return values;
    }

    private static MinorType type(String cast) {
        return switch (cast) {
            case "BOOLEAN", "BOOL" -> MinorType.BIT;
            case "INTEGER", "INT" -> MinorType.INT;
            case "BIGINT" -> MinorType.BIGINT;
            case "FLOAT", "REAL" -> MinorType.FLOAT4;
            case "DOUBLE" -> MinorType.FLOAT8;
            case "BLOB" -> MinorType.VARBINARY;
            default -> MinorType.VARCHAR;
        };
    }

    private static @Nullable Object value(FieldVector column, int row) {
        if (column.getField().getDictionary() != null) {
            throw Failure.UNSUPPORTED.because("a parameter cannot have a dictionary");
        }
        if (column.isNull(row)) {
            return null;
        }
        return switch (column.getField().getType()) {
            case ArrowType.Int whole when whole.getIsSigned() -> column.getObject(row);
            case ArrowType.Decimal type ->
                Map.of("type", typeName(type), "value", ((BigDecimal) column.getObject(row)).toPlainString());
            case ArrowType.Bool _ -> column.getObject(row);
            case ArrowType.Utf8 _, ArrowType.LargeUtf8 _ -> JsonValues.text(column, row);
            case ArrowType type -> Map.of("type", typeName(type), "value", JsonValues.text(column, row));
        };
    }

    private static String typeName(ArrowType type) {
        if (type instanceof ArrowType.Decimal decimal) {
            return "DECIMAL(%d,%d)".formatted(decimal.getPrecision(), decimal.getScale());
        }
        if (type instanceof ArrowType.Timestamp time) {
            return time.getTimezone() == null ? "TIMESTAMP" : "TIMESTAMPTZ";
        }
        return switch (Types.getMinorTypeForArrowType(type)) {
            case FLOAT4 -> "FLOAT";
            case FLOAT8 -> "DOUBLE";
            case DATEDAY -> "DATE";
            case TIMEMICRO, TIMENANO -> "TIME";
            case VARBINARY, LARGEVARBINARY, FIXEDSIZEBINARY -> "BLOB";
            default ->
                throw Failure.UNSUPPORTED.because(
                        "a parameter cannot be of Arrow's type %s; send it as text".formatted(type));
        };
    }
}
