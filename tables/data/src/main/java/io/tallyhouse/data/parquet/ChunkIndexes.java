package io.tallyhouse.data.parquet;

import io.tallyhouse.data.columns.BoundedThrift;
import java.nio.ByteBuffer;
import java.util.function.LongConsumer;
import org.apache.parquet.column.values.bloomfilter.BlockSplitBloomFilter;
import org.apache.parquet.column.values.bloomfilter.BloomFilter;
import org.apache.parquet.format.BloomFilterHeader;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnIndex;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.OffsetIndex;
import org.jspecify.annotations.Nullable;
import shaded.parquet.org.apache.thrift.TBase;
import shaded.parquet.org.apache.thrift.TException;

/** Decodes the bloom filters and page indexes of a posted file. Each is null if the chunk has none, and throws if it is damaged. */
final class ChunkIndexes {
    private static final int FILTER_BLOCK_BYTES = 32;
    private static final int MAX_FILTER_HEADER_BYTES = 256;

    private final PostedFooter footer;
    private final LongConsumer memory;
    private long readBytes;
    private long heldBytes;

    ChunkIndexes(PostedFooter footer, LongConsumer memory) {
        this.footer = footer;
        this.memory = memory;
    }

    @Nullable
    BloomFilter filter(ColumnMetaData chunk) throws TException {
        if (!chunk.isSetBloom_filter_offset()) {
            return null;
        }
        long start = chunk.bloom_filter_offset;
        ByteBuffer unread = bytes(start, Math.min(MAX_FILTER_HEADER_BYTES, footer.fileBytes() - start));
        BloomFilterHeader header = decode(unread, new BloomFilterHeader());
        int length = header.numBytes;
        require(header.algorithm.isSetBLOCK() && header.hash.isSetXXHASH() && header.compression.isSetUNCOMPRESSED());
        require(length > 0 && length % FILTER_BLOCK_BYTES == 0);
        require(!chunk.isSetBloom_filter_length() || chunk.bloom_filter_length == unread.position() - start + length);
        ByteBuffer stored = take(unread.position(), length, 1);
        byte[] bits = new byte[length];
        stored.get(bits);
        return new BlockSplitBloomFilter(bits);
    }

    @Nullable
    ColumnIndex bounds(ColumnChunk chunk) throws TException {
        return chunk.isSetColumn_index_offset()
                ? index(chunk.column_index_offset, chunk.column_index_length, new ColumnIndex())
                : null;
    }

    @Nullable
    OffsetIndex places(ColumnChunk chunk) throws TException {
        return chunk.isSetOffset_index_offset()
                ? index(chunk.offset_index_offset, chunk.offset_index_length, new OffsetIndex())
                : null;
    }

    /** Those that were handed out are no longer held. */
    void release() {
        memory.accept(-heldBytes);
        heldBytes = 0;
    }

    private <T extends TBase<?, ?>> T index(long offset, int length, T empty) throws TException {
        return decode(take(offset, length, PostedFooter.HEAP_BYTES_PER_BYTE), empty);
    }

    private ByteBuffer take(long offset, int length, int heapBytesPerByte) throws TException {
        ByteBuffer bytes = bytes(offset, length);
        // Otherwise a small file could have one index decoded any number of times.
        readBytes += length;
        require(readBytes <= footer.fileBytes());
        heldBytes += (long) length * heapBytesPerByte;
        memory.accept((long) length * heapBytesPerByte);
        return bytes;
    }

    private ByteBuffer bytes(long offset, long length) throws TException {
        require(offset >= 0 && length > 0 && length <= footer.fileBytes() - offset);
        return footer.bytes(offset, length);
    }

    private static <T extends TBase<?, ?>> T decode(ByteBuffer unread, T empty) throws TException {
        try {
            empty.read(BoundedThrift.of(unread));
            return empty;
        } catch (RuntimeException | StackOverflowError damaged) {
            // Generated code skips unknown fields to any depth.
            throw new TException(damaged);
        }
    }

    private static void require(boolean condition) throws TException {
        if (!condition) {
            throw new TException("an index is damaged");
        }
    }
}
