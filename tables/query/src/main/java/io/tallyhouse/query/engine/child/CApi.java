package io.tallyhouse.query.engine.child;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BOOLEAN;
import static java.lang.foreign.ValueLayout.JAVA_DOUBLE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;

/**
 * The functions of DuckDB's C API that we call. Its JDBC driver, whose library this is, cannot hand vectors from one
 * query to another, and streaming needs that.
 *
 * <p>A signature is the result and then the arguments: Pointer, Long, Int, Boolean, Void, Result, or proGress.
 */
@SuppressWarnings("restricted")
enum CApi {
    CREATE_CONFIG("I P"),
    SET_CONFIG("I PPP"),
    OPEN_EXT("I PPPP"),
    CONNECT("I PP"),
    DISCONNECT("V P"),
    QUERY("I PPP"),
    INTERRUPT("V P"),
    PREPARE("I PPP"),
    PREPARE_ERROR("P P"),
    DESTROY_PREPARE("V P"),
    EXECUTE_PREPARED("I PP"),
    EXECUTE_PREPARED_STREAMING("I PP"),
    QUERY_PROGRESS("G P"),
    RESULT_ERROR("P P"),
    DESTROY_RESULT("V P"),
    COLUMN_COUNT("L P"),
    COLUMN_NAME("P PL"),
    COLUMN_LOGICAL_TYPE("P PL"),
    CREATE_LOGICAL_TYPE("P I"),
    LOGICAL_TYPE_SET_ALIAS("V PP"),
    DESTROY_LOGICAL_TYPE("V P"),
    VALUE_VARCHAR("P PLL"),
    FREE("V P"),
    FETCH_CHUNK("P R"),
    DESTROY_DATA_CHUNK("V P"),
    DATA_CHUNK_GET_SIZE("L P"),
    DATA_CHUNK_SET_SIZE("V PL"),
    DATA_CHUNK_GET_VECTOR("P PL"),
    VECTOR_SIZE("L "),
    VECTOR_GET_DATA("P P"),
    VECTOR_GET_VALIDITY("P P"),
    VECTOR_ENSURE_VALIDITY_WRITABLE("V P"),
    VECTOR_ASSIGN_STRING_ELEMENT("V PLP"),
    VECTOR_REFERENCE_VECTOR("V PP"),
    VECTOR_COPY_SEL("V PPPLLL"),
    CREATE_SELECTION_VECTOR("P L"),
    SELECTION_VECTOR_GET_DATA_PTR("P P"),
    RESULT_GET_ARROW_OPTIONS("P P"),
    DESTROY_ARROW_OPTIONS("V P"),
    TO_ARROW_SCHEMA("P PPPLP"),
    DATA_CHUNK_TO_ARROW("P PPP"),
    ERROR_DATA_MESSAGE("P P"),
    CREATE_SCALAR_FUNCTION("P "),
    SCALAR_FUNCTION_SET_NAME("V PP"),
    SCALAR_FUNCTION_ADD_PARAMETER("V PP"),
    SCALAR_FUNCTION_SET_RETURN_TYPE("V PP"),
    SCALAR_FUNCTION_SET_FUNCTION("V PP"),
    SCALAR_FUNCTION_SET_VOLATILE("V P"),
    SCALAR_FUNCTION_SET_ERROR("V PP"),
    REGISTER_SCALAR_FUNCTION("I PP"),
    CREATE_TABLE_FUNCTION("P "),
    TABLE_FUNCTION_SET_NAME("V PP"),
    TABLE_FUNCTION_ADD_PARAMETER("V PP"),
    TABLE_FUNCTION_SET_BIND("V PP"),
    TABLE_FUNCTION_SET_INIT("V PP"),
    TABLE_FUNCTION_SET_LOCAL_INIT("V PP"),
    TABLE_FUNCTION_SET_FUNCTION("V PP"),
    TABLE_FUNCTION_SUPPORTS_PROJECTION_PUSHDOWN("V PB"),
    REGISTER_TABLE_FUNCTION("I PP"),
    BIND_GET_PARAMETER("P PL"),
    GET_INT32("I P"),
    DESTROY_VALUE("V P"),
    BIND_ADD_RESULT_COLUMN("V PPP"),
    BIND_SET_BIND_DATA("V PPP"),
    BIND_SET_CARDINALITY("V PLB"),
    BIND_SET_ERROR("V PP"),
    INIT_GET_BIND_DATA("P P"),
    INIT_GET_COLUMN_COUNT("L P"),
    INIT_GET_COLUMN_INDEX("L PL"),
    INIT_SET_INIT_DATA("V PPP"),
    INIT_SET_MAX_THREADS("V PL"),
    INIT_SET_ERROR("V PP"),
    FUNCTION_GET_INIT_DATA("P P"),
    FUNCTION_GET_LOCAL_INIT_DATA("P P"),
    FUNCTION_SET_ERROR("V PP");

