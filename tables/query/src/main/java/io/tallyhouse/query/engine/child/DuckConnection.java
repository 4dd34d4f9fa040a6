package io.tallyhouse.query.engine.child;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_DOUBLE;

import io.tallyhouse.query.engine.syntax.UnusualSpaces;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.function.Consumer;

/** A connection to the child's database. A text that could be several statements is prepared first, which refuses them. */
final class DuckConnection implements AutoCloseable {
    private final MemorySegment handle;

    DuckConnection(MemorySegment database) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment out = arena.allocate(ADDRESS);
            if (CApi.CONNECT.number(database, out) != 0) {
                throw new DuckException("cannot connect to the database");
            }
            this.handle = out.get(ADDRESS, 0);
        }
    }

    MemorySegment handle() {
        return handle;
    }

    /** Returns the first value of the last result. */
    String run(List<String> script) {
        String value = "";
        for (String sql : script) {
            try (Result result = whole(sql)) {
                value = result.firstValue();
            }
        }
        return value;
    }

    Result whole(String sql) {
        return sql.contains(";") ? execute(sql, CApi.EXECUTE_PREPARED) : executeAtOnce(sql);
    }

    /** Any thread may. */
    void interrupt() {
        CApi.INTERRUPT.call(handle);
    }

    Result stream(String sql) {
        return execute(sql, CApi.EXECUTE_PREPARED_STREAMING);
    }

    /** Adds a scalar function to the database. Its body gets the call, the arguments' chunk and the result's vector. */
    void register(
            String name,
            MemorySegment resultType,
            Consumer<MemorySegment> setUp,
            Callbacks.OfThree<MemorySegment> body) {
        MemorySegment function = CApi.CREATE_SCALAR_FUNCTION.pointer();
        CApi.SCALAR_FUNCTION_SET_NAME.call(function, Arena.global().allocateFrom(name));
        CApi.SCALAR_FUNCTION_SET_RETURN_TYPE.call(function, resultType);
        CApi.SCALAR_FUNCTION_SET_FUNCTION.call(function, Callbacks.ofThree(body));
        setUp.accept(function);
        if (CApi.REGISTER_SCALAR_FUNCTION.number(handle, function) != 0) {
            throw new DuckException("cannot register " + name);
        }
    }

    /** Any thread may ask. */
    double progress() {
        try (Arena arena = Arena.ofConfined()) {
            return CApi.QUERY_PROGRESS.pointer(arena, handle).get(JAVA_DOUBLE, 0) / 100;
        }
    }

    @Override
    public void close() {
        CApi.DISCONNECT.destroy(handle);
    }

    private static MemorySegment text(String sql, Arena arena) {
        return arena.allocateFrom(UnusualSpaces.shield(sql) + sql);
    }

    /** It takes half the time, since a prepared statement is bound twice. */
    private Result executeAtOnce(String sql) {
        try (Arena arena = Arena.ofConfined()) {
            return new Result(result -> CApi.QUERY.call(handle, text(sql, arena), result));
        }
    }

    private Result execute(String sql, CApi how) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment prepared = arena.allocate(ADDRESS);
            try {
                if (CApi.PREPARE.number(handle, text(sql, arena), prepared) != 0) {
                    throw new DuckException(CApi.text(CApi.PREPARE_ERROR.pointer(prepared.get(ADDRESS, 0))));
                }
                return new Result(result -> how.call(prepared.get(ADDRESS, 0), result));
            } finally {
                CApi.DESTROY_PREPARE.call(prepared);
            }
        }
    }
}
