package io.tallyhouse.query.engine.child;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;

/** The table through which a loaded 64-bit library calls the functions of others. Changing it affects that library alone. */
@SuppressWarnings("restricted")
final class ElfImports {
    private static final MemorySegment MEMORY = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);
    private static final long RTLD_NOW = 2;
    private static final long RTLD_DI_LINKMAP = 2;
    private static final int LINK_MAP_DYNAMIC_OFFSET = 16;
    private static final long DT_PLTRELSZ = 2;
    private static final long DT_STRTAB = 5;
    private static final long DT_SYMTAB = 6;
    private static final long DT_JMPREL = 23;
    private static final int TAG_BYTES = 16;
    /** Of a relocation, and of a symbol. */
    private static final int ENTRY_BYTES = 24;

    private static final long READ_AND_WRITE = 3;

    private final long base;
    private final long dynamicSection;

    ElfImports(Path library) {
        MemorySegment linkMap = Arena.global().allocate(ADDRESS);
        long handle =
                call("dlopen", Arena.global().allocateFrom(library.toString()).address(), RTLD_NOW, 0);
        if (handle == 0 || (int) call("dlinfo", handle, RTLD_DI_LINKMAP, linkMap.address()) != 0) {
            throw new LinkageError("cannot find " + library + " in memory");
        }
        this.base = word(linkMap.get(JAVA_LONG, 0));
        this.dynamicSection = word(linkMap.get(JAVA_LONG, 0) + LINK_MAP_DYNAMIC_OFFSET);
    }

    void redirect(String function, MemorySegment replacement) {
        long first = address(DT_JMPREL);
        long symbols = address(DT_SYMTAB);
        long names = address(DT_STRTAB);
        for (long entry = first + value(DT_PLTRELSZ) - ENTRY_BYTES; entry >= first; entry -= ENTRY_BYTES) {
            long symbol = symbols + (word(entry + Long.BYTES) >>> Integer.SIZE) * ENTRY_BYTES;
            if (MEMORY.getString(names + MEMORY.get(JAVA_INT, symbol)).equals(function)) {
                long slot = base + word(entry);
                long pageBytes = (int) call("getpagesize", 0, 0, 0);
                if ((int) call("mprotect", slot & -pageBytes, pageBytes, READ_AND_WRITE) == 0) {
                    MEMORY.set(JAVA_LONG, slot, replacement.address());
                    return;
                }
            }
        }
        throw new LinkageError("cannot redirect the library's calls of " + function);
    }

    /** The GNU loader has made these absolute, and others leave them relative. */
    private long address(long tag) {
        return value(tag) < base ? base + value(tag) : value(tag);
    }

    private long value(long tag) {
        for (long entry = dynamicSection; word(entry) != 0; entry += TAG_BYTES) {
            if (word(entry) == tag) {
                return word(entry + Long.BYTES);
            }
        }
        throw new LinkageError("the library has no dynamic tag " + tag);
    }

    private static long word(long address) {
        return MEMORY.get(JAVA_LONG, address);
    }

    private static long call(String function, long first, long second, long third) {
        Linker linker = Linker.nativeLinker();
        try {
            return (long) linker.downcallHandle(
                            linker.defaultLookup().findOrThrow(function),
                            FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG))
                    .invokeExact(first, second, third);
        } catch (Throwable misuse) {
            throw new LinkageError("cannot call " + function, misuse);
        }
    }
}
