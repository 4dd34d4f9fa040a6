package io.tallyhouse.ingest.rows;

import org.apache.iceberg.StructLike;
import org.jspecify.annotations.Nullable;

/** Values by position. It is null past its end, so it still fits its table once columns have been added. */
@SuppressWarnings("unchecked")
final class EventRow implements StructLike {
    private final @Nullable Object[] values;

    EventRow(int width) {
        values = new Object[width];
    }

    @Override
    public int size() {
        return values.length;
    }

    /** Unchecked, because strings are held as bytes. */
    @Override
    public <T> @Nullable T get(int position, Class<T> javaClass) {
        return position < values.length ? (T) values[position] : null;
    }

    @Override
    public <T> void set(int position, @Nullable T value) {
        values[position] = value;
    }
}
