package io.tallyhouse.ingest;

import com.google.protobuf.UnsafeByteOperations;
import io.tallyhouse.data.maps.MapKeys;
import io.tallyhouse.data.parquet.FileShape;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.Schema;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.types.Types.NestedField;
import org.jspecify.annotations.Nullable;

/** Refuses a decoded row with a value that Parquet can hold and its column cannot. */
public record ValueRules(Schema schema) {
    public void check(StructLike row) {
        check(row, schema.columns());
    }

    private void check(StructLike struct, List<NestedField> fields) {
        for (int position = 0; position < fields.size(); position++) {
            check(struct.get(position, Object.class), fields.get(position));
        }
    }

    private void check(@Nullable Object value, NestedField field) {
        if (value == null) {
            if (field.isRequired()) {
                throw refusal(field, "is required, and has a null");
            }
            return;
        }
        switch (field.type()) {
            case Types.StructType struct -> check((StructLike) value, struct.fields());
            case Types.ListType list ->
                checkAll((Collection<?>) value, list.fields().getFirst());
            case Types.MapType map -> {
                Map<?, ?> entries = (Map<?, ?>) value;
                checkAll(entries.keySet(), map.fields().getFirst());
                checkAll(entries.values(), map.fields().getLast());
                if (MapKeys.repeatIn(entries)) {
                    throw refusal(field, "has a key twice");
                }
            }
            case Types.StringType _ -> {
                if (!UnsafeByteOperations.unsafeWrap((ByteBuffer) value).isValidUtf8()) {
                    throw refusal(field, "has text that is not UTF-8");
                }
            }
            default -> {
                if (!FileShape.isInRange(value, field.type())) {
                    throw refusal(field, "has a value outside the range of " + field.type());
                }
            }
        }
    }

    private void checkAll(Collection<?> values, NestedField field) {
        values.forEach(value -> check(value, field));
    }

    private RequestException refusal(NestedField field, String problem) {
        return Failure.INVALID.because("column '%s' %s".formatted(schema.findColumnName(field.fieldId()), problem));
    }
}
