package io.tallyhouse.data.pruning;

import com.google.protobuf.ByteString;
import io.tallyhouse.data.partition.Derivation;
import io.tallyhouse.model.catalog.ColumnMetrics;
import io.tallyhouse.model.catalog.Definitions;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.Partitions;
import io.tallyhouse.model.catalog.TableLayout;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.apache.iceberg.Accessor;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.transforms.Transform;
import org.apache.iceberg.transforms.UnknownTransform;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Type;
import org.jspecify.annotations.Nullable;

/** Tells the rows that release 0.1.0 filed under a wrong year, month, day or hour of one spec. */
public final class Misfiling {
    /** That release filed the times from 1970 up to here rightly. */
    private static final long ORDINARY_DAYS = 190_000L * 365;

    private record Field(
            int position,
            int sourceId,
            Accessor<StructLike> source,
            Derivation derivation,
            Function<Object, Object> icebergs) {
        /** Where Iceberg's Java library errs, its writers' deletes look for the row in the same wrong place. */
        boolean belongs(@Nullable Object time, @Nullable Object period) {
            return Objects.equals(derivation.apply(time), period)
                    || (time != null && period != null && period.equals(icebergs.apply(time)));
        }

        boolean isOrdinary(Object time) {
            long value = ((Number) time).longValue();
            return value >= 0 && value < ORDINARY_DAYS * (derivation.isDate() ? 1 : Derivation.DAY_MICROS);
        }
    }

    private final PartitionSpec spec;
    private final List<Field> fields = new ArrayList<>();

    @SuppressWarnings("unchecked")
    public Misfiling(PartitionSpec spec, Schema schema) {
        this.spec = spec;
        for (int position = 0; position < spec.fields().size(); position++) {
            PartitionField field = spec.fields().get(position);
            Type type = schema.findType(field.sourceId());
            Transform<?, ?> transform = field.transform();
            if (type != null && !(transform instanceof UnknownTransform) && transform.canTransform(type)) {
                Derivation derivation = new Derivation(transform, type);
                if (derivation.isPeriod()) {
                    fields.add(new Field(
                            position,
                            field.sourceId(),
                            schema.accessorForField(field.sourceId()),
                            derivation,
                            (Function<Object, Object>) transform.bind(type)));
                }
            }
        }
    }

    public static boolean isPossibleIn(TableLayout layout) {
        return Definitions.mayBeOfFirstRelease(layout.definition())
                && layout.specs().values().stream()
                        .anyMatch(spec -> !new Misfiling(spec, layout.schema()).fields.isEmpty());
    }

    /** By its bounds. A file whose rows all belong in its partition is never suspect, so refiling ends. */
    public boolean suspects(FileEntry file) {
        StructLike partition = Partitions.values(spec, file.getPartition());
        // The value of a dropped column does not decode, and so could not be given to another partition.
        return fields.stream().anyMatch(field -> suspects(file, field, partition.get(field.position(), Object.class)))
                && Partitions.encode(spec, partition).equals(file.getPartition());
    }

    private static boolean suspects(FileEntry file, Field field, @Nullable Object period) {
        Type type = field.derivation().source();
        return file.getColumnsList().stream()
                .filter(column -> column.getFieldId() == field.sourceId())
                .map(column -> TrustedMetrics.of(file, column, type))
                .filter(column -> column.hasLower() && column.hasUpper())
                .anyMatch(column -> {
                    List<Object> bounds = bounds(column, type);
                    return !bounds.stream().allMatch(field::isOrdinary)
                            && (!bounds.stream().allMatch(bound -> field.belongs(bound, period))
                                    || (column.getNullCount() > 0 && period != null));
                });
    }

    /** The partition of a row that is filed in this one. */
    public ByteString rightPartition(StructLike row, ByteString filedIn) {
        StructLike partition = Partitions.values(spec, filedIn);
        for (Field field : fields) {
            Object time = field.source().get(row);
            if (!field.belongs(time, partition.get(field.position(), Object.class))) {
                partition.set(field.position(), field.derivation().apply(time));
            }
        }
        return Partitions.encode(spec, partition);
    }

    private static List<Object> bounds(ColumnMetrics column, Type type) {
        return List.of(
                Conversions.fromByteBuffer(type, column.getLower().asReadOnlyByteBuffer()),
                Conversions.fromByteBuffer(type, column.getUpper().asReadOnlyByteBuffer()));
    }
}
