package io.tallyhouse.query.engine.child;

import com.google.protobuf.ByteString;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.LongStream;

/** A query's result. One thread uses it at a time, but not always the same one. */
final class Result implements AutoCloseable {
    /** Its type is the taker's to destroy. */
    record Column(String name, MemorySegment type) {}

    private final MemorySegment struct = Arena.ofAuto().allocate(CApi.RESULT);

    Result(Consumer<MemorySegment> execution) {
        execution.accept(struct);
        try {
            check();
        } catch (DuckException failed) {
            close();
            throw failed;
        }
    }

    List<Column> columns() {
        return LongStream.range(0, CApi.COLUMN_COUNT.number(struct))
                .mapToObj(column -> new Column(
                        CApi.text(CApi.COLUMN_NAME.pointer(struct, column)),
                        CApi.COLUMN_LOGICAL_TYPE.pointer(struct, column)))
                .toList();
    }

    MemorySegment arrowOptions() {
        return CApi.RESULT_GET_ARROW_OPTIONS.pointer(struct);
    }

    /** Empty for NULL or no rows. */
    String firstValue() {
        return value(0, value -> CApi.isNull(value) ? "" : CApi.text(value));
    }

    /** Lends a text that may not fit the heap. The second column has its length in bytes. */
    @SuppressWarnings("restricted")
    ByteString firstValue(Function<MemorySegment, ByteString> reader) {
        return value(
                0,
                text -> CApi.isNull(text)
                        ? ByteString.EMPTY
                        : reader.apply(text.reinterpret(Long.parseLong(value(1, CApi::text)))));
    }

    private <T> T value(long column, Function<MemorySegment, T> reader) {
        MemorySegment value = CApi.VALUE_VARCHAR.pointer(struct, column, 0L);
        try {
            return reader.apply(value);
        } finally {
            CApi.FREE.call(value);
        }
    }

    /** Lends the next chunk, or returns false at the end. */
    boolean nextChunk(Consumer<MemorySegment> reader) {
        MemorySegment chunk = CApi.FETCH_CHUNK.pointer(struct);
        try {
            // A failure midway looks like the end, or comes with a chunk that was waiting.
            check();
            if (CApi.isNull(chunk)) {
                return false;
            }
            reader.accept(chunk);
            return true;
        } finally {
            CApi.DESTROY_DATA_CHUNK.destroy(chunk);
        }
    }

    @Override
    public void close() {
        CApi.DESTROY_RESULT.call(struct);
    }

    private void check() {
        MemorySegment error = CApi.RESULT_ERROR.pointer(struct);
        if (!CApi.isNull(error)) {
            throw new DuckException(CApi.text(error));
        }
    }
}
