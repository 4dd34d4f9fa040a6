package io.tallyhouse.data.pruning;

import static org.apache.parquet.schema.LogicalTypeAnnotation.TimeUnit.MICROS;

import com.google.protobuf.ByteString;
import io.tallyhouse.data.pruning.KnownValues.Nans;
import io.tallyhouse.data.pruning.KnownValues.Span;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.HashMap;
import java.util.Map;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.column.statistics.Statistics;
import org.apache.parquet.hadoop.metadata.BlockMetaData;
import org.apache.parquet.hadoop.metadata.ColumnChunkMetaData;
import org.apache.parquet.hadoop.metadata.ColumnPath;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.schema.LogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.DateLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.DecimalLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.IntLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.TimestampLogicalTypeAnnotation;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.jspecify.annotations.Nullable;

/** Reads the statistics in a Parquet footer, where the stored value plainly is the table's value. */
final class RowGroupMetrics {
    private final Map<Integer, ColumnPath> paths = new HashMap<>();

    RowGroupMetrics(MessageType stored) {
        for (ColumnDescriptor column : stored.getColumns()) {
            if (column.getPrimitiveType().getId() != null && column.getMaxRepetitionLevel() == 0) {
                paths.put(column.getPrimitiveType().getId().intValue(), ColumnPath.get(column.getPath()));
            }
        }
    }

    /** A column that the file lacks may take its value from the partition, so nothing is known of it. */
    KnownValues values(BlockMetaData group, int fieldId, Type type) {
        for (ColumnChunkMetaData chunk : group.getColumns()) {
            if (chunk.getPath().equals(paths.get(fieldId)) && chunk.getStatistics() != null) {
                return values(chunk, type);
            }
        }
        return KnownValues.ANY;
    }

    private static KnownValues values(ColumnChunkMetaData chunk, Type type) {
        Statistics<?> statistics = chunk.getStatistics();
        long nulls = statistics.isNumNullsSet() ? statistics.getNumNulls() : -1;
        if (nulls == chunk.getValueCount()) {
            return KnownValues.NULLS;
        }
        Span span = statistics.hasNonNullValue()
                ? new Span(
                        bound(statistics.genericGetMin(), chunk, type),
                        bound(statistics.genericGetMax(), chunk, type),
                        false)
                : KnownValues.ANY.span();
        return new KnownValues(nulls != 0, Nans.UNCOUNTED, span);
    }

    private static @Nullable Object bound(Object stored, ColumnChunkMetaData chunk, Type type) {
        LogicalTypeAnnotation meaning = chunk.getPrimitiveType().getLogicalTypeAnnotation();
        boolean isWhole = stored instanceof Integer || stored instanceof Long;
        boolean isSame = switch (type.typeId()) {
            case INTEGER, LONG ->
                isWhole && (meaning == null || (meaning instanceof IntLogicalTypeAnnotation bits && bits.isSigned()));
            case DATE -> meaning instanceof DateLogicalTypeAnnotation;
            case TIMESTAMP -> meaning instanceof TimestampLogicalTypeAnnotation time && time.getUnit() == MICROS;
            case FLOAT, DOUBLE -> stored instanceof Number number && !isWhole && !Double.isNaN(number.doubleValue());
            default -> false;
        };
        if (isSame) {
            return stored;
        }
        if (type instanceof Types.DecimalType && meaning instanceof DecimalLogicalTypeAnnotation decimal) {
            return stored instanceof Binary bytes
                    ? new BigDecimal(new BigInteger(bytes.getBytes()), decimal.getScale())
                    : BigDecimal.valueOf(((Number) stored).longValue(), decimal.getScale());
        }
        if (type.typeId() == Type.TypeID.STRING
                && chunk.getPrimitiveType().getPrimitiveTypeName() == PrimitiveTypeName.BINARY) {
            // A writer may cut a bound short in the middle of a character.
            ByteString text = ByteString.copyFrom(((Binary) stored).toByteBuffer());
            return text.isValidUtf8() ? text.toStringUtf8() : null;
        }
        return null;
    }
}
