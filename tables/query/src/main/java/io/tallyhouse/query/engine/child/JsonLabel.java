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
        MemorySegment function = CApi.CREATE_SCALAR_FUNCTION.pointer();
        CApi.SCALAR_FUNCTION_SET_NAME.call(function, Arena.global().allocateFrom(NAME));
        CApi.SCALAR_FUNCTION_ADD_PARAMETER.call(function, CApi.CREATE_LOGICAL_TYPE.pointer(VARCHAR_TYPE));
        CApi.SCALAR_FUNCTION_SET_RETURN_TYPE.call(function, json);
        CApi.SCALAR_FUNCTION_SET_FUNCTION.call(
                function,
                Callbacks.ofThree((_, arguments, output) ->
                        CApi.VECTOR_REFERENCE_VECTOR.call(output, CApi.DATA_CHUNK_GET_VECTOR.pointer(arguments, 0L))));
        if (CApi.REGISTER_SCALAR_FUNCTION.number(connection.handle(), function) != 0) {
            throw new DuckException("cannot register " + NAME);
        }
    }
}
