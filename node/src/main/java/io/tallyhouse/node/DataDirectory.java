package io.tallyhouse.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.tallyhouse.cluster.DurableFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;

/** A node's directory, locked against a second process and stamped with its format and its node's id. */
final class DataDirectory implements AutoCloseable {
    private static final String FORMAT = "tallyhouse data directory, format 2";
    /** It reads as the present one, and is raised so that its own release stops at what this one then writes. */
    private static final String FIRST_FORMAT = "tallyhouse data directory, format 1";

    private final Path path;
    private final FileChannel lock;

    private DataDirectory(Path path, FileChannel lock) {
        this.path = path;
        this.lock = lock;
    }

    static DataDirectory open(Path path, String nodeId) throws IOException {
        Files.createDirectories(
                path, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
        DataDirectory directory = new DataDirectory(path, FileChannel.open(path.resolve("lock"), CREATE, WRITE));
        try {
            if (!directory.tryLock()) {
                throw new IOException("another node is running on the data directory " + path);
            }
            directory.checkIdentity(nodeId);
            return directory;
        } catch (IOException refused) {
            directory.close();
            throw refused;
        }
    }

    /** Where one module keeps its files. */
    Path part(String name) throws IOException {
        return Files.createDirectories(path.resolve(name));
    }

    @Override
    public void close() throws IOException {
        lock.close();
    }

    private boolean tryLock() throws IOException {
        try {
            return lock.tryLock() != null;
        } catch (OverlappingFileLockException heldByThisProcess) {
            return false;
        }
    }

    private void checkIdentity(String nodeId) throws IOException {
        Path file = path.resolve("identity");
        byte[] identity = (FORMAT + "\n" + nodeId + "\n").getBytes(UTF_8);
        if (!Files.exists(file)) {
            DurableFiles.replace(file, identity);
        }
        List<String> lines = new String(Files.readAllBytes(file), UTF_8).lines().toList();
        if (lines.size() != 2 || !List.of(FORMAT, FIRST_FORMAT).contains(lines.getFirst())) {
            throw new IOException("%s is not in the format that this release reads (%s)".formatted(file, FORMAT));
        }
        if (!lines.getLast().equals(nodeId)) {
            throw new IOException("%s belongs to node %s, not %s".formatted(path, lines.getLast(), nodeId));
        }
        if (lines.getFirst().equals(FIRST_FORMAT)) {
            DurableFiles.replace(file, identity);
        }
    }
}
