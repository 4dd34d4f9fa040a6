package io.tallyhouse.simulation.disk;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.MappedByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.channels.ReadableByteChannel;
import java.nio.channels.WritableByteChannel;

/** An open file, or a directory that was opened to be synced. */
final class OpenFile extends FileChannel {
    private final FileCalls calls;
    private final Inode inode;
    private long position;

    OpenFile(FileCalls calls, Inode inode) {
        this.calls = calls;
        this.inode = inode;
    }

    @Override
    public int read(ByteBuffer into, long offset) throws IOException {
        return file().read(into, Math.toIntExact(offset));
    }

    @Override
    public int read(ByteBuffer into) throws IOException {
        int length = read(into, position);
        position += Math.max(0, length);
        return length;
    }

    @Override
    public int write(ByteBuffer from, long offset) throws IOException {
        calls.beforeChange(file().isInMemory() ? 0 : offset + from.remaining() - size());
        return file().write(from, Math.toIntExact(offset));
    }

    @Override
    public int write(ByteBuffer from) throws IOException {
        int length = write(from, position);
        position += length;
        return length;
    }

    @Override
    public void force(boolean metadata) throws IOException {
        calls.beforeChange(0);
        inode.sync();
    }

    @Override
    public long size() throws IOException {
        return file().size();
    }

    @Override
    public long position() {
        return position;
    }

    @Override
    protected void implCloseChannel() {}

    @Override
    public long read(ByteBuffer[] into, int offset, int length) {
        throw new UnsupportedOperationException();
    }

    @Override
    public long write(ByteBuffer[] from, int offset, int length) {
        throw new UnsupportedOperationException();
    }

    @Override
    public FileChannel position(long newPosition) {
        throw new UnsupportedOperationException();
    }

    @Override
    public FileChannel truncate(long size) throws IOException {
        calls.beforeChange(0);
        file().truncate(Math.toIntExact(size));
        return this;
    }

    @Override
    public long transferTo(long offset, long count, WritableByteChannel target) {
        throw new UnsupportedOperationException();
    }

    @Override
    public long transferFrom(ReadableByteChannel source, long offset, long count) {
        throw new UnsupportedOperationException();
    }

    @Override
    public MappedByteBuffer map(MapMode mode, long offset, long size) {
        throw new UnsupportedOperationException();
    }

    @Override
    public FileLock lock(long offset, long size, boolean shared) {
        throw new UnsupportedOperationException();
    }

    @Override
    public FileLock tryLock(long offset, long size, boolean shared) {
        throw new UnsupportedOperationException();
    }

    private FileBytes file() throws IOException {
        calls.requireAlive();
        if (!isOpen()) {
            throw new ClosedChannelException();
        }
        return (FileBytes) inode;
    }
}
