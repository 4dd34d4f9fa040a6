package io.tallyhouse.query.engine.child;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import io.tallyhouse.query.engine.syntax.SqlTokens;
import java.lang.foreign.MemorySegment;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A cast between structs drops the fields that its target lacks. This function finds the first, given both types' names. */
public final class StrayFields {
    /** The macro that passes a value on, unless a cast to the named type would drop one of its fields. */
    public static final String GUARD = "tallyhouse_whole";

    private static final String NAME = "tallyhouse_stray";

    public static final String MACRO = """
            CREATE MACRO %1$s(value, target) AS CASE WHEN %2$s(typeof(value), target) = 0 THEN value ELSE error(
                'the field ' || regexp_extract(typeof(value)[%2$s(typeof(value), target) + 1:], '("[^"]*")+|\\w+')
                || ' is not in ' || target) END""".formatted(GUARD, NAME);

    private static final int BIGINT_TYPE = 5;
    private static final int VARCHAR_TYPE = 17;
    private static final int STRING_BYTES = 16;
    private static final int MAX_INLINE_BYTES = 12;

    private StrayFields() {}

    @SuppressWarnings("restricted")
    static void register(DuckConnection connection) {
        MemorySegment text = CApi.CREATE_LOGICAL_TYPE.pointer(VARCHAR_TYPE);
        connection.register(
                NAME,
                CApi.CREATE_LOGICAL_TYPE.pointer(BIGINT_TYPE),
                function ->
                        List.of(text, text).forEach(type -> CApi.SCALAR_FUNCTION_ADD_PARAMETER.call(function, type)),
                (_, rows, output) -> {
                    long count = CApi.DATA_CHUNK_GET_SIZE.number(rows);
                    MemorySegment offsets = CApi.VECTOR_GET_DATA.pointer(output).reinterpret(count * Long.BYTES);
                    for (long row = 0; row < count; row++) {
                        String given = text(rows, 0, row);
                        int offset = stray(SqlTokens.of(given), SqlTokens.of(text(rows, 1, row)));
                        offsets.setAtIndex(JAVA_LONG, row, given.codePointCount(0, offset));
                    }
                });
    }

    /** Where the field's name starts, or zero. */
    private static int stray(SqlTokens given, SqlTokens target) {
        boolean isStruct = given.peek("STRUCT (");
        String kind = isStruct ? "STRUCT" : "MAP";
        if (!given.peek(kind + " (") || !given.accept(kind) || !target.accept(kind)) {
            return 0;
        }
        Map<Object, SqlTokens> known = new HashMap<>();
        for (SqlTokens part : target.parenthesized().list()) {
            known.put(isStruct ? Ascii.toLowerCase(part.identifier()) : known.size(), part);
        }
        int position = 0;
        for (SqlTokens part : given.parenthesized().list()) {
            int start = part.nextOffset();
            SqlTokens match = known.get(isStruct ? Ascii.toLowerCase(part.identifier()) : position++);
            int found = match == null ? start : stray(part, match);
            if (found > 0) {
                return found;
            }
        }
        return 0;
    }

    @SuppressWarnings("restricted")
    private static String text(MemorySegment rows, long column, long row) {
        MemorySegment string = CApi.VECTOR_GET_DATA
                .pointer(CApi.DATA_CHUNK_GET_VECTOR.pointer(rows, column))
                .reinterpret((row + 1) * STRING_BYTES)
                .asSlice(row * STRING_BYTES);
        int length = string.get(JAVA_INT, 0);
        MemorySegment bytes = length <= MAX_INLINE_BYTES
                ? string.asSlice(Integer.BYTES, length)
                : string.get(ADDRESS, Long.BYTES).reinterpret(length);
        return new String(bytes.toArray(JAVA_BYTE), UTF_8);
    }
}
