package io.tallyhouse.data.partition;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tallyhouse.model.catalog.Partitions;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.ByteBuffers;
import org.jspecify.annotations.Nullable;

/** Gives rows their partitions under one spec. Values are in Iceberg's internal types, and a string may be its UTF-8. */
public final class Partitioner {
    private record Field(int position, List<Integer> path, Derivation derivation, Type type, String name) {
        /** Iceberg's accessors would insist that a string is text. */
        @Nullable
        Object source(StructLike row) {
            Object value = row;
            for (int step = 0; step < path.size() && value != null; step++) {
                value = ((StructLike) value).get(path.get(step), Object.class);
            }
            return value;
        }
    }

    private final int size;
    private final List<Field> fields = new ArrayList<>();

    public Partitioner(PartitionSpec spec) {
        this(spec, _ -> true);
    }

    /** A field whose column has been dropped stays null. */
    public static Partitioner byRemainingColumns(PartitionSpec spec) {
        return new Partitioner(spec, field -> spec.schema().findType(field.sourceId()) != null);
    }

    private Partitioner(PartitionSpec spec, Predicate<PartitionField> derived) {
        this.size = spec.fields().size();
        for (int position = 0; position < size; position++) {
            PartitionField field = spec.fields().get(position);
            // The column of a void field may have been dropped.
            if (!field.transform().isVoid() && derived.test(field)) {
                fields.add(new Field(
                        position,
                        path(spec.schema().asStruct(), field.sourceId()),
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
            partition.values().set(field.position(), derive(field, field.source(row)));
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

    /** The positions that lead through structs to a column, or none if it is not there. */
    private static List<Integer> path(Types.StructType struct, int fieldId) {
        for (int position = 0; position < struct.fields().size(); position++) {
            Types.NestedField field = struct.fields().get(position);
            List<Integer> inside = field.type() instanceof Types.StructType inner ? path(inner, fieldId) : List.of();
            if (field.fieldId() == fieldId || !inside.isEmpty()) {
                return Stream.concat(Stream.of(position), inside.stream()).toList();
            }
        }
        return List.of();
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
