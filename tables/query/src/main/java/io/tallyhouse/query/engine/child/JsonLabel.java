package io.tallyhouse.query.engine.child;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;

/**
 * The function that gives stored text the type JSON, and leaves it as it is. A cast would parse every value once more,
 * and one bad value from another writer would then fail even the statements that could find or mend it.
 */
public final class JsonLabel {
    public static final String NAME = "tallyhouse_json";

    private static final int VARCHAR_TYPE = 17;

    private JsonLabel() {}

    static void register(DuckConnection connection) {
        MemorySegment json = CApi.CREATE_LOGICAL_TYPE.pointer(VARCHAR_TYPE);
        CApi.LOGICAL_TYPE_SET_ALIAS.call(json, Arena.global().allocateFrom("JSON"));
        connection.register(
                NAME,
                json,
                function -> CApi.SCALAR_FUNCTION_ADD_PARAMETER.call(
                        function, CApi.CREATE_LOGICAL_TYPE.pointer(VARCHAR_TYPE)),
                (_, arguments, output) ->
                        CApi.VECTOR_REFERENCE_VECTOR.call(output, CApi.DATA_CHUNK_GET_VECTOR.pointer(arguments, 0L)));
    }
}
