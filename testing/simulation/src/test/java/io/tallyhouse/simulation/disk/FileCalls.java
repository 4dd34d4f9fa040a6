package io.tallyhouse.simulation.disk;

import java.io.IOException;
import java.net.URI;
import java.nio.channels.FileChannel;
import java.nio.channels.SeekableByteChannel;
import java.nio.file.AccessMode;
import java.nio.file.CopyOption;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.DirectoryStream;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileStore;
import java.nio.file.FileSystem;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.FileAttributeView;
import java.nio.file.spi.FileSystemProvider;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;

/** One process's calls on a {@link Drive}. Only those that the code under test makes are there. */
final class FileCalls extends FileSystemProvider {
    private static final int NAME_BYTES = 64;

    private final Drive drive;
    private final BooleanSupplier alive;

    FileCalls(Drive drive, BooleanSupplier alive) {
        this.drive = drive;
        this.alive = alive;
    }

    void requireAlive() throws IOException {
        if (!alive.getAsBoolean()) {
            throw new IOException("the process is dead");
        }
    }

    void beforeChange(long addedBytes) throws IOException {
        requireAlive();
        drive.step();
        requireAlive();
        drive.allocate(addedBytes);
    }

    @Override
    public FileChannel newFileChannel(Path path, Set<? extends OpenOption> options, FileAttribute<?>... attributes)
            throws IOException {
        if (options.contains(StandardOpenOption.TRUNCATE_EXISTING)
                || (options.contains(StandardOpenOption.CREATE) && !exists(path))) {
            add(path, new FileBytes(drive.isMemory(parent(path))));
        }
        return new OpenFile(this, existing(path));
    }

    @Override
    public SeekableByteChannel newByteChannel(
            Path path, Set<? extends OpenOption> options, FileAttribute<?>... attributes) throws IOException {
        return newFileChannel(path, options);
    }

    @Override
    public DirectoryStream<Path> newDirectoryStream(Path path, DirectoryStream.Filter<? super Path> all)
            throws IOException {
        List<Path> entries = ((Directory) existing(path))
                .entries().keySet().stream().map(path::resolve).toList();
        return new DirectoryStream<>() {
            @Override
            public Iterator<Path> iterator() {
                return entries.iterator();
            }

            @Override
            public void close() {}
        };
    }

    @Override
    public void createDirectory(Path path, FileAttribute<?>... attributes) throws IOException {
        if (exists(path)) {
            throw new FileAlreadyExistsException(path.toString());
        }
        add(path, new Directory());
    }

    @Override
    public void delete(Path path) throws IOException {
        Inode deleted = existing(path);
        requireReplaceable(path);
        beforeChange(0);
        drive.release(deleted);
        parent(path).change(entries -> entries.remove(name(path)));
    }

    @Override
    public void move(Path from, Path to, CopyOption... options) throws IOException {
        Inode moved = existing(from);
        if (parent(from) != parent(to)) {
            throw new UnsupportedOperationException("a move between directories");
        }
        requireReplaceable(to);
        beforeChange(0);
        parent(to).change(entries -> {
            entries.remove(name(from));
            entries.put(name(to), moved);
        });
    }

    @Override
    public boolean exists(Path path, LinkOption... options) {
        return drive.find(MountPath.plain(path)) != null;
    }

    @Override
    public void checkAccess(Path path, AccessMode... modes) throws IOException {
        existing(path);
    }

    @Override
    public <A extends BasicFileAttributes> A readAttributes(Path path, Class<A> type, LinkOption... options)
            throws IOException {
        return type.cast(new Attributes(existing(path)));
    }

    @Override
    public FileStore getFileStore(Path path) {
        return new Space(drive);
    }

    @Override
    public String getScheme() {
        throw new UnsupportedOperationException();
    }

    @Override
    public FileSystem newFileSystem(URI uri, Map<String, ?> environment) {
        throw new UnsupportedOperationException();
    }

    @Override
    public FileSystem getFileSystem(URI uri) {
        throw new UnsupportedOperationException();
    }

    @Override
    public Path getPath(URI uri) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void copy(Path from, Path to, CopyOption... options) {
        throw new UnsupportedOperationException();
    }

    @Override
    public boolean isSameFile(Path path, Path other) {
        throw new UnsupportedOperationException();
    }

    @Override
    public boolean isHidden(Path path) {
        throw new UnsupportedOperationException();
    }

    @Override
    public <V extends FileAttributeView> V getFileAttributeView(Path path, Class<V> type, LinkOption... options) {
        throw new UnsupportedOperationException();
    }

    @Override
    public Map<String, Object> readAttributes(Path path, String attributes, LinkOption... options) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void setAttribute(Path path, String attribute, Object value, LinkOption... options) {
        throw new UnsupportedOperationException();
    }

    private void add(Path path, Inode inode) throws IOException {
        Directory parent = parent(path);
        beforeChange(drive.isMemory(parent) ? 0 : NAME_BYTES);
        parent.change(entries -> entries.put(name(path), inode));
    }

    private void requireReplaceable(Path path) throws IOException {
        if (drive.find(MountPath.plain(path)) instanceof Directory directory
                && !directory.entries().isEmpty()) {
            throw new DirectoryNotEmptyException(path.toString());
        }
    }

    private Directory parent(Path path) throws IOException {
        return (Directory) existing(path.getParent());
    }

    private Inode existing(Path path) throws IOException {
        requireAlive();
        Inode inode = drive.find(MountPath.plain(path));
        if (inode == null) {
            throw new NoSuchFileException(path.toString());
        }
        return inode;
    }

    private static String name(Path path) {
        return path.getFileName().toString();
    }
}
