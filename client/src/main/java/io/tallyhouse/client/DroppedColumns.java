package io.tallyhouse.client;

import io.tallyhouse.model.Failure;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileContent;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.Schema;
import org.apache.iceberg.data.GenericRecord;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.data.parquet.GenericParquetReaders;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.parquet.Parquet;
import org.apache.iceberg.parquet.ParquetSchemaUtil;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.types.Types.NestedField;
import org.apache.iceberg.types.Types.StructType;
import org.apache.parquet.schema.MessageType;

/**
 * An equality delete still applies after a column that it matches on has been dropped. The table may have forgotten
 * that column's type, so it comes from the delete file.
 */
final class DroppedColumns {
    private static final int MAX_DECIMAL_DIGITS = 38;

    private final Schema current;
    private final Function<ContentFile<?>, InputFile> files;
    private final Map<String, StructType> keysByPath = new HashMap<>();

    DroppedColumns(Schema current, Function<ContentFile<?>, InputFile> files) {
        this.current = current;
        this.files = files;
    }

    /** The current schema, with the dropped columns that these deletes need at the end of their structs. */
    Schema restoredFor(List<DeleteFile> deletes) {
        Schema schema = current;
        for (DeleteFile delete : deletes) {
            if (delete.content() == FileContent.EQUALITY_DELETES
                    && !schema.idToName().keySet().containsAll(delete.equalityFieldIds())) {
                StructType keys = keysByPath.computeIfAbsent(delete.location(), _ -> readKeys(delete));
                schema = new Schema(merge(schema.asStruct(), keys).fields());
            }
        }
        return schema;
    }

    /** Leaves out what was added at the end of each struct. */
    static Record narrow(Record row, StructType type) {
        Record narrow = GenericRecord.create(type);
        for (int column = 0; column < narrow.size(); column++) {
            Object value = row.get(column);
            narrow.set(
                    column,
                    value instanceof Record nested && type.fields().get(column).type() instanceof StructType struct
                            ? narrow(nested, struct)
                            : value);
        }
        return narrow;
    }

    private static StructType merge(StructType kept, StructType keys) {
        List<NestedField> fields = new ArrayList<>(kept.fields());
        for (NestedField key : keys.fields()) {
            NestedField present = kept.field(key.fieldId());
            if (present == null) {
                // Another column may have taken its name.
                fields.add(NestedField.optional(key.fieldId(), "_dropped_" + key.fieldId(), widest(key.type())));
            } else if (present.type() instanceof StructType struct) {
                fields.set(
                        fields.indexOf(present),
                        NestedField.from(present)
                                .ofType(merge(struct, key.type().asStructType()))
                                .build());
            }
        }
        return StructType.of(fields);
    }

    /** The column may have been widened between the delete and the drop. */
    private static Type widest(Type type) {
        return switch (type) {
            case Types.IntegerType _ -> Types.LongType.get();
            case Types.FloatType _ -> Types.DoubleType.get();
            case Types.DecimalType decimal -> Types.DecimalType.of(MAX_DECIMAL_DIGITS, decimal.scale());
            case StructType struct -> merge(StructType.of(), struct);
            default -> type;
        };
    }

    /** Iceberg shows a Parquet file's schema only to the function that makes its reader. */
    private StructType readKeys(DeleteFile delete) {
        if (delete.format() != FileFormat.PARQUET) {
            throw Failure.UNSUPPORTED.because(
                    "'%s' matches on a dropped column, and is not Parquet".formatted(delete.location()));
        }
        AtomicReference<MessageType> stored = new AtomicReference<>();
        Schema nothing = new Schema();
        try (CloseableIterable<Record> rows = Parquet.read(files.apply(delete))
                .project(nothing)
                .createReaderFunc(type -> {
                    stored.set(type);
                    return GenericParquetReaders.buildReader(nothing, type);
                })
                .build()) {
            rows.iterator().close();
        } catch (IOException problem) {
            throw new UncheckedIOException(problem);
        }
        return TypeUtil.select(
                ParquetSchemaUtil.convert(Objects.requireNonNull(stored.get())).asStruct(),
                Set.copyOf(delete.equalityFieldIds()));
    }
}
