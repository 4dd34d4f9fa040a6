package io.tallyhouse.gateway.http;

import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** A request's body as it arrives. A long one is kept in blocks, so that no network thread copies it whole. */
final class Body {
    private static final int BLOCK_BYTES = 64 << 10;
    /** What a JSON tree adds for each value and each container. A body of "[{},{},..." is nearly all that. */
    private static final int VALUE_BYTES = 32;

    private static final int CONTAINER_BYTES = 96;
    /** By character. A table costs no mispredicted branches. */
    private static final int[] TREE_BYTES = IntStream.range(0, 256)
            .map(character -> switch (character) {
                case ',', ':' -> VALUE_BYTES;
                case '{', '[' -> CONTAINER_BYTES;
                default -> 0;
            })
            .toArray();

    private final List<ByteBuffer> earlier = new ArrayList<>();
    private byte[] last = new byte[0];
    private int lastBytes;
    private int size;

    void append(ByteBuf content) {
        int added = content.readableBytes();
        if (lastBytes >= BLOCK_BYTES) {
            earlier.add(ByteBuffer.wrap(last, 0, lastBytes));
            last = new byte[0];
            lastBytes = 0;
        }
        if (lastBytes + added > last.length) {
            last = Arrays.copyOf(last, 2 * lastBytes + added);
        }
        content.readBytes(last, lastBytes, added);
        lastBytes += added;
        size += added;
    }

    /** What the bytes of the last {@link #append} would add to a JSON tree, beyond their text. */
    long treeBytesOfLast(int added) {
        long treeBytes = 0;
        for (int index = lastBytes - added; index < lastBytes; index++) {
            treeBytes += TREE_BYTES[Byte.toUnsignedInt(last[index])];
        }
        return treeBytes;
    }

    int size() {
        return size;
    }

    byte[] bytes() {
        if (last.length != size || !earlier.isEmpty()) {
            ByteBuffer whole = ByteBuffer.allocate(size);
            earlier.forEach(whole::put);
            earlier.clear();
            last = whole.put(last, 0, lastBytes).array();
            lastBytes = size;
        }
        return last;
    }
}
