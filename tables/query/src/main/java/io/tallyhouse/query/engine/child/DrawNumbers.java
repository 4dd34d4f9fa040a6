package io.tallyhouse.query.engine.child;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.MemorySegment;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The function that tells one call of {@code random()} from another. DuckDB takes it for a constant and computes it once for
 * each place in a statement, and gets another number each time.
 */
public final class DrawNumbers {
    public static final String NAME = "tallyhouse_draw";

    private static final int BIGINT_TYPE = 5;

    private DrawNumbers() {}

    @SuppressWarnings("restricted")
    static void register(DuckConnection connection) {
        AtomicLong last = new AtomicLong();
        connection.register(NAME, CApi.CREATE_LOGICAL_TYPE.pointer(BIGINT_TYPE), _ -> {}, (_, rows, output) -> {
            long count = CApi.DATA_CHUNK_GET_SIZE.number(rows);
            MemorySegment numbers = CApi.VECTOR_GET_DATA.pointer(output).reinterpret(count * Long.BYTES);
            for (long row = 0; row < count; row++) {
                numbers.setAtIndex(JAVA_LONG, row, last.incrementAndGet());
            }
        });
    }
}
