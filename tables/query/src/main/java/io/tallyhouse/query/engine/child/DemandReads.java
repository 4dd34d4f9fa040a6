package io.tallyhouse.query.engine.child;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.Semaphore;

/**
 * Stands between DuckDB and {@code pread}, and asks the worker for the bytes that a {@link SparseInput} lacks. DuckDB's C API
 * has no way to add a file system yet; use that once it has. See journal/design/sql-demand-reads.md.
 */
@SuppressWarnings("restricted")
final class DemandReads {
    private static final FunctionDescriptor SIGNATURE =
            FunctionDescriptor.of(JAVA_LONG, JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_LONG);
    private static final MethodHandle PREAD = Linker.nativeLinker()
            .downcallHandle(Linker.nativeLinker().defaultLookup().findOrThrow("pread"), SIGNATURE);
    /** Each may pass through this process's small heap. */
    private static final int RANGES_AT_ONCE = 16;

    private static final long FAILED = -1;

    private final WorkerChannel worker;
    private final Semaphore memory = new Semaphore(RANGES_AT_ONCE);

    private DemandReads(WorkerChannel worker) {
        this.worker = worker;
    }

    static void install(Path library, WorkerChannel worker) {
        try {
            MethodHandle pread =
                    MethodHandles.lookup().bind(new DemandReads(worker), "pread", SIGNATURE.toMethodType());
            new ElfImports(library)
                    .redirect("pread", Linker.nativeLinker().upcallStub(pread, SIGNATURE, Arena.global()));
        } catch (ReflectiveOperationException impossible) {
            throw new LinkageError("no such method", impossible);
        }
    }

    /** Like the system's, it may read less than was asked for. An exception that reached DuckDB would end the process. */
    long pread(int descriptor, long buffer, long length, long offset) {
        try {
            Path file = Files.readSymbolicLink(Path.of("/proc/self/fd/" + descriptor));
            // The kernel adds a remark to the name of a file that has been deleted.
            return String.valueOf(file.getFileName()).contains(SparseInput.SUFFIX)
                    ? readSparse(
                            file,
                            descriptor,
                            buffer,
                            (int) Math.min(length, SparseInput.MAX_RANGE_BYTES - offset % SparseInput.BLOCK_BYTES),
                            offset)
                    : readLocal(descriptor, buffer, length, offset);
        } catch (IOException | RuntimeException failed) {
            return FAILED;
        }
    }

    private long readSparse(Path file, int descriptor, long buffer, int length, long offset) throws IOException {
        Optional<InputRange> missing = SparseInput.missing(file, offset, length);
        long presentBytes = missing.isEmpty() ? length : missing.get().getOffset() - offset;
        if (presentBytes > 0 || missing.isEmpty()) {
            return readLocal(descriptor, buffer, presentBytes, offset);
        }
        memory.acquireUninterruptibly();
        try {
            Reply fetched = worker.fetch(missing.get());
            if (fetched.hasError()) {
                return FAILED;
            }
            if (fetched.getValue().isEmpty()) {
                return SparseInput.missing(file, offset, length).isEmpty()
                        ? readLocal(descriptor, buffer, length, offset)
                        : FAILED;
            }
            ByteString bytes = fetched.getValue().substring((int) -presentBytes);
            int copied = Math.min(length, bytes.size());
            bytes.substring(0, copied)
                    .copyTo(MemorySegment.ofAddress(buffer).reinterpret(copied).asByteBuffer());
            return copied;
        } finally {
            memory.release();
        }
    }

    private static long readLocal(int descriptor, long buffer, long length, long offset) {
        try {
            return (long) PREAD.invokeExact(descriptor, buffer, length, offset);
        } catch (Throwable misuse) {
            throw new LinkageError("cannot call pread", misuse);
        }
    }
}
