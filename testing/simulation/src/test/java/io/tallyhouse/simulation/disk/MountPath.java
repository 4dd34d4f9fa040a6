package io.tallyhouse.simulation.disk;

import java.net.URI;
import java.nio.file.FileSystem;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.WatchEvent;
import java.nio.file.WatchKey;
import java.nio.file.WatchService;

/** A path on a {@link Mount}, spelled as {@code plain} is. */
record MountPath(Mount mount, Path plain) implements Path {
    static Path plain(Path path) {
        return ((MountPath) path).plain;
    }

    @Override
    public FileSystem getFileSystem() {
        return mount;
    }

    @Override
    public boolean isAbsolute() {
        return plain.isAbsolute();
    }

    @Override
    public Path getRoot() {
        return mounted(plain.getRoot());
    }

    @Override
    public Path getFileName() {
        return mounted(plain.getFileName());
    }

    @Override
    public Path getParent() {
        return mounted(plain.getParent());
    }

    @Override
    public int getNameCount() {
        return plain.getNameCount();
    }

    @Override
    public Path getName(int index) {
        return mounted(plain.getName(index));
    }

    @Override
    public Path subpath(int begin, int end) {
        return mounted(plain.subpath(begin, end));
    }

    @Override
    public boolean startsWith(Path other) {
        return plain.startsWith(plain(other));
    }

    @Override
    public boolean endsWith(Path other) {
        return plain.endsWith(plain(other));
    }

    @Override
    public Path normalize() {
        return mounted(plain.normalize());
    }

    @Override
    public Path resolve(Path other) {
        return mounted(plain.resolve(plain(other)));
    }

    @Override
    public Path relativize(Path other) {
        return mounted(plain.relativize(plain(other)));
    }

    @Override
    public Path toAbsolutePath() {
        return this;
    }

    @Override
    public int compareTo(Path other) {
        return plain.compareTo(plain(other));
    }

    @Override
    public String toString() {
        return plain.toString();
    }

    @Override
    public URI toUri() {
        throw new UnsupportedOperationException();
    }

    @Override
    public Path toRealPath(LinkOption... options) {
        throw new UnsupportedOperationException();
    }

    @Override
    public WatchKey register(WatchService watcher, WatchEvent.Kind<?>[] events, WatchEvent.Modifier... modifiers) {
        throw new UnsupportedOperationException();
    }

    private Path mounted(Path path) {
        return path == null ? null : new MountPath(mount, path);
    }
}
