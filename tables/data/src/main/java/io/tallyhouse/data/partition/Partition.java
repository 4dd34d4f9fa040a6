package io.tallyhouse.data.partition;

import java.util.List;
import org.apache.iceberg.StructLike;
import org.jspecify.annotations.Nullable;

/** One value for each field of a spec, in Iceberg's internal types. Rows may share a file if their partitions are equal. */
public record Partition(List<@Nullable Object> values) implements StructLike {
    @Override
    public int size() {
        return values.size();
    }

    @Override
    public <T> T get(int position, Class<T> javaClass) {
        return javaClass.cast(values.get(position));
    }

    @Override
    public <T> void set(int position, T value) {
        throw new UnsupportedOperationException("a partition does not change");
    }
}
