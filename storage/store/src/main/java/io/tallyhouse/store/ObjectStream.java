package io.tallyhouse.store;

import com.google.protobuf.ByteString;
import io.tallyhouse.model.store.ObjectVersion;
import io.tallyhouse.store.disk.Blocks;
import io.tallyhouse.store.format.Read;
import io.tallyhouse.store.format.Write;
import java.io.InputStream;
import java.util.Objects;
import java.util.function.Function;

/** A range of one write, fetched a chunk at a time as it is read. */
public final class ObjectStream extends InputStream {
    private final ObjectVersion version;
    private final long end;
    private final Function<Read, ByteString> verifiedBlocks;
    private long position;
    private long firstBlock;
    private long blockCount;
    private ByteString blocks = ByteString.EMPTY;

    public ObjectStream(ObjectVersion version, long offset, long length, Function<Read, ByteString> verifiedBlocks) {
        this.version = version;
        this.position = offset;
        this.end = offset + length;
        this.verifiedBlocks = verifiedBlocks;
    }

    public static ObjectStream whole(String key, Write write, Function<Read, ByteString> verifiedBlocks) {
        return new ObjectStream(new ObjectVersion(key, write.getId()), 0, write.getSize(), verifiedBlocks);
    }

    @Override
    public int read() {
        byte[] one = new byte[1];
        return read(one, 0, 1) < 0 ? -1 : one[0] & 0xFF;
    }

    @Override
    public int read(byte[] target, int offset, int length) {
        Objects.checkFromIndexSize(offset, length, target.length);
        if (length == 0) {
            return 0;
        }
        if (position == end) {
            return -1;
        }
        long block = position / Blocks.BLOCK_BYTES;
        if (block >= firstBlock + blockCount) {
            fetchFrom(block);
        }
        int within = (int) (position % Blocks.BLOCK_BYTES);
        int count = (int) Math.min(Math.min(length, Blocks.BLOCK_BYTES - within), end - position);
        int start = (int) (block - firstBlock) * Blocks.FRAMED_BLOCK_BYTES + within;
        blocks.substring(start, start + count).copyTo(target, offset);
        position += count;
        return count;
    }

    private void fetchFrom(long block) {
        int count = (int) Math.min(Blocks.CHUNK_BLOCKS, Blocks.count(end) - block);
        blocks = verifiedBlocks.apply(Read.newBuilder()
                .setKey(version.key())
                .setWriteId(version.writeId())
                .setFirstBlock(block)
                .setBlockCount(count)
                .build());
        firstBlock = block;
        blockCount = count;
    }
}
