package io.tallyhouse.data.parquet;

import java.util.UUID;
import org.apache.iceberg.parquet.ParquetValueReader;
import org.apache.iceberg.parquet.ParquetValueReaders;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.apache.parquet.column.ColumnDescriptor;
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
 * Which Parquet columns read as which Iceberg types, and how. Iceberg's own reader is laxer: it takes nanoseconds for
 * microseconds, and unsigned integers for signed ones.
 */
final class ColumnTypes {
    private static final int UUID_BYTES = 16;

    private ColumnTypes() {}

    /** Null if the column does not read as the type. Strings are read as bytes. */
    static @Nullable ParquetValueReader<?> reader(ColumnDescriptor column, Type type) {
        return readsExactly(column.getPrimitiveType(), type) ? exact(column, type) : converting(column, type);
    }

    /** For types that Iceberg does not have. Engines differ on them, so a copy would change what some of them read. */
    private static @Nullable ParquetValueReader<?> converting(ColumnDescriptor column, Type type) {
        LogicalTypeAnnotation logical = column.getPrimitiveType().getLogicalTypeAnnotation();
        return switch (type) {
            case Types.LongType _
            when LogicalTypeAnnotation.intType(Integer.SIZE, false).equals(logical) ->
                new ValueReaders.UnsignedInts(column);
            case Types.TimestampType _
            when column.getPrimitiveType().getPrimitiveTypeName() == PrimitiveTypeName.INT96 ->
                ParquetValueReaders.timestamps(column);
            case Types.TimestampType _
            when logical instanceof TimestampLogicalTypeAnnotation time && time.getUnit() == TimeUnit.NANOS ->
                new ValueReaders.NanosAsMicros(column);
            default -> null;
        };
    }

    private static ParquetValueReader<?> exact(ColumnDescriptor column, Type type) {
        PrimitiveTypeName physical = column.getPrimitiveType().getPrimitiveTypeName();
        if (column.getPrimitiveType().getLogicalTypeAnnotation() instanceof IntLogicalTypeAnnotation integer
                && integer.getBitWidth() < Integer.SIZE) {
            return new ValueReaders.ShortInts(column, integer, type instanceof Types.LongType);
        }
        return switch (type.typeId()) {
            case LONG ->
                physical == PrimitiveTypeName.INT32
                        ? ParquetValueReaders.intsAsLongs(column)
                        : ParquetValueReaders.unboxed(column);
            case DOUBLE ->
                physical == PrimitiveTypeName.FLOAT
                        ? ParquetValueReaders.floatsAsDoubles(column)
                        : ParquetValueReaders.unboxed(column);
            case TIME -> ParquetValueReaders.times(column);
            case TIMESTAMP ->
                column.getPrimitiveType().getLogicalTypeAnnotation() instanceof TimestampLogicalTypeAnnotation time
                                && time.getUnit() == TimeUnit.MILLIS
                        ? new ValueReaders.MillisAsMicros(column)
                        : ParquetValueReaders.timestamps(column);
            case DECIMAL -> ParquetValueReaders.bigDecimals(column);
            case UUID -> ParquetValueReaders.uuids(column);
            case STRING, BINARY, FIXED -> ParquetValueReaders.byteBuffers(column);
            default -> ParquetValueReaders.unboxed(column);
        };
    }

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
            case Types.UUIDType _ -> isFixed(column, UUID_BYTES);
            case Types.FixedType fixed -> isFixed(column, fixed.length());
            case Types.StringType _, Types.BinaryType _ -> isBytes(column);
            default -> false;
        };
    }

    /** Whether the column reads as the type only by widening. */
    static boolean isNarrower(PrimitiveType column, Type type) {
        return switch (type) {
            case Types.LongType _ -> column.getPrimitiveTypeName() == PrimitiveTypeName.INT32;
            case Types.DoubleType _ -> column.getPrimitiveTypeName() == PrimitiveTypeName.FLOAT;
            case Types.DecimalType decimal ->
                column.getLogicalTypeAnnotation() instanceof DecimalLogicalTypeAnnotation stored
                        && stored.getPrecision() < decimal.precision();
            default -> false;
        };
    }

    static boolean isBytes(PrimitiveType column) {
        return column.getPrimitiveTypeName() == PrimitiveTypeName.BINARY
                && !(column.getLogicalTypeAnnotation() instanceof DecimalLogicalTypeAnnotation);
    }

    private static boolean isFixed(PrimitiveType column, int length) {
        LogicalTypeAnnotation logical = column.getLogicalTypeAnnotation();
        return column.getPrimitiveTypeName() == PrimitiveTypeName.FIXED_LEN_BYTE_ARRAY
                && (logical == null || logical.equals(LogicalTypeAnnotation.uuidType()))
                && column.getTypeLength() == length;
    }

    private static boolean isInteger(@Nullable LogicalTypeAnnotation logical) {
        return logical == null
                || (logical instanceof IntLogicalTypeAnnotation integer
                        && (integer.isSigned() || integer.getBitWidth() < Integer.SIZE));
    }
}
