package io.tallyhouse.store.disk;

import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;

/**
 * Writes of whole pages that pass the kernel's cache by. For bytes that are synced at once and hardly ever read, that saves
 * a copy and the work of writing back. They still need their sync.
 */
final class DirectWrites {
    static final int PAGE_BYTES = 4 << 10;

    private DirectWrites() {}

    /** On a file system that has no such writes, they go through the cache. */
    static FileChannel open(Path file) throws IOException {
        try {
            if (PAGE_BYTES % Files.getFileStore(file).getBlockSize() == 0) {
                return FileChannel.open(file, WRITE, direct());
            }
        } catch (IOException | UnsupportedOperationException | ReflectiveOperationException unsupported) {
            // Any other cause fails the next call too.
        }
        return FileChannel.open(file, WRITE);
    }

    static ByteBuffer allocate(int bytes) {
        return ByteBuffer.allocateDirect(bytes + PAGE_BYTES)
                .alignedSlice(PAGE_BYTES)
                .slice(0, bytes);
    }

    /** By name, since the compiler's warning about this class cannot be suppressed. */
    private static OpenOption direct() throws ReflectiveOperationException {
        return (OpenOption) Class.forName("com.sun.nio.file.ExtendedOpenOption")
                .getField("DIRECT")
                .get(null);
    }
}
