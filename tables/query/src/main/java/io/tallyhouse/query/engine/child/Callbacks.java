package io.tallyhouse.query.engine.child;

import static java.lang.foreign.ValueLayout.ADDRESS;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Makes pointers to functions that DuckDB can call. They take pointers, and last as long as the process. */
final class Callbacks {
    interface OfThree<T> {
        void accept(T first, T second, T third);
    }

    private Callbacks() {}

    static MemorySegment ofOne(Consumer<MemorySegment> body) {
        return of(Consumer.class, body, FunctionDescriptor.ofVoid(ADDRESS));
    }

    static MemorySegment ofTwo(BiConsumer<MemorySegment, MemorySegment> body) {
        return of(BiConsumer.class, body, FunctionDescriptor.ofVoid(ADDRESS, ADDRESS));
    }

    static MemorySegment ofThree(OfThree<MemorySegment> body) {
        return of(OfThree.class, body, FunctionDescriptor.ofVoid(ADDRESS, ADDRESS, ADDRESS));
    }

    @SuppressWarnings("restricted")
    private static MemorySegment of(Class<?> consumer, Object body, FunctionDescriptor signature) {
        try {
            MethodType type = signature.toMethodType();
            MethodHandle accept = MethodHandles.lookup().findVirtual(consumer, "accept", type.erase());
            return Linker.nativeLinker().upcallStub(accept.bindTo(body).asType(type), signature, Arena.global());
        } catch (ReflectiveOperationException impossible) {
            throw new LinkageError("no consumer", impossible);
        }
    }
}