    static final MemoryLayout RESULT = MemoryLayout.structLayout(MemoryLayout.sequenceLayout(6, JAVA_LONG));

    private record Bound(MethodHandle caller, MemorySegment address) {}

    private static final Map<CApi, Bound> HANDLES = new EnumMap<>(CApi.class);

    private final String signature;

    CApi(String signature) {
        this.signature = signature;
    }

    static void load(Path library) {
        SymbolLookup symbols = SymbolLookup.libraryLookup(library, Arena.global());
        Map<String, MethodHandle> bySignature = new HashMap<>();
        for (CApi function : values()) {
            HANDLES.put(
                    function,
                    new Bound(
                            bySignature.computeIfAbsent(function.signature, CApi::caller),
                            symbols.findOrThrow("duckdb_" + function.name().toLowerCase(Locale.ROOT))));
        }
    }

    static String text(MemorySegment pointer) {
        return pointer.reinterpret(Long.MAX_VALUE).getString(0);
    }

    static boolean isNull(MemorySegment pointer) {
        return pointer.address() == 0;
    }

    Object call(Object... arguments) {
        try {
            Bound bound = Objects.requireNonNull(HANDLES.get(this));
            return (Object) bound.caller().invokeExact((Object) bound.address(), arguments);
        } catch (Throwable misuse) {
            throw new IllegalStateException("cannot call " + this, misuse);
        }
    }

    MemorySegment pointer(Object... arguments) {
        return (MemorySegment) call(arguments);
    }

    long number(Object... arguments) {
        return ((Number) call(arguments)).longValue();
    }

    /** For the destructors, which take the address of a handle. */
    void destroy(MemorySegment handle) {
        try (Arena arena = Arena.ofConfined()) {
            call(arena.allocateFrom(ADDRESS, handle));
        }
    }

    /** It takes a function's address and an array of its arguments. Making one takes milliseconds. */
    private static MethodHandle caller(String signature) {
        MemoryLayout[] arguments =
                signature.chars().skip(2).mapToObj(CApi::layout).toArray(MemoryLayout[]::new);
        MethodHandle handle = Linker.nativeLinker()
                .downcallHandle(
                        signature.startsWith("V")
                                ? FunctionDescriptor.ofVoid(arguments)
                                : FunctionDescriptor.of(layout(signature.charAt(0)), arguments));
        return handle.asType(handle.type().generic())
                .asSpreader(Object[].class, handle.type().parameterCount() - 1);
    }

    private static MemoryLayout layout(int code) {
        return switch (code) {
            case 'P' -> ADDRESS;
            case 'L' -> JAVA_LONG;
            case 'I' -> JAVA_INT;
            case 'B' -> JAVA_BOOLEAN;
            case 'R' -> RESULT;
            case 'G' -> MemoryLayout.structLayout(JAVA_DOUBLE, JAVA_LONG, JAVA_LONG);
            default -> throw new IllegalArgumentException("no type has the code " + (char) code);
        };
    }
}
