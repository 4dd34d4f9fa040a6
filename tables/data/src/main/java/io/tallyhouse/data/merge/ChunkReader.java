package io.tallyhouse.data.merge;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import io.tallyhouse.data.pages.PackedRuns;
import io.tallyhouse.data.pages.Unpacker;
import io.tallyhouse.data.thrift.Shape;
import io.tallyhouse.data.thrift.Tape;
import io.tallyhouse.data.thrift.ThriftStruct;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.zip.CRC32;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.DataPageHeaderV2;
import org.apache.parquet.format.DictionaryPageHeader;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.jspecify.annotations.Nullable;

/** Adds the values of one file's chunks to columns. Each page must hold exactly what its header says, and nothing more. */
final class ChunkReader {
    private static final Shape PAGE_HEADER = Shape.of(PageHeader.class);

    @SuppressWarnings("ArrayRecordComponent")
    private record Dictionary(ColumnValues entries, int[] starts) {}

    private final byte[] file;
    private final Tape headers;
    private final Unpacker unpacker;
    private final Room room;
    private final CRC32 checksum = new CRC32();
    private CompressionCodec codec = CompressionCodec.UNCOMPRESSED;
    private @Nullable Dictionary dictionary;

    /** @param room for unpacked pages and dictionaries */
    ChunkReader(byte[] file, Unpacker unpacker, Room room) {
        this.file = file;
        this.headers = new Tape(file, 0, file.length);
        this.unpacker = unpacker;
        this.room = room;
    }

    /** @param hasLevels the file's schema lets the column be null */
    void read(ThriftStruct chunk, int rows, boolean hasLevels, ColumnValues column) throws IOException {
        long start = chunk.number(ColumnMetaData._Fields.DATA_PAGE_OFFSET);
        long dictionaryStart = chunk.number(ColumnMetaData._Fields.DICTIONARY_PAGE_OFFSET);
        start = dictionaryStart > 0 ? Math.min(start, dictionaryStart) : start;
        long length = chunk.number(ColumnMetaData._Fields.TOTAL_COMPRESSED_SIZE);
        checkArgument(start >= 0 && length >= 0 && length <= file.length - start);
        checkArgument(chunk.number(ColumnMetaData._Fields.NUM_VALUES) == rows);
        codec = CompressionCodec.findByValue((int) chunk.number(ColumnMetaData._Fields.CODEC));
        dictionary = null;
        int end = (int) (start + length);
        int lastRow = column.rows() + rows;
        for (int at = (int) start; column.rows() < lastRow; ) {
            headers.moveTo(at, end);
            ThriftStruct header = headers.nextStruct(PAGE_HEADER);
            at = headers.wire().position();
            int bodyBytes = (int) header.number(PageHeader._Fields.COMPRESSED_PAGE_SIZE);
            checkArgument(bodyBytes <= end - at);
            readPage(header, ByteBuffer.wrap(file, at, bodyBytes), lastRow - column.rows(), hasLevels, column);
            headers.release(header);
            at += bodyBytes;
        }
        checkArgument(headers.wire().isCanonical());
    }

    private void readPage(ThriftStruct header, ByteBuffer body, int mostRows, boolean hasLevels, ColumnValues column)
            throws IOException {
        if (header.has(PageHeader._Fields.CRC)) {
            checksum.reset();
            checksum.update(file, body.position(), body.remaining());
            checkArgument((int) checksum.getValue() == header.number(PageHeader._Fields.CRC));
        }
        int plainBytes = (int) header.number(PageHeader._Fields.UNCOMPRESSED_PAGE_SIZE);
        if (header.is(PageHeader._Fields.TYPE, PageType.DATA_PAGE)) {
            ThriftStruct page = requireNonNull(header.struct(PageHeader._Fields.DATA_PAGE_HEADER));
            firstVersion(page, unpack(body, plainBytes), mostRows, hasLevels, column);
        } else if (header.is(PageHeader._Fields.TYPE, PageType.DATA_PAGE_V2)) {
            ThriftStruct page = requireNonNull(header.struct(PageHeader._Fields.DATA_PAGE_HEADER_V2));
            secondVersion(page, body, plainBytes, mostRows, hasLevels, column);
        } else {
            checkArgument(header.is(PageHeader._Fields.TYPE, PageType.DICTIONARY_PAGE) && dictionary == null);
            ThriftStruct page = requireNonNull(header.struct(PageHeader._Fields.DICTIONARY_PAGE_HEADER));
            dictionary = readDictionary(page, unpack(body, plainBytes), column);
        }
    }

    private void firstVersion(
            ThriftStruct page, ByteBuffer plain, int mostRows, boolean hasLevels, ColumnValues column) {
        int rows = (int) page.number(DataPageHeader._Fields.NUM_VALUES);
        checkArgument(rows > 0 && rows <= mostRows);
        checkArgument(!hasLevels || page.is(DataPageHeader._Fields.DEFINITION_LEVEL_ENCODING, Encoding.RLE));
        // Either takes no bytes where nothing repeats.
        checkArgument(page.is(DataPageHeader._Fields.REPETITION_LEVEL_ENCODING, Encoding.RLE)
                || page.is(DataPageHeader._Fields.REPETITION_LEVEL_ENCODING, Encoding.BIT_PACKED));
        checkArgument(page.is(DataPageHeader._Fields.DEFINITION_LEVEL_ENCODING, Encoding.RLE)
                || page.is(DataPageHeader._Fields.DEFINITION_LEVEL_ENCODING, Encoding.BIT_PACKED));
        int values = readLevels(hasLevels ? sized(plain) : null, rows, column);
        readValues(plain, page.number(DataPageHeader._Fields.ENCODING), values, column);
    }

