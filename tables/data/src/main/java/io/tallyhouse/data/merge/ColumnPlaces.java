package io.tallyhouse.data.merge;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.tallyhouse.data.thrift.Elements;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.PartitionSpec;
import org.apache.parquet.schema.LogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.TimeLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.TimeUnit;
import org.apache.parquet.schema.LogicalTypeAnnotation.TimestampLogicalTypeAnnotation;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.PrimitiveType;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.apache.parquet.schema.Type;

/**
 * Where each column of a file goes in the output, for files whose values need no converting.
 *
 * @param described the schema as their footers have it
 * @param lacking the positions of the output's columns that they do not have
 */
@SuppressWarnings("ArrayRecordComponent")
record ColumnPlaces(ByteBuffer described, Stored[] stored, List<Integer> lacking) {
    static final int DROPPED = -1;

    record Stored(byte[] name, boolean isOptional, int positionInTable) {}

    /** @param file has the table's field ids, and reads exactly as the table's types */
    static ColumnPlaces of(ByteBuffer described, MessageType file, MessageType output, PartitionSpec spec) {
        Map<Integer, Integer> unfilled = new HashMap<>();
        output.getFields().forEach(column -> unfilled.put(column.getId().intValue(), unfilled.size()));
        checkArgument(file.getFields().stream().map(Type::getName).distinct().count() == file.getFieldCount());
        Stored[] stored = new Stored[file.getFieldCount()];
        for (int index = 0; index < stored.length; index++) {
            PrimitiveType column = file.getType(index).asPrimitiveType();
            Integer position = unfilled.remove(column.getId().intValue());
            checkArgument(position == null
                    || isStoredAlike(column, output.getType(position).asPrimitiveType()));
            stored[index] = new Stored(
                    column.getName().getBytes(UTF_8),
                    column.isRepetition(Type.Repetition.OPTIONAL),
                    position == null ? DROPPED : position);
        }
        // Such a column has the partition's value, and not null.
        checkArgument(spec.identitySourceIds().stream().noneMatch(unfilled::containsKey));
        return new ColumnPlaces(described, stored, List.copyOf(unfilled.values()));
    }

    int storedColumns() {
        return stored.length;
    }

    int positionInTable(int column) {
        return stored[column].positionInTable();
    }

    boolean isOptional(int column) {
        return stored[column].isOptional();
    }

    boolean isPathOf(int column, Elements path) {
        return path.size() == 1 && path.hasText(0, stored[column].name());
    }

    private static boolean isStoredAlike(PrimitiveType column, PrimitiveType wanted) {
        return column.getPrimitiveTypeName() == wanted.getPrimitiveTypeName()
                && (column.getPrimitiveTypeName() != PrimitiveTypeName.FIXED_LEN_BYTE_ARRAY
                        || column.getTypeLength() == wanted.getTypeLength())
                && switch (column.getLogicalTypeAnnotation()) {
                    case TimestampLogicalTypeAnnotation time -> time.getUnit() == TimeUnit.MICROS;
                    case TimeLogicalTypeAnnotation time -> time.getUnit() == TimeUnit.MICROS;
                    // Only the merge by rows checks that each value fits its bits.
                    case LogicalTypeAnnotation.IntLogicalTypeAnnotation integer ->
                        integer.getBitWidth() >= Integer.SIZE;
                    case null -> true;
                    case LogicalTypeAnnotation other -> !other.equals(LogicalTypeAnnotation.unknownType());
                };
    }
}
