package io.tallyhouse.query.engine.child;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.concurrent.CompletableFuture;

/** A function that is always true, and that makes a write wait while the worker clears its finished files off the disk. */
public final class OutputGate {
    public static final String NAME = "tallyhouse_has_room";

    private static final int BOOLEAN_TYPE = 1;

    private volatile CompletableFuture<Boolean> opened = CompletableFuture.completedFuture(true);

    OutputGate() {}

    @SuppressWarnings("restricted")
    void register(DuckConnection connection) {
        MemorySegment function = CApi.CREATE_SCALAR_FUNCTION.pointer();
        CApi.SCALAR_FUNCTION_SET_NAME.call(function, Arena.global().allocateFrom(NAME));
        CApi.SCALAR_FUNCTION_SET_RETURN_TYPE.call(function, CApi.CREATE_LOGICAL_TYPE.pointer(BOOLEAN_TYPE));
        CApi.SCALAR_FUNCTION_SET_VOLATILE.call(function);
        CApi.SCALAR_FUNCTION_SET_FUNCTION.call(function, Callbacks.ofThree((_, rows, output) -> {
            opened.join();
            CApi.VECTOR_GET_DATA
                    .pointer(output)
                    .reinterpret(CApi.DATA_CHUNK_GET_SIZE.number(rows))
                    .fill((byte) 1);
        }));
        if (CApi.REGISTER_SCALAR_FUNCTION.number(connection.handle(), function) != 0) {
            throw new DuckException("cannot register " + NAME);
        }
    }

    void hold(boolean isHeld) {
        opened.complete(true);
        if (isHeld) {
            opened = new CompletableFuture<>();
        }
    }
}
