package io.tallyhouse.data.partition;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tallyhouse.model.catalog.Partitions;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import org.apache.iceberg.Accessor;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.util.ByteBuffers;
import org.jspecify.annotations.Nullable;

/** Gives rows their partitions under one spec. Values are in Iceberg's internal types, and a string may be its UTF-8. */
public final class Partitioner {
    private record Field(int position, Accessor<StructLike> source, Derivation derivation, Type type, String name) {}

    private final int size;
    private final List<Field> fields = new ArrayList<>();

    public Partitioner(PartitionSpec spec) {
        this.size = spec.fields().size();
        for (int position = 0; position < size; position++) {
            PartitionField field = spec.fields().get(position);
            // The column of a void field may have been dropped.
            if (!field.transform().isVoid()) {
                fields.add(new Field(
                        position,
                        spec.schema().accessorForField(field.sourceId()),
                        new Derivation(field.transform(), spec.schema().findType(field.sourceId())),
                        spec.partitionType().fields().get(position).type(),
                        field.name()));
            }
        }
    }

    /** Refuses a row whose partition no manifest could hold. */
    public Partition of(StructLike row) {
        Partition partition = empty();
        for (Field field : fields) {
            partition
                    .values()
                    .set(field.position(), derive(field, field.source().get(row)));
        }
        return partition;
    }

    /** @param sources by position in the spec, the value of the column that the field is derived from */
    public Partition ofSources(IntFunction<@Nullable Object> sources) {
        Partition partition = empty();
        for (Field field : fields) {
            partition.values().set(field.position(), derive(field, sources.apply(field.position())));
        }
        return partition;
    }

    private Partition empty() {
        return new Partition(Arrays.asList(new Object[size]));
    }

    private static @Nullable Object derive(Field field, @Nullable Object source) {
        boolean isText = field.derivation().source().typeId() == Type.TypeID.STRING;
        Object value = field.derivation()
                .apply(
                        switch (source) {
                            case ByteBuffer utf8
                            when isText -> UTF_8.decode(utf8.duplicate()).toString();
                            case CharSequence text -> text.toString();
                            case byte[] bytes -> ByteBuffer.wrap(bytes);
                            case null, default -> source;
                        });
        Partitions.requireStorable(field.name(), field.type(), value);
        // The caller may reuse its buffer.
        return value instanceof ByteBuffer bytes ? ByteBuffers.copy(bytes) : value;
    }
}
