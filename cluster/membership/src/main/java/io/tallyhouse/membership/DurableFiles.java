package io.tallyhouse.membership;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;

/** Small files that a crash leaves either old or new. */
public final class DurableFiles {
    private DurableFiles() {}

    /** The file is readable by its owner alone. */
    public static void replace(Path file, byte[] content) throws IOException {
        Path directory = Objects.requireNonNull(file.toAbsolutePath().getParent());
        Path draft = Files.createTempFile(createDirectories(directory), ".", ".draft");
        // Files.write with SYNC would wait for the disk after every 8 KiB.
        try (FileChannel out = FileChannel.open(draft, WRITE)) {
            Channels.newOutputStream(out).write(content);
            out.force(true);
        } catch (IOException failure) {
            // On a full disk it has taken the last free blocks.
            draft.toFile().delete();
            throw failure;
        }
        Files.move(draft, file, ATOMIC_MOVE);
        sync(directory);
    }

    /** A new directory outlives a loss of power only once its parent has been synced. */
    public static Path createDirectories(Path directory) throws IOException {
        Path parent = directory.toAbsolutePath().getParent();
        if (parent != null && !Files.isDirectory(directory)) {
            createDirectories(parent);
            Files.createDirectories(directory);
            sync(parent);
        }
        return directory;
    }

    public static void sync(Path fileOrDirectory) throws IOException {
        try (FileChannel channel = FileChannel.open(fileOrDirectory)) {
            channel.force(true);
        }
    }
}
