package io.tallyhouse.data.columns;

import static com.google.common.base.Preconditions.checkArgument;

import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.Map;
import org.apache.iceberg.StructLike;
import org.jspecify.annotations.Nullable;

/** Roughly what a value that was read from a file takes on the heap. */
public final class HeapBytes {
    private static final long REFERENCE = 8;
    private static final long NUMBER = 32;
    private static final long CONTAINER = 96;

    /** The writer buffers some dozens of rows between looks at its size. */
    private static final long MAX_ROW_BYTES = 4 << 20;

    private HeapBytes() {}

    public static void requireSmallRow(StructLike row, int position) {
        checkArgument(of(row) <= MAX_ROW_BYTES, "its row %s is of over 4 MB", position);
    }

    public static long of(@Nullable Object value) {
        return switch (value) {
            case null -> REFERENCE;
            case Number _ -> NUMBER;
            case ByteBuffer bytes -> CONTAINER + bytes.capacity();
            case StructLike struct -> ofFields(struct);
            case Collection<?> list ->
                CONTAINER + list.stream().mapToLong(HeapBytes::of).sum();
            case Map<?, ?> map -> of(map.keySet()) + of(map.values());
            default -> NUMBER;
        };
    }

    private static long ofFields(StructLike struct) {
        long bytes = CONTAINER;
        for (int position = 0; position < struct.size(); position++) {
            bytes += of(struct.get(position, Object.class));
        }
        return bytes;
    }
}
