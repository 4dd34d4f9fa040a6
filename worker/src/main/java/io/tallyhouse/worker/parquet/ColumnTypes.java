package io.tallyhouse.worker.parquet;

import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.apache.parquet.schema.LogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.DecimalLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.IntLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.TimeLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.TimeUnit;
import org.apache.parquet.schema.LogicalTypeAnnotation.TimestampLogicalTypeAnnotation;
import org.apache.parquet.schema.PrimitiveType;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.jspecify.annotations.Nullable;

/**
 * Which Parquet columns read as which Iceberg types with no change of value. Iceberg's own reader is laxer: it takes
 * nanoseconds for microseconds, and unsigned integers for signed ones.
 */
final class ColumnTypes {
    private ColumnTypes() {}

    /** Strings must have been made {@link RawStrings raw} on both sides. */
    static boolean readsExactly(PrimitiveType column, Type type) {
        PrimitiveTypeName physical = column.getPrimitiveTypeName();
        LogicalTypeAnnotation logical = column.getLogicalTypeAnnotation();
        return switch (type) {
            case Types.BooleanType _ -> physical == PrimitiveTypeName.BOOLEAN;
            case Types.IntegerType _ -> physical == PrimitiveTypeName.INT32 && isInteger(logical);
            case Types.LongType _ ->
                (physical == PrimitiveTypeName.INT32 || physical == PrimitiveTypeName.INT64) && isInteger(logical);
            case Types.FloatType _ -> physical == PrimitiveTypeName.FLOAT;
            case Types.DoubleType _ -> physical == PrimitiveTypeName.FLOAT || physical == PrimitiveTypeName.DOUBLE;
            case Types.DateType _ -> LogicalTypeAnnotation.dateType().equals(logical);
            case Types.TimeType _ ->
                logical instanceof TimeLogicalTypeAnnotation time && time.getUnit() != TimeUnit.NANOS;
            case Types.TimestampType _ ->
                logical instanceof TimestampLogicalTypeAnnotation time && time.getUnit() != TimeUnit.NANOS;
            case Types.DecimalType decimal ->
                logical instanceof DecimalLogicalTypeAnnotation stored
                        && stored.getScale() == decimal.scale()
                        && stored.getPrecision() <= decimal.precision();
            case Types.UUIDType _ -> LogicalTypeAnnotation.uuidType().equals(logical);
            case Types.FixedType fixed ->
                physical == PrimitiveTypeName.FIXED_LEN_BYTE_ARRAY
                        && logical == null
                        && column.getTypeLength() == fixed.length();
            case Types.BinaryType _ -> physical == PrimitiveTypeName.BINARY && logical == null;
            default -> false;
        };
    }

    /** The type that a column of this type can be widened to, and no further. */
    static Type widest(Type type) {
        return switch (type) {
            case Types.IntegerType _ -> Types.LongType.get();
            case Types.FloatType _ -> Types.DoubleType.get();
            case Types.DecimalType decimal -> Types.DecimalType.of(38, decimal.scale());
            default -> type;
        };
    }

    private static boolean isInteger(@Nullable LogicalTypeAnnotation logical) {
        return logical == null
                || (logical instanceof IntLogicalTypeAnnotation integer
                        && (integer.isSigned() || integer.getBitWidth() < Integer.SIZE));
    }
}