    /** Its levels come first, and are never compressed. */
    private void secondVersion(
            ThriftStruct page, ByteBuffer body, int plainBytes, int mostRows, boolean hasLevels, ColumnValues column)
            throws IOException {
        int rows = (int) page.number(DataPageHeaderV2._Fields.NUM_VALUES);
        int levelBytes = (int) page.number(DataPageHeaderV2._Fields.DEFINITION_LEVELS_BYTE_LENGTH);
        checkArgument(rows > 0 && rows <= mostRows && page.number(DataPageHeaderV2._Fields.NUM_ROWS) == rows);
        checkArgument(page.number(DataPageHeaderV2._Fields.REPETITION_LEVELS_BYTE_LENGTH) == 0);
        checkArgument(hasLevels || levelBytes == 0);
        ByteBuffer levels = take(body, levelBytes);
        int values = readLevels(hasLevels ? levels : null, rows, column);
        checkArgument(page.number(DataPageHeaderV2._Fields.NUM_NULLS) == rows - values);
        boolean isCompressed = body.hasRemaining()
                && (!page.has(DataPageHeaderV2._Fields.IS_COMPRESSED)
                        || page.number(DataPageHeaderV2._Fields.IS_COMPRESSED) != 0);
        ByteBuffer plain = isCompressed ? unpack(body, plainBytes - levelBytes) : body;
        readValues(plain, page.number(DataPageHeaderV2._Fields.ENCODING), values, column);
    }

    private Dictionary readDictionary(ThriftStruct page, ByteBuffer plain, ColumnValues column) {
        int count = (int) page.number(DictionaryPageHeader._Fields.NUM_VALUES);
        checkArgument(!column.isBoolean() && count >= 0 && count <= plain.remaining());
        checkArgument(page.is(DictionaryPageHeader._Fields.ENCODING, Encoding.PLAIN)
                || page.is(DictionaryPageHeader._Fields.ENCODING, Encoding.PLAIN_DICTIONARY));
        ColumnValues entries = new ColumnValues(column.type, 0, room);
        entries.addPlain(plain, count);
        int[] starts = new int[room.take((long) count * Integer.BYTES) / Integer.BYTES];
        for (int index = 1; index < count; index++) {
            starts[index] = entries.end(starts[index - 1]);
        }
        return new Dictionary(entries, starts);
    }

    /** Returns how many of the rows have a value. */
    private static int readLevels(@Nullable ByteBuffer levels, int rows, ColumnValues column) {
        if (levels == null) {
            column.addRows(rows, false);
            return rows;
        }
        int[] values = {0};
        readRuns(levels, 1, rows, (level, times) -> {
            column.addRows(times, level == 0);
            values[0] += level * times;
        });
        return values[0];
    }

    private void readValues(ByteBuffer plain, long encoding, int count, ColumnValues column) {
        if (encoding == Encoding.PLAIN.getValue()) {
            column.addPlain(plain, count);
        } else if (encoding == Encoding.RLE.getValue() && column.isBoolean()) {
            readRuns(sized(plain), 1, count, column::addBooleans);
            checkArgument(!plain.hasRemaining());
        } else {
            checkArgument(
                    encoding == Encoding.RLE_DICTIONARY.getValue() || encoding == Encoding.PLAIN_DICTIONARY.getValue());
            Dictionary known = requireNonNull(dictionary);
            int width = count == 0 && !plain.hasRemaining() ? 0 : plain.get();
            checkArgument(width >= 0 && width <= Integer.SIZE);
            readRuns(
                    plain,
                    width,
                    count,
                    (index, times) -> column.addFrom(known.entries(), known.starts()[index], times));
        }
    }

    private static void readRuns(ByteBuffer runs, int width, int count, PackedRuns.Visitor each) {
        checkArgument(PackedRuns.read(runs, width, count, each) && !runs.hasRemaining());
    }

    private ByteBuffer unpack(ByteBuffer body, int plainBytes) throws IOException {
        if (codec == CompressionCodec.UNCOMPRESSED) {
            checkArgument(body.remaining() == plainBytes);
            return body;
        }
        var plain = unpacker.unpackValues(codec, body, room.take(plainBytes));
        checkArgument(plain.size() == plainBytes);
        return plain.toInputStream().slice(plainBytes);
    }

    /** The bytes that follow their length. */
    private static ByteBuffer sized(ByteBuffer bytes) {
        return take(bytes, bytes.order(ByteOrder.LITTLE_ENDIAN).getInt());
    }

    private static ByteBuffer take(ByteBuffer bytes, int length) {
        ByteBuffer taken = bytes.slice(bytes.position(), length);
        bytes.position(bytes.position() + length);
        return taken;
    }
}
