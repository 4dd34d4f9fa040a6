package io.tallyhouse.query.engine.child;

import java.lang.foreign.MemorySegment;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/** A function that is always true, and that makes a write wait while the worker clears its finished files off the disk. */
public final class OutputGate {
    public static final String NAME = "tallyhouse_has_room";

    private static final int BOOLEAN_TYPE = 1;

    private final AtomicLong count = new AtomicLong();
    private volatile CompletableFuture<Boolean> opened = CompletableFuture.completedFuture(true);

    OutputGate() {}

    @SuppressWarnings("restricted")
    void register(DuckConnection connection) {
        MemorySegment type = CApi.CREATE_LOGICAL_TYPE.pointer(BOOLEAN_TYPE);
        connection.register(NAME, type, CApi.SCALAR_FUNCTION_SET_VOLATILE::call, (_, rows, output) -> {
            opened.join();
            count.addAndGet(CApi.DATA_CHUNK_GET_SIZE.number(rows));
            CApi.VECTOR_GET_DATA
                    .pointer(output)
                    .reinterpret(CApi.DATA_CHUNK_GET_SIZE.number(rows))
                    .fill((byte) 1);
        });
    }

    long takeCount() {
        return count.getAndSet(0);
    }

    void hold(boolean isHeld) {
        opened.complete(true);
        if (isHeld) {
            opened = new CompletableFuture<>();
        }
    }
}
