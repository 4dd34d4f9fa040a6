package io.tallyhouse.data.parquet;

import static com.google.common.base.Preconditions.checkArgument;

import io.tallyhouse.data.pages.BoundedUnpacker;
import io.tallyhouse.data.pages.PackedRuns;
import io.tallyhouse.data.thrift.Tape;
import io.tallyhouse.data.thrift.ThriftStruct;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.DictionaryPageHeader;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.Type;

/** Walks the pages of a column that is not nested. It throws unless each holds exactly what its header says. */
@SuppressWarnings(
        "ByteBufferBackingArray") // A page wraps the whole file or its own array, so its positions are the array's.
final class FlatChunk {
    /** What a value costs besides its bytes. */
    private static final int VALUE_WORK = 8;

    private final FlatAudit.Column column;
    private final FlatValues values;
    private final ChunkClaims claims;
    private final BoundedUnpacker budget;
    private final Type physical;

    private byte[] dictionary = {};
    /** Where each entry's bytes start and end. */
    private int[] entries = {};

    private boolean isAfterDictionary;
    /** The values of this page that are not null. */
    private int present;

    FlatChunk(FlatAudit.Column column, FlatValues values, ChunkClaims claims, BoundedUnpacker budget) {
        this.column = column;
        this.values = values;
        this.claims = claims;
        this.budget = budget;
        this.physical = column.plain().stored().type;
    }

    void read(PostedFooter footer, ThriftStruct chunk, Tape tape) {
        CompressionCodec codec = PostedFooter.codec(chunk);
        int first = (int) PostedFooter.start(chunk);
        int end = first + (int) chunk.number(ColumnMetaData._Fields.TOTAL_COMPRESSED_SIZE);
        int listed = chunk.list(ColumnMetaData._Fields.ENCODINGS).size()
                + chunk.list(ColumnMetaData._Fields.ENCODING_STATS).size();
        long row = 0;
        for (int start = first, next; start < end; start = next) {
            tape.moveTo(start, end);
            ThriftStruct page = tape.nextStruct(PageHeaders.SHAPE);
            int body = tape.wire().position();
            next = body + (int) page.number(PageHeader._Fields.COMPRESSED_PAGE_SIZE);
            int size = (int) page.number(PageHeader._Fields.UNCOMPRESSED_PAGE_SIZE);
            // The claims search the lists of encodings for each page.
            budget.spend((long) size + listed);
            ByteBuffer plain = budget.plain(codec, footer.bytes(body, next - body), size);
            checkArgument(plain.order(ByteOrder.LITTLE_ENDIAN).remaining() == size);
            if (start == first && page.is(PageHeader._Fields.TYPE, PageType.DICTIONARY_PAGE)) {
                readDictionary(page.required(PageHeader._Fields.DICTIONARY_PAGE_HEADER), plain);
            } else {
                checkArgument(page.is(PageHeader._Fields.TYPE, PageType.DATA_PAGE));
                claims.beginPage(start, next, row, true);
                int count = readPage(page.required(PageHeader._Fields.DATA_PAGE_HEADER), plain);
                claims.endPage(page, values.endPage(count - present));
                row += count;
            }
            checkArgument(!plain.hasRemaining());
            tape.release(page);
        }
    }

    private void readDictionary(ThriftStruct header, ByteBuffer page) {
        long count = header.number(DictionaryPageHeader._Fields.NUM_VALUES);
        checkArgument(physical != Type.BOOLEAN && count <= page.remaining());
        checkArgument(header.is(DictionaryPageHeader._Fields.ENCODING, Encoding.PLAIN)
                || header.is(DictionaryPageHeader._Fields.ENCODING, Encoding.PLAIN_DICTIONARY));
        budget.spend(count * VALUE_WORK);
        dictionary = page.array();
        entries = new int[2 * (int) count];
        for (int entry = 0; entry < entries.length; entry += 2) {
            entries[entry] = skipValue(page);
            entries[entry + 1] = page.position();
        }
        isAfterDictionary = true;
    }

    /** Returns its number of rows. */
    private int readPage(ThriftStruct header, ByteBuffer page) {
        int count = (int) header.number(DataPageHeader._Fields.NUM_VALUES);
        checkArgument(count > 0
                && areRuns(header, DataPageHeader._Fields.REPETITION_LEVEL_ENCODING, false)
                && areRuns(header, DataPageHeader._Fields.DEFINITION_LEVEL_ENCODING, column.hasLevels()));
        budget.spend((long) count * VALUE_WORK);
        present = column.hasLevels() ? 0 : count;
        if (column.hasLevels()) {
            int start = skipSized(page);
            readRuns(page.slice(start, page.position() - start), 1, count, (level, times) -> present += level * times);
        }
        checkArgument(present == count || !column.isRequired());
        Encoding encoding = Encoding.findByValue((int) header.number(DataPageHeader._Fields.ENCODING));
        if (encoding == Encoding.PLAIN) {
            readPlain(page);
        } else {
            checkArgument(encoding == Encoding.PLAIN_DICTIONARY || encoding == Encoding.RLE_DICTIONARY);
            readIndexes(page);
        }
        return count;
    }

    private void readPlain(ByteBuffer page) {
        if (physical == Type.BOOLEAN) {
            for (int value = 0, bits = 0; value < present; value++, bits >>= 1) {
                bits = value % Byte.SIZE == 0 ? page.get() : bits;
                values.addBoolean((bits & 1) != 0);
            }
            return;
        }
        for (int left = present; left > 0; left--) {
            int start = skipValue(page);
            values.add(page.array(), start, page.position(), 1);
        }
    }

    private void readIndexes(ByteBuffer page) {
        int width = page.get();
        checkArgument(isAfterDictionary && width >= 0 && width < Integer.SIZE);
        readRuns(page, width, present, (index, times) -> {
            int start = entries[Math.multiplyExact(2, index)];
            int end = entries[2 * index + 1];
            // A decoder would copy the entry for each row.
            budget.spend((long) times * (end - start));
            values.add(dictionary, start, end, times);
        });
    }

    private void readRuns(ByteBuffer runs, int width, int count, PackedRuns.Visitor each) {
        // A decoder takes memory for all that a run claims, beyond the page's values too.
        budget.spend(PackedRuns.claimedValues(runs.duplicate(), width));
        checkArgument(PackedRuns.read(runs, width, count, each) && !runs.hasRemaining());
    }

    /** Moves past a plain value, and returns where its own bytes start. */
    private int skipValue(ByteBuffer page) {
        return switch (physical) {
            case INT32, FLOAT -> skip(page, Integer.BYTES);
            case INT64, DOUBLE -> skip(page, Long.BYTES);
            case FIXED_LEN_BYTE_ARRAY -> skip(page, column.plain().stored().type_length);
            default -> skipSized(page);
        };
    }

    private static int skipSized(ByteBuffer page) {
        return skip(page, page.getInt());
    }

    private static int skip(ByteBuffer page, int bytes) {
        checkArgument(bytes >= 0 && bytes <= page.remaining());
        int start = page.position();
        page.position(start + bytes);
        return start;
    }

    private static boolean areRuns(ThriftStruct header, DataPageHeader._Fields levels, boolean areStored) {
        return header.is(levels, Encoding.RLE) || (!areStored && header.is(levels, Encoding.BIT_PACKED));
    }
}
