package io.tallyhouse.data.parquet;

import static org.apache.parquet.format.ColumnChunk._Fields.COLUMN_INDEX_LENGTH;
import static org.apache.parquet.format.ColumnChunk._Fields.COLUMN_INDEX_OFFSET;
import static org.apache.parquet.format.ColumnChunk._Fields.OFFSET_INDEX_LENGTH;
import static org.apache.parquet.format.ColumnChunk._Fields.OFFSET_INDEX_OFFSET;
import static org.apache.parquet.format.ColumnMetaData._Fields.BLOOM_FILTER_LENGTH;
import static org.apache.parquet.format.ColumnMetaData._Fields.BLOOM_FILTER_OFFSET;

import io.tallyhouse.data.thrift.Shape;
import io.tallyhouse.data.thrift.Tape;
import io.tallyhouse.data.thrift.ThriftStruct;
import java.nio.ByteBuffer;
import java.util.function.LongConsumer;
import org.apache.parquet.column.values.bloomfilter.BlockSplitBloomFilter;
import org.apache.parquet.column.values.bloomfilter.BloomFilter;
import org.apache.parquet.format.BloomFilterAlgorithm;
import org.apache.parquet.format.BloomFilterCompression;
import org.apache.parquet.format.BloomFilterHash;
import org.apache.parquet.format.BloomFilterHeader;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnIndex;
import org.apache.parquet.format.OffsetIndex;
import org.jspecify.annotations.Nullable;

/** Decodes the bloom filters and page indexes of a posted file. Each is null if the chunk has none, and throws if it is damaged. */
final class ChunkIndexes {
    private static final int FILTER_BLOCK_BYTES = 32;
    private static final int MAX_FILTER_HEADER_BYTES = 256;

    private static final Shape FILTER = Shape.of(BloomFilterHeader.class);
    private static final Shape BOUNDS = Shape.of(ColumnIndex.class);
    private static final Shape PLACES = Shape.of(OffsetIndex.class);

    static final class DamagedException extends Exception {
        private static final long serialVersionUID = 1;
    }

    private final PostedFooter footer;
    private final LongConsumer memory;
    private Tape tape;
    private long readBytes;
    private long heldBytes;

    ChunkIndexes(PostedFooter footer, LongConsumer memory) {
        this.footer = footer;
        this.memory = memory;
        this.tape = footer.newTape();
    }

    @Nullable
    BloomFilter filter(ThriftStruct chunk) throws DamagedException {
        if (!chunk.has(BLOOM_FILTER_OFFSET)) {
            return null;
        }
        long start = chunk.number(BLOOM_FILTER_OFFSET);
        ThriftStruct header =
                decode(bytes(start, Math.min(MAX_FILTER_HEADER_BYTES, footer.fileBytes() - start)), FILTER);
        int end = tape.wire().position();
        int length = (int) header.number(BloomFilterHeader._Fields.NUM_BYTES);
        require(header.required(BloomFilterHeader._Fields.ALGORITHM).has(BloomFilterAlgorithm._Fields.BLOCK)
                && header.required(BloomFilterHeader._Fields.HASH).has(BloomFilterHash._Fields.XXHASH)
                && header.required(BloomFilterHeader._Fields.COMPRESSION)
                        .has(BloomFilterCompression._Fields.UNCOMPRESSED));
        tape.release(header);
        require(length > 0 && length % FILTER_BLOCK_BYTES == 0);
        require(!chunk.has(BLOOM_FILTER_LENGTH) || chunk.number(BLOOM_FILTER_LENGTH) == end - start + length);
        ByteBuffer stored = take(end, length, 1);
        byte[] bits = new byte[length];
        stored.get(bits);
        return new BlockSplitBloomFilter(bits);
    }

    /** The chunk's {@code ColumnIndex}. */
    @Nullable
    ThriftStruct bounds(ThriftStruct place) throws DamagedException {
        return index(place, COLUMN_INDEX_OFFSET, COLUMN_INDEX_LENGTH, BOUNDS);
    }

    /** The chunk's {@code OffsetIndex}. */
    @Nullable
    ThriftStruct places(ThriftStruct place) throws DamagedException {
        return index(place, OFFSET_INDEX_OFFSET, OFFSET_INDEX_LENGTH, PLACES);
    }

    /** For a caller that releases what it reads at once. */
    Tape tape() {
        return tape;
    }

    /** Those that were handed out are no longer held. */
    void release() {
        memory.accept(-heldBytes);
        heldBytes = 0;
        tape = footer.newTape();
    }

    private @Nullable ThriftStruct index(
            ThriftStruct place, ColumnChunk._Fields offset, ColumnChunk._Fields length, Shape shape)
            throws DamagedException {
        return place.has(offset)
                ? decode(
                        take(place.number(offset), (int) place.number(length), PostedFooter.HEAP_BYTES_PER_BYTE), shape)
                : null;
    }

    private ByteBuffer take(long offset, int length, int heapBytesPerByte) throws DamagedException {
        ByteBuffer bytes = bytes(offset, length);
        // Otherwise a small file could have one index decoded any number of times.
        readBytes += length;
        require(readBytes <= footer.fileBytes());
        heldBytes += (long) length * heapBytesPerByte;
        memory.accept((long) length * heapBytesPerByte);
        return bytes;
    }

    private ByteBuffer bytes(long offset, long length) throws DamagedException {
        require(offset >= 0 && length > 0 && length <= footer.fileBytes() - offset);
        return footer.bytes(offset, length);
    }

    private ThriftStruct decode(ByteBuffer unread, Shape shape) throws DamagedException {
        try {
            tape.moveTo(unread.position(), unread.limit());
            return tape.nextStruct(shape);
        } catch (IllegalArgumentException | StackOverflowError damaged) {
            // Unknown fields are skipped to any depth.
            throw new DamagedException();
        }
    }

    private static void require(boolean condition) throws DamagedException {
        if (!condition) {
            throw new DamagedException();
        }
    }
}
