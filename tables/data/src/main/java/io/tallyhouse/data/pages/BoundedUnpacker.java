package io.tallyhouse.data.pages;

import static com.google.common.base.Preconditions.checkArgument;

import io.airlift.compress.snappy.SnappyDecompressor;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.IdentityHashMap;
import org.apache.parquet.bytes.BytesInput;
import org.apache.parquet.bytes.BytesUtils;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.apache.parquet.schema.LogicalTypeAnnotation.DecimalLogicalTypeAnnotation;
import org.apache.parquet.schema.PrimitiveType;

/**
 * Makes Parquet's decoders safe to run on one file inside a node. They allocate whatever a length in a page says, so every
 * such length is first charged to a budget. It throws for a page that overspends, or whose cost it cannot tell.
 */
public final class BoundedUnpacker implements Unpacker {
    private static final int DICTIONARY_ENTRY_BYTES = 48;

    /** The time to count a number's digits grows faster than its length. */
    private static final int MAX_DECIMAL_BYTES = 16;

    private final IdentityHashMap<ColumnDescriptor, Integer> longestEntries = new IdentityHashMap<>();
    private long bytesLeft;

    public BoundedUnpacker(long budgetBytes) {
        this.bytesLeft = budgetBytes;
    }

    /** The decoders of gzip and Zstandard are native, and the one for Zstandard in Java accepts pages that engines refuse. */
    public static boolean knows(CompressionCodec codec) {
        return codec == CompressionCodec.UNCOMPRESSED || codec == CompressionCodec.SNAPPY;
    }

    @Override
    public BytesInput unpack(ColumnDescriptor column, CompressionCodec codec, PageHeader header, ByteBuffer body) {
        ByteBuffer plain = plain(codec, body, header.uncompressed_page_size);
        ByteBuffer unread = plain.slice().order(ByteOrder.LITTLE_ENDIAN);
        if (header.type == PageType.DICTIONARY_PAGE) {
            spend((long) header.dictionary_page_header.num_values * DICTIONARY_ENTRY_BYTES);
            longestEntries.put(column, longestValue(column.getPrimitiveType(), unread));
        } else {
            chargePage(column, header.data_page_header, unread);
        }
        return BytesInput.from(plain.array(), plain.arrayOffset() + plain.position(), plain.remaining());
    }

    @Override
    public BytesInput unpackValues(CompressionCodec codec, ByteBuffer values, int size) {
        throw new IllegalArgumentException("it has a page of the second version");
    }

    /** For a caller that reads the page itself. */
    public ByteBuffer plain(CompressionCodec codec, ByteBuffer body, int size) {
        checkArgument(knows(codec), "its codec is %s", codec);
        return codec == CompressionCodec.SNAPPY ? fromSnappy(body, size) : body;
    }

    private ByteBuffer fromSnappy(ByteBuffer body, int size) {
        spend(size);
        byte[] plain = new byte[size];
        int length = new SnappyDecompressor()
                .decompress(body.array(), body.arrayOffset() + body.position(), body.remaining(), plain, 0, size);
        checkArgument(length == size, "a page has two sizes");
        return ByteBuffer.wrap(plain);
    }

    private void chargePage(ColumnDescriptor column, DataPageHeader header, ByteBuffer unread) {
        chargeLevels(column.getMaxRepetitionLevel(), header.repetition_level_encoding, unread);
        chargeLevels(column.getMaxDefinitionLevel(), header.definition_level_encoding, unread);
        switch (header.encoding) {
            case PLAIN -> {
                spend(unread.remaining());
                var _ = longestValue(column.getPrimitiveType(), unread);
            }
            case PLAIN_DICTIONARY, RLE_DICTIONARY -> {
                if (unread.hasRemaining()) {
                    chargeRuns(Byte.toUnsignedInt(unread.get()), unread, longestEntries.getOrDefault(column, 0));
                }
            }
            default -> throw new IllegalArgumentException("its values are encoded as " + header.encoding);
        }
    }

    private void chargeLevels(int maxLevel, Encoding encoding, ByteBuffer unread) {
        checkArgument(
                encoding == Encoding.RLE || (maxLevel == 0 && encoding == Encoding.BIT_PACKED),
                "its levels are encoded as %s",
                encoding);
        if (maxLevel > 0) {
            int length = skipSized(unread);
            chargeRuns(BytesUtils.getWidthFromMaxInt(maxLevel), unread.slice(unread.position() - length, length), 0);
        }
    }

    /**
     * The decoder copies a packed run and unpacks it to ints, and each row gets its own copy of a dictionary's entry. The
     * page's count of values is no bound, since another column of the same list can make the decoder read past it.
     */
    private void chargeRuns(int width, ByteBuffer runs, int entryBytes) {
        checkArgument(width <= Integer.SIZE, "its indexes are too wide");
        spend(Math.multiplyExact(PackedRuns.claimedValues(runs, width), 2L * Integer.BYTES + entryBytes));
    }

    /** Walks plain values. A negative length would send the decoder back, to copy the same bytes again and again. */
    private static int longestValue(PrimitiveType type, ByteBuffer values) {
        int longest = Math.max(0, type.getTypeLength());
        while (type.getPrimitiveTypeName() == PrimitiveType.PrimitiveTypeName.BINARY && values.hasRemaining()) {
            longest = Math.max(longest, skipSized(values));
        }
        checkArgument(
                longest <= MAX_DECIMAL_BYTES
                        || !(type.getLogicalTypeAnnotation() instanceof DecimalLogicalTypeAnnotation),
                "a decimal is too long");
        return longest;
    }

    /** Moves past a length and that many bytes, and returns the length. */
    private static int skipSized(ByteBuffer unread) {
        int length = unread.getInt();
        checkArgument(length >= 0 && length <= unread.remaining(), "a length reaches outside its page");
        unread.position(unread.position() + length);
        return length;
    }

    public void spend(long bytes) {
        checkArgument(bytes >= 0 && bytes <= bytesLeft, "it takes too much memory");
        bytesLeft -= bytes;
    }
}
