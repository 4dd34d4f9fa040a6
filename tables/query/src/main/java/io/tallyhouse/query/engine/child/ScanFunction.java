package io.tallyhouse.query.engine.child;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;

/** The table function that reads a stream. Unlike an Arrow stream, DuckDB may scan it any number of times. */
public final class ScanFunction {
    public static final String NAME = "tallyhouse_scan";

    private static final int INTEGER_TYPE = 4;

    private record Declared(Stream stream, List<Result.Column> columns) {}

    private final MemorySegment database;
    private final WorkerChannel worker;
    private final Map<Integer, Declared> streams = new ConcurrentHashMap<>();

    /** What DuckDB holds for us, by the number that it takes for a pointer. */
    private final Map<Long, Object> held = new ConcurrentHashMap<>();

    private final AtomicLong lastHeld = new AtomicLong();
    private final MemorySegment release = Callbacks.ofOne(this::release);

    ScanFunction(MemorySegment database, WorkerChannel worker) {
        this.database = database;
        this.worker = worker;
    }

    void register(DuckConnection connection) {
        MemorySegment function = CApi.CREATE_TABLE_FUNCTION.pointer();
        CApi.TABLE_FUNCTION_SET_NAME.call(function, Arena.global().allocateFrom(NAME));
        CApi.TABLE_FUNCTION_ADD_PARAMETER.call(function, CApi.CREATE_LOGICAL_TYPE.pointer(INTEGER_TYPE));
        CApi.TABLE_FUNCTION_SUPPORTS_PROJECTION_PUSHDOWN.call(function, true);
        CApi.TABLE_FUNCTION_SET_BIND.call(
                function, Callbacks.ofOne(info -> guard(info, CApi.BIND_SET_ERROR, () -> bind(info))));
        CApi.TABLE_FUNCTION_SET_INIT.call(
                function, Callbacks.ofOne(info -> guard(info, CApi.INIT_SET_ERROR, () -> startPass(info))));
        CApi.TABLE_FUNCTION_SET_LOCAL_INIT.call(
                function, Callbacks.ofOne(info -> guard(info, CApi.INIT_SET_ERROR, () -> startThread(info))));
        CApi.TABLE_FUNCTION_SET_FUNCTION.call(
                function,
                Callbacks.ofTwo((info, output) -> guard(info, CApi.FUNCTION_SET_ERROR, () -> fill(info, output))));
        if (CApi.REGISTER_TABLE_FUNCTION.number(connection.handle(), function) != 0) {
            throw new DuckException("cannot register " + NAME);
        }
    }

    void declare(Stream stream, DuckConnection connection) {
        try (Result shape = connection.stream(stream.getShapeSql())) {
            streams.put(stream.getId(), new Declared(stream, shape.columns()));
        }
    }

    void forgetStreams() {
        streams.values()
                .forEach(each -> each.columns().forEach(column -> CApi.DESTROY_LOGICAL_TYPE.destroy(column.type())));
        streams.clear();
    }

    private void bind(MemorySegment info) {
        MemorySegment parameter = CApi.BIND_GET_PARAMETER.pointer(info, 0L);
        Declared declared = Objects.requireNonNull(streams.get((int) CApi.GET_INT32.number(parameter)));
        CApi.DESTROY_VALUE.destroy(parameter);
        try (Arena arena = Arena.ofConfined()) {
            for (Result.Column column : declared.columns()) {
                CApi.BIND_ADD_RESULT_COLUMN.call(info, arena.allocateFrom(column.name()), column.type());
            }
        }
        CApi.BIND_SET_CARDINALITY.call(info, declared.stream().getEstimatedRows(), false);
        CApi.BIND_SET_BIND_DATA.call(info, hold(declared.stream()), release);
    }

    private void startPass(MemorySegment info) {
        Stream stream = held(CApi.INIT_GET_BIND_DATA.pointer(info), Stream.class);
        List<Long> columns = LongStream.range(0, CApi.INIT_GET_COLUMN_COUNT.number(info))
                .mapToObj(column -> CApi.INIT_GET_COLUMN_INDEX.number(info, column))
                .toList();
        Pass pass = Pass.newBuilder()
                .setStream(stream.getId())
                .setNumber(lastHeld.incrementAndGet())
                .addAllColumns(columns.stream()
                        .filter(column -> column >= 0)
                        .map(Long::intValue)
                        .toList())
                .build();
        CApi.INIT_SET_MAX_THREADS.call(info, (long) stream.getMaxThreads());
        CApi.INIT_SET_INIT_DATA.call(info, hold(new BatchReader.Projection(pass, columns)), release);
    }

    private void startThread(MemorySegment info) {
        CApi.INIT_SET_INIT_DATA.call(info, hold(new BatchReader(worker, new DuckConnection(database))), release);
    }

    private void fill(MemorySegment info, MemorySegment output) {
        held(CApi.FUNCTION_GET_LOCAL_INIT_DATA.pointer(info), BatchReader.class)
                .fill(output, held(CApi.FUNCTION_GET_INIT_DATA.pointer(info), BatchReader.Projection.class));
    }

    private MemorySegment hold(Object state) {
        long number = lastHeld.incrementAndGet();
        held.put(number, state);
        return MemorySegment.ofAddress(number);
    }

    private <T> T held(MemorySegment pointer, Class<T> type) {
        return type.cast(Objects.requireNonNull(held.get(pointer.address())));
    }

    private void release(MemorySegment pointer) {
        Object state = held.remove(pointer.address());
        if (state instanceof BatchReader reader) {
            reader.close();
        } else if (state instanceof BatchReader.Projection projection) {
            worker.end(projection.pass());
        }
    }

    /** An exception that reached DuckDB's frames would end the process. */
    private static void guard(MemorySegment info, CApi setError, Runnable step) {
        try {
            step.run();
        } catch (RuntimeException problem) {
            setError.call(info, Arena.ofAuto().allocateFrom(DuckException.describe(problem)));
        }
    }
}
