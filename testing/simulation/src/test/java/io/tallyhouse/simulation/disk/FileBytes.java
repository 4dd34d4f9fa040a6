package io.tallyhouse.simulation.disk;

import io.tallyhouse.simulation.world.Chance;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** A file's content. Of its unsynced writes, any set of sectors may survive a loss of power. */
final class FileBytes implements Inode {
    private static final int SECTOR_BYTES = 512;

    private record Undo(int offset, byte[] before) {}

    private final List<Undo> unsynced = new ArrayList<>();
    private final boolean inMemory;
    private byte[] bytes = {};
    private int size;
    private int syncedSize;
    private boolean unreadable;

    FileBytes(boolean inMemory) {
        this.inMemory = inMemory;
    }

    boolean isInMemory() {
        return inMemory;
    }

    int size() {
        return size;
    }

    int read(ByteBuffer into, int offset) throws IOException {
        if (unreadable) {
            throw new IOException("Input/output error");
        }
        if (offset >= size) {
            return -1;
        }
        int length = Math.min(into.remaining(), size - offset);
        into.put(bytes, offset, length);
        return length;
    }

    int write(ByteBuffer from, int offset) {
        int length = from.remaining();
        if (offset + length > bytes.length) {
            bytes = Arrays.copyOf(bytes, Math.max(offset + length, 2 * bytes.length));
        }
        if (!inMemory) {
            unsynced.add(new Undo(offset, Arrays.copyOfRange(bytes, offset, offset + length)));
        }
        from.get(bytes, offset, length);
        size = Math.max(size, offset + length);
        return length;
    }

    void truncate(int length) {
        Arrays.fill(bytes, length, size, (byte) 0);
        size = length;
        sync();
    }

    void setReadable(boolean readable) {
        unreadable = !readable;
    }

    void flipBit(Chance chance) {
        bytes[chance.below(size)] ^= 1;
    }

    @Override
    public void sync() {
        unsynced.clear();
        syncedSize = size;
    }

    @Override
    public Inode afterPowerLoss(Chance chance) {
        FileBytes left = new FileBytes(false);
        left.bytes = Arrays.copyOf(bytes, size);
        for (Undo write : unsynced.reversed()) {
            int end = write.offset() + write.before().length;
            for (int at = write.offset(), next; at < end; at = next) {
                next = Math.min(end, (at / SECTOR_BYTES + 1) * SECTOR_BYTES);
                if (chance.oneIn(2)) {
                    System.arraycopy(write.before(), at - write.offset(), left.bytes, at, next - at);
                }
            }
        }
        left.size = size > syncedSize && chance.oneIn(2) ? syncedSize : size;
        Arrays.fill(left.bytes, left.size, size, (byte) 0);
        left.sync();
        return left;
    }
}
