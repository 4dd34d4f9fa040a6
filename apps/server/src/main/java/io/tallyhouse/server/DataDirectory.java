package io.tallyhouse.server;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.tallyhouse.model.ClusterSecret;
import io.tallyhouse.model.upgrade.Level;
import io.tallyhouse.runtime.DiskMark;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Optional;

/**
 * A node's directory, locked against a second process and stamped with its format, its node and its cluster. The
 * replicas and the store are stamped too, since each may be a mount or be restored by itself.
 */
final class DataDirectory implements AutoCloseable {
    private final Path path;
    private final String node;
    private final FileChannel lock;
    private volatile Optional<String> cluster = Optional.empty();
    private volatile Level level = Level.OLDEST;
    private boolean predatesLatestDirectory;

    private DataDirectory(Path path, String node, FileChannel lock) {
        this.path = path;
        this.node = node;
        this.lock = lock;
    }

    static void create(Path path) throws IOException {
        Files.createDirectories(
                path, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    }

    static DataDirectory open(Path path, String node) throws IOException {
        create(path);
        DataDirectory directory = new DataDirectory(path, node, FileChannel.open(path.resolve("lock"), CREATE, WRITE));
        try {
            if (!directory.tryLock()) {
                throw new IOException("another node is running on the data directory " + path);
            }
            for (Path stamped : directory.stamped()) {
                directory.readIdentity(stamped);
            }
            directory.stamp(directory.level, directory.cluster);
            return directory;
        } catch (IOException refused) {
            directory.close();
            throw refused;
        }
    }

    Path path() {
        return path;
    }

    Path replicas() {
        return path.resolve("replicas");
    }

    Path store() {
        return path.resolve("store");
    }

    Path mapFile() {
        return path.resolve("cluster/map");
    }

    Optional<String> cluster() {
        return cluster;
    }

    /** A release that cannot follow this level refuses the directory. */
    Level level() {
        return level;
    }

    synchronized void raiseTo(Level raised) throws IOException {
        if (level.isBelow(raised)) {
            stamp(raised, cluster);
            level = raised;
        }
    }

    synchronized void enter(String id) throws IOException {
        requireCluster(id, mapFile());
        stamp(level, Optional.of(id));
        NewCluster.withdraw(path);
        cluster = Optional.of(id);
    }

    /** Drops this directory's marks, as a reboot would, if the node has run on another one since it set them. */
    void becomeLatest(ClusterSecret secret) throws IOException {
        LatestDirectory latest = new LatestDirectory(secret, node);
        if (!latest.is(path)) {
            // Releases before 0.3.0 kept no such record, and their marks still count.
            if (latest.isRecorded() || !predatesLatestDirectory) {
                Files.deleteIfExists(DiskMark.fileFor(replicas().resolve("log")));
                Files.deleteIfExists(DiskMark.fileFor(store()));
            }
            latest.set(path);
        }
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

    /** The whole comes first, so that an earlier release refuses the directory before any part has changed. */
    private List<Path> stamped() {
        return List.of(path, replicas(), store());
    }

    private void readIdentity(Path directory) throws IOException {
        DirectoryIdentity found =
                DirectoryIdentity.read(directory).orElse(new DirectoryIdentity(level.number(), node, cluster));
        if (!found.node().equals(node)) {
            throw new IOException("%s belongs to node %s, not %s".formatted(directory, found.node(), node));
        }
        if (found.cluster().isPresent()) {
            requireCluster(found.cluster().get(), directory);
            cluster = found.cluster();
        }
        level = level.orHigher(Level.of(found.version()));
        predatesLatestDirectory |= found.predatesLatestDirectory();
    }

    private void requireCluster(String id, Path part) throws IOException {
        if (!cluster.orElse(id).equals(id)) {
            throw new IOException("%s belongs to cluster %s, and the rest of %s to cluster %s"
                    .formatted(part, id, path, cluster.orElseThrow()));
        }
    }

    private void stamp(Level at, Optional<String> id) throws IOException {
        for (Path directory : stamped()) {
            new DirectoryIdentity(at.number(), node, id).write(directory);
        }
    }
}
