package io.tallyhouse.data.parquet;

import java.util.List;
import org.apache.iceberg.StructLike;
import org.jspecify.annotations.Nullable;

/** A row, or a struct in one. */
public record Struct(List<@Nullable Object> fields) implements StructLike {
    @Override
    public int size() {
        return fields.size();
    }

    @Override
    public <T> @Nullable T get(int position, Class<T> type) {
        return type.cast(fields.get(position));
    }

    @Override
    public <T> void set(int position, T value) {
        fields.set(position, value);
    }
}
