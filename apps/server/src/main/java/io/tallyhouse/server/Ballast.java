package io.tallyhouse.server;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A file that holds the room which a start needs, since RocksDB must write to open. */
final class Ballast {
    static final String FILE = "ballast";
    static final long BYTES = 64L << 20;

    private static final Logger LOG = LoggerFactory.getLogger(Ballast.class);
    private static final int OWNER_ONLY = 0b110_000_000;

    private Ballast() {}

    /** At a start: gives the room up if the disk has none, and takes it again once there is plenty. */
    static void adjust(Path directory, long usableBytes) throws IOException {
        Path file = directory.resolve(FILE);
        if (usableBytes < BYTES && Files.deleteIfExists(file)) {
            LOG.warn("The disk is full, so the node has deleted {} to start", file);
        } else if (usableBytes >= 4 * BYTES) {
            // Even if the file is there, since a copy of the directory may have made it sparse.
            allocate(file);
        }
    }

    /** It writes no bytes, which Java's own calls cannot do. A node runs as well without the file. */
    private static void allocate(Path file) {
        try (Arena arena = Arena.ofConfined()) {
            int descriptor = (int) libc("creat", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT))
                    .invokeExact(arena.allocateFrom(file.toString()), OWNER_ONLY);
            int error = (int) libc("posix_fallocate", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG))
                    .invokeExact(descriptor, 0L, BYTES);
            libc("close", FunctionDescriptor.ofVoid(JAVA_INT)).invokeExact(descriptor);
            if (error != 0) {
                LOG.warn(
                        "Cannot set room aside in {} (error {}), so the node may not start on a full disk",
                        file,
                        error);
                Files.deleteIfExists(file);
            }
        } catch (Throwable problem) {
            throw new IllegalStateException("cannot create " + file, problem);
        }
    }

    @SuppressWarnings("restricted")
    private static MethodHandle libc(String name, FunctionDescriptor type) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), type);
    }
}
