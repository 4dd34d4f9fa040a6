package io.tallyhouse.store.disk;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.tallyhouse.model.ByteArrays;
import io.tallyhouse.model.Failure;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * An object's bytes as they are sent and stored: blocks of 64 KiB, each followed by a CRC32C. The CRC also covers the
 * key and the block's number, so good bytes in the wrong place fail it.
 */
public final class Blocks {
    public static final int BLOCK_BYTES = 64 << 10;
    public static final int FRAMED_BLOCK_BYTES = BLOCK_BYTES + Integer.BYTES;
    /** The most blocks in one message. */
    public static final int CHUNK_BLOCKS = 16;

    public static final int CHUNK_BYTES = CHUNK_BLOCKS * BLOCK_BYTES;

    private Blocks() {}

    public static long count(long size) {
        return Math.ceilDiv(size, BLOCK_BYTES);
    }

    public static long framedSize(long size) {
        return size + count(size) * Integer.BYTES;
    }

    public static ByteString frame(String key, long firstBlock, byte[] data) {
        ByteBuffer framed = ByteBuffer.allocate((int) framedSize(data.length));
        for (int start = 0; start < data.length; start += BLOCK_BYTES) {
            int length = Math.min(BLOCK_BYTES, data.length - start);
            framed.put(data, start, length);
            framed.putInt(checksum(
                    key, firstBlock + start / BLOCK_BYTES, UnsafeByteOperations.unsafeWrap(data, start, length)));
        }
        return UnsafeByteOperations.unsafeWrap(framed.array());
    }

    /** The data of blocks that have been verified. */
    public static ByteString unframe(ByteString blocks) {
        ByteString data = ByteString.EMPTY;
        for (int start = 0; start < blocks.size(); start += FRAMED_BLOCK_BYTES) {
            int end = Math.min(start + FRAMED_BLOCK_BYTES, blocks.size()) - Integer.BYTES;
            data = data.concat(blocks.substring(start, end));
        }
        return data;
    }

    public static boolean areIntact(String key, long firstBlock, ByteString blocks) {
        ByteBuffer framed = blocks.asReadOnlyByteBuffer().slice();
        for (int start = 0; start < framed.limit(); start += FRAMED_BLOCK_BYTES) {
            int length = Math.min(FRAMED_BLOCK_BYTES, framed.limit() - start) - Integer.BYTES;
            long block = firstBlock + start / FRAMED_BLOCK_BYTES;
            if (length <= 0
                    || framed.getInt(start + length) != checksum(key, block, blocks.substring(start, start + length))) {
                return false;
            }
        }
        return true;
    }

    public static void requireIntact(String key, long firstBlock, ByteString blocks) {
        if (!areIntact(key, firstBlock, blocks)) {
            throw Failure.UNAVAILABLE.because("bytes of " + key + " were damaged between nodes");
        }
    }

    private static int checksum(String key, long block, ByteString data) {
        CRC32C crc = new CRC32C();
        crc.update(key.getBytes(UTF_8));
        crc.update(Longs.toByteArray(block));
        ByteArrays.forEachIn(data, crc::update);
        return (int) crc.getValue();
    }
}
