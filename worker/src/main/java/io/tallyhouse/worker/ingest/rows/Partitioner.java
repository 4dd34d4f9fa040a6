package io.tallyhouse.worker.ingest.rows;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tallyhouse.model.Failure;
import io.tallyhouse.model.catalog.Partitions;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.apache.iceberg.Accessor;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.types.Type;
import org.jspecify.annotations.Nullable;

/** Sorts one post's rows into the partitions of a spec. */
final class Partitioner {
    /** Each costs a file. */
    private static final int MAX_PARTITIONS = 1000;

    private static final int MAX_VALUE_BYTES = 1024;

    private final PartitionSpec spec;
    private final List<Function<StructLike, @Nullable Object>> fields = new ArrayList<>();
    private final Map<List<?>, List<StructLike>> rows = new LinkedHashMap<>();

    Partitioner(PartitionSpec spec) {
        this.spec = spec;
        spec.fields().forEach(field -> fields.add(field.transform().isVoid() ? _ -> null : valueOf(field)));
    }

    void add(Row row, long line) {
        List<@Nullable Object> partition = new ArrayList<>(fields.size());
        fields.forEach(field -> partition.add(field.apply(row)));
        rows.computeIfAbsent(partition, _ -> open(partition, line)).add(row);
    }

    Map<List<?>, List<StructLike>> rows() {
        return rows;
    }

    private List<StructLike> open(List<?> partition, long line) {
        if (rows.size() == MAX_PARTITIONS) {
            throw Failure.TOO_LARGE.because(
                    "line %d: one request's events may fall in at most %d partitions".formatted(line, MAX_PARTITIONS));
        }
        // The catalog would refuse the whole batch, other senders' posts included.
        if (Partitions.encode(spec, Rows.struct(partition)).size() > MAX_VALUE_BYTES) {
            throw Failure.INVALID.because(
                    "line %d: its partition values are over %d bytes".formatted(line, MAX_VALUE_BYTES));
        }
        return new ArrayList<>();
    }

    @SuppressWarnings("unchecked")
    private Function<StructLike, @Nullable Object> valueOf(PartitionField field) {
        Type type = spec.schema().findType(field.sourceId());
        Accessor<StructLike> source = spec.schema().accessorForField(field.sourceId());
        Function<Object, Object> transform =
                (Function<Object, Object>) field.transform().bind(type);
        return row -> switch (source.get(row)) {
            case null -> null;
            case ByteBuffer bytes
            when type.typeId() == Type.TypeID.STRING ->
                transform.apply(UTF_8.decode(bytes.duplicate()).toString());
            case Object value -> transform.apply(value);
        };
    }
}
