package io.tallyhouse.replication.platform;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Stream;

/** File operations that must survive a power loss. */
public final class Disk {
    /** Work that may fail on the disk. */
    @FunctionalInterface
    public interface Work<T> {
        T run() throws IOException;
    }

    private Disk() {}

    public static boolean caused(Throwable problem) {
        return Throwables.getCausalChain(problem).stream().anyMatch(IOException.class::isInstance);
    }

    public static <T> CompletableFuture<T> submit(Executor executor, Work<T> work) {
        return CompletableFuture.supplyAsync(
                () -> {
                    try {
                        return work.run();
                    } catch (IOException problem) {
                        throw new UncheckedIOException(problem);
                    }
                },
                executor);
    }

    /** Syncs a file's bytes or a directory's names. */
    public static void sync(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path)) {
            channel.force(true);
        }
    }

    /** Also syncs the name of one that exists, since a process that was killed may have made it. */
    public static void createDirectories(Path directory) throws IOException {
        if (!Files.isDirectory(parent(directory))) {
            createDirectories(parent(directory));
        }
        Files.createDirectories(directory);
        sync(parent(directory));
    }

    public static void rename(Path from, Path to) throws IOException {
        Files.move(from, to, StandardCopyOption.ATOMIC_MOVE);
        sync(parent(to));
    }

    public static void deleteTree(Path path) throws IOException {
        if (Files.exists(path)) {
            MoreFiles.deleteRecursively(path, RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }

    /** Keeps a damaged directory for an operator, in place of the one that was kept before. */
    public static void setAside(Path directory) throws IOException {
        deleteTree(asideOf(directory));
        rename(directory, asideOf(directory));
    }

    public static Path asideOf(Path directory) {
        return directory.resolveSibling(directory.getFileName() + ".damaged");
    }

    public static List<Path> list(Path directory) throws IOException {
        try (Stream<Path> files = Files.list(directory)) {
            return files.sorted().toList();
        }
    }

    public static void write(FileChannel file, ByteBuffer bytes, long offset) throws IOException {
        long next = offset;
        while (bytes.hasRemaining()) {
            next += file.write(bytes, next);
        }
    }

    public static ByteBuffer read(FileChannel file, long offset, int length) throws IOException {
        ByteBuffer bytes = ByteBuffer.allocate(length);
        while (bytes.hasRemaining()) {
            if (file.read(bytes, offset + bytes.position()) < 0) {
                throw new EOFException("the file ends before byte " + (offset + length));
            }
        }
        return bytes.flip();
    }

    private static Path parent(Path path) {
        return requireNonNull(path.toAbsolutePath().getParent());
    }
}
