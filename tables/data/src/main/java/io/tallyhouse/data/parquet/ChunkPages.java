package io.tallyhouse.data.parquet;

import static com.google.common.base.Preconditions.checkArgument;

import io.tallyhouse.data.pages.PageFit;
import io.tallyhouse.data.pages.Unpacker;
import io.tallyhouse.data.thrift.Tape;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Queue;
import java.util.zip.CRC32;
import org.apache.parquet.bytes.BytesInput;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.column.Encoding;
import org.apache.parquet.column.page.DataPage;
import org.apache.parquet.column.page.DataPageV1;
import org.apache.parquet.column.page.DataPageV2;
import org.apache.parquet.column.page.DictionaryPage;
import org.apache.parquet.column.page.PageReader;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.DataPageHeaderV2;
import org.apache.parquet.format.DictionaryPageHeader;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.jspecify.annotations.Nullable;

/** One column's pages in one row group. All are counted and checked at once, and each is decompressed when it is read. */
final class ChunkPages implements PageReader {
    private record Page(PageHeader header, ByteBuffer body) {}

    private final CompressionCodec codec;
    private final long valueCount;
    private final ColumnDescriptor column;
    private final boolean mayBePadded;
    private final Unpacker unpacker;
    private final Queue<Page> pages = new ArrayDeque<>(2);
    private @Nullable Page dictionary;
    private long rowsLeft;

    /** @param tape over the array of {@code bytes} */
    ChunkPages(
            CompressionCodec codec,
            long valueCount,
            ColumnDescriptor column,
            long rows,
            boolean mayBePadded,
            ByteBuffer bytes,
            Tape tape,
            Unpacker unpacker) {
        this.rowsLeft = rows;
        this.column = column;
        this.mayBePadded = mayBePadded;
        this.codec = codec;
        this.valueCount = valueCount;
        this.unpacker = unpacker;
        long values = 0;
        while (values < valueCount) {
            Page page = next(tape, bytes);
            PageHeader header = page.header();
            if (header.type == PageType.DICTIONARY_PAGE) {
                checkArgument(dictionary == null, "a column has two dictionaries");
                dictionary = page;
            } else if (header.type != PageType.INDEX_PAGE) {
                int inPage = header.type == PageType.DATA_PAGE
                        ? header.data_page_header.num_values
                        : header.data_page_header_v2.num_values;
                checkArgument(inPage >= 0, "a page's count of values is negative");
                values += inPage;
                pages.add(page);
            }
        }
        checkArgument(values == valueCount, "a column's pages do not add up to its count of values");
    }

    @Override
    public long getTotalValueCount() {
        return valueCount;
    }

    @Override
    public @Nullable DictionaryPage readDictionaryPage() {
        if (dictionary == null) {
            return null;
        }
        DictionaryPageHeader header = dictionary.header().dictionary_page_header;
        ByteBuffer entries = held(whole(dictionary));
        new PageFit(column, header.num_values, header.encoding).requireDictionary(entries);
        return new DictionaryPage(BytesInput.from(entries), header.num_values, encoding(header.encoding));
    }

    @Override
    public @Nullable DataPage readPage() {
        Page page = pages.poll();
        if (page == null) {
            return null;
        }
        return page.header().type == PageType.DATA_PAGE ? firstVersion(page) : secondVersion(page);
    }

    private DataPage firstVersion(Page page) {
        DataPageHeader header = page.header().data_page_header;
        ByteBuffer plain = held(whole(page));
        if (areRuns(header.definition_level_encoding, column.getMaxDefinitionLevel())
                && areRuns(header.repetition_level_encoding, column.getMaxRepetitionLevel())) {
            countRows(new PageFit(column, header.num_values, header.encoding).require(plain, mayBePadded));
        }
        return new DataPageV1(
                BytesInput.from(plain),
                header.num_values,
                page.header().uncompressed_page_size,
                null,
                encoding(header.repetition_level_encoding),
                encoding(header.definition_level_encoding),
                encoding(header.encoding));
    }

    /** Its levels come first, and are never compressed. */
    private DataPage secondVersion(Page page) {
        DataPageHeaderV2 header = page.header().data_page_header_v2;
        checkArgument(
                header.num_rows >= 0 && header.num_nulls >= 0,
                "it is damaged: a page's count of rows or nulls is negative");
        ByteBuffer body = page.body();
        int levelBytes = header.repetition_levels_byte_length + header.definition_levels_byte_length;
        ByteBuffer values = body.slice(levelBytes, body.remaining() - levelBytes);
        CompressionCodec used = header.is_compressed && values.hasRemaining() ? codec : CompressionCodec.UNCOMPRESSED;
        ByteBuffer plain = held(unpacker.unpackValues(used, values, page.header().uncompressed_page_size - levelBytes));
        ByteBuffer levels = body.slice(header.repetition_levels_byte_length, header.definition_levels_byte_length);
        ByteBuffer repetitions = body.slice(0, header.repetition_levels_byte_length);
        countRows(new PageFit(column, header.num_values, header.encoding).require(repetitions, levels, plain));
        return DataPageV2.uncompressed(
                header.num_rows,
                header.num_nulls,
                header.num_values,
                BytesInput.from(repetitions),
                BytesInput.from(levels),
                encoding(header.encoding),
                BytesInput.from(plain),
                null);
    }

    /** Parquet's first writers packed levels in another way. */
    private static boolean areRuns(org.apache.parquet.format.Encoding levels, int maxLevel) {
        return maxLevel == 0 || encoding(levels) == Encoding.RLE;
    }

    private void countRows(int inPage) {
        rowsLeft -= inPage;
        checkArgument(
                pages.isEmpty() ? rowsLeft == 0 : rowsLeft >= 0,
                "it is damaged: %s has other rows than its row group",
                Arrays.asList(column.getPath()));
    }

    /** It copies only what a codec gives as a stream. */
    private static ByteBuffer held(BytesInput bytes) {
        try {
            return bytes.toInputStream().slice(Math.toIntExact(bytes.size()));
        } catch (IOException problem) {
            throw new UncheckedIOException(problem);
        }
    }

    private BytesInput whole(Page page) {
        return unpacker.unpack(column, codec, page.header(), page.body());
    }

    private static Page next(Tape tape, ByteBuffer bytes) {
        PageHeader header = PageHeaders.next(tape, bytes);
        int length = header.compressed_page_size;
        checkArgument(length >= 0 && length <= bytes.remaining(), "a page lies outside its column");
        ByteBuffer body = bytes.slice(bytes.position(), length);
        bytes.position(bytes.position() + length);
        if (header.isSetCrc()) {
            CRC32 checksum = new CRC32();
            checksum.update(body.array(), body.arrayOffset(), length);
            checkArgument((int) checksum.getValue() == header.crc, "a page does not match its checksum");
        }
        return new Page(header, body);
    }

    private static Encoding encoding(org.apache.parquet.format.Encoding stored) {
        return Encoding.valueOf(stored.name());
    }
}
