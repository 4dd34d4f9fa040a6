package io.tallyhouse.query.engine.child;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import io.tallyhouse.query.engine.syntax.NumberKey;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/** The functions that give each value's {@link NumberKey}. A value that is no number fails the statement. */
final class NumberKeys {
    private static final int VARCHAR_TYPE = 17;
    private static final int STRING_BYTES = 16;
    private static final int MAX_INLINE_BYTES = 12;

    /** The child's heap is small. */
    private static final int MAX_NUMBER_BYTES = 1024;

    private NumberKeys() {}

    static void register(DuckConnection connection) {
        MemorySegment text = CApi.CREATE_LOGICAL_TYPE.pointer(VARCHAR_TYPE);
        for (boolean isJson : new boolean[] {false, true}) {
            connection.register(
                    isJson ? NumberKey.OF_JSON : NumberKey.OF_TEXT,
                    text,
                    function -> CApi.SCALAR_FUNCTION_ADD_PARAMETER.call(function, text),
                    (call, rows, output) -> {
                        try (Arena arena = Arena.ofConfined()) {
                            writeKeys(rows, output, isJson, arena)
                                    .ifPresent(problem ->
                                            CApi.SCALAR_FUNCTION_SET_ERROR.call(call, arena.allocateFrom(problem)));
                        }
                    });
        }
    }

    /** Returns what is wrong with the first value that is no number. Vectors are copied whole, since C1 reads segments slowly. */
    private static Optional<String> writeKeys(MemorySegment rows, MemorySegment output, boolean isJson, Arena arena) {
        int count = (int) CApi.DATA_CHUNK_GET_SIZE.number(rows);
        MemorySegment input = CApi.DATA_CHUNK_GET_VECTOR.pointer(rows, 0L);
        ByteBuffer values =
                ByteBuffer.wrap(strings(input, count).toArray(JAVA_BYTE)).order(ByteOrder.nativeOrder());
        ByteBuffer keys = ByteBuffer.allocate(values.capacity()).order(ByteOrder.nativeOrder());
        long[] present = presence(input, count);
        Map<Long, String> longKeys = new HashMap<>();
        for (int row = 0, at = 0; row < count; row++, at += STRING_BYTES) {
            if ((present[row / Long.SIZE] & (1L << row)) == 0) {
                continue;
            }
            String value = start(values, at);
            if (isJson && value.strip().equals("null")) {
                present[row / Long.SIZE] &= ~(1L << row);
                continue;
            }
            Optional<String> key = isJson ? NumberKey.ofJson(value) : NumberKey.of(value);
            if (key.isEmpty() || Integer.toUnsignedLong(values.getInt(at)) > MAX_NUMBER_BYTES) {
                return Optional.of("%s is compared with a number, but is none; use TRY_CAST to pass over such values"
                        .formatted(Ascii.truncate(isJson ? value : "'" + value + "'", 60, "...")));
            } else if (key.get().length() > MAX_INLINE_BYTES) {
                longKeys.put((long) row, key.get());
            } else {
                keys.putInt(at, key.get().length())
                        .put(at + Integer.BYTES, key.get().getBytes(UTF_8));
            }
        }
        strings(output, count).copyFrom(MemorySegment.ofArray(keys.array()));
        CApi.VECTOR_ENSURE_VALIDITY_WRITABLE.call(output);
        mask(output, count).copyFrom(MemorySegment.ofArray(present));
        longKeys.forEach((row, key) -> CApi.VECTOR_ASSIGN_STRING_ELEMENT.call(output, row, arena.allocateFrom(key)));
        return Optional.empty();
    }

    private static long[] presence(MemorySegment vector, int count) {
        MemorySegment mask = mask(vector, count);
        long[] words = CApi.isNull(mask) ? new long[Math.ceilDiv(count, Long.SIZE)] : mask.toArray(JAVA_LONG);
        if (CApi.isNull(mask)) {
            Arrays.fill(words, -1);
        }
        return words;
    }

    @SuppressWarnings("restricted")
    private static MemorySegment mask(MemorySegment vector, long count) {
        return CApi.VECTOR_GET_VALIDITY.pointer(vector).reinterpret(Math.ceilDiv(count, Long.SIZE) * Long.BYTES);
    }

    @SuppressWarnings("restricted")
    private static MemorySegment strings(MemorySegment vector, long count) {
        return CApi.VECTOR_GET_DATA.pointer(vector).reinterpret(count * STRING_BYTES);
    }

    @SuppressWarnings("restricted")
    private static String start(ByteBuffer values, int at) {
        int length = (int) Math.min(Integer.toUnsignedLong(values.getInt(at)), MAX_NUMBER_BYTES);
        if (length <= MAX_INLINE_BYTES) {
            return new String(values.array(), values.arrayOffset() + at + Integer.BYTES, length, UTF_8);
        }
        MemorySegment bytes =
                MemorySegment.ofAddress(values.getLong(at + Long.BYTES)).reinterpret(length);
        return new String(bytes.toArray(JAVA_BYTE), UTF_8);
    }
}
