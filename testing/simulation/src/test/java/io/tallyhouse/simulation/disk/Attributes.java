package io.tallyhouse.simulation.disk;

import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;

/** What can be asked about a file or directory. */
record Attributes(Inode inode) implements BasicFileAttributes {
    @Override
    public boolean isRegularFile() {
        return inode instanceof FileBytes;
    }

    @Override
    public boolean isDirectory() {
        return inode instanceof Directory;
    }

    @Override
    public boolean isSymbolicLink() {
        return false;
    }

    @Override
    public boolean isOther() {
        return false;
    }

    @Override
    public long size() {
        return inode instanceof FileBytes file ? file.size() : 0;
    }

    @Override
    public FileTime lastModifiedTime() {
        throw new UnsupportedOperationException();
    }

    @Override
    public FileTime lastAccessTime() {
        throw new UnsupportedOperationException();
    }

    @Override
    public FileTime creationTime() {
        throw new UnsupportedOperationException();
    }

    @Override
    public Object fileKey() {
        throw new UnsupportedOperationException();
    }
}
