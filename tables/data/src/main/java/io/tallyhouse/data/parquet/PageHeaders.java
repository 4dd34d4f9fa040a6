package io.tallyhouse.data.parquet;

import static org.apache.parquet.format.PageHeader._Fields.COMPRESSED_PAGE_SIZE;
import static org.apache.parquet.format.PageHeader._Fields.CRC;
import static org.apache.parquet.format.PageHeader._Fields.DATA_PAGE_HEADER;
import static org.apache.parquet.format.PageHeader._Fields.DATA_PAGE_HEADER_V2;
import static org.apache.parquet.format.PageHeader._Fields.DICTIONARY_PAGE_HEADER;
import static org.apache.parquet.format.PageHeader._Fields.UNCOMPRESSED_PAGE_SIZE;

import io.tallyhouse.data.thrift.Shape;
import io.tallyhouse.data.thrift.Tape;
import io.tallyhouse.data.thrift.ThriftStruct;
import java.nio.ByteBuffer;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.DataPageHeaderV2;
import org.apache.parquet.format.DictionaryPageHeader;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.PageHeader;
import org.jspecify.annotations.Nullable;
import shaded.parquet.org.apache.thrift.TFieldIdEnum;

/** Reads what a decoder needs of a page's header, which is all but its statistics. */
final class PageHeaders {
    static final Shape SHAPE = Shape.of(PageHeader.class);

    private PageHeaders() {}

    static Tape tapeOver(ByteBuffer pages) {
        return new Tape(pages.array(), pages.arrayOffset(), pages.arrayOffset() + pages.limit());
    }

    /** @param tape over the buffer's array. The buffer is moved past the header */
    static PageHeader next(Tape tape, ByteBuffer unread) {
        tape.moveTo(unread.arrayOffset() + unread.position(), unread.arrayOffset() + unread.limit());
        ThriftStruct page;
        try {
            page = tape.nextStruct(SHAPE);
        } catch (IllegalArgumentException problem) {
            throw new IllegalArgumentException("its footer or a page's header cannot be decoded", problem);
        }
        unread.position(tape.wire().position() - unread.arrayOffset());
        PageHeader header = new PageHeader(
                        PageKinds.type(page), whole(page, UNCOMPRESSED_PAGE_SIZE), whole(page, COMPRESSED_PAGE_SIZE))
                .setData_page_header(firstVersion(page.struct(DATA_PAGE_HEADER)))
                .setData_page_header_v2(secondVersion(page.struct(DATA_PAGE_HEADER_V2)))
                .setDictionary_page_header(dictionary(page.struct(DICTIONARY_PAGE_HEADER)));
        if (page.has(CRC)) {
            header.setCrc(whole(page, CRC));
        }
        tape.release(page);
        return header;
    }

    private static @Nullable DataPageHeader firstVersion(@Nullable ThriftStruct data) {
        return data == null
                ? null
                : new DataPageHeader(
                        whole(data, DataPageHeader._Fields.NUM_VALUES),
                        encoding(data, DataPageHeader._Fields.ENCODING),
                        encoding(data, DataPageHeader._Fields.DEFINITION_LEVEL_ENCODING),
                        encoding(data, DataPageHeader._Fields.REPETITION_LEVEL_ENCODING));
    }

    private static @Nullable DataPageHeaderV2 secondVersion(@Nullable ThriftStruct data) {
        return data == null
                ? null
                : new DataPageHeaderV2(
                                whole(data, DataPageHeaderV2._Fields.NUM_VALUES),
                                whole(data, DataPageHeaderV2._Fields.NUM_NULLS),
                                whole(data, DataPageHeaderV2._Fields.NUM_ROWS),
                                encoding(data, DataPageHeaderV2._Fields.ENCODING),
                                whole(data, DataPageHeaderV2._Fields.DEFINITION_LEVELS_BYTE_LENGTH),
                                whole(data, DataPageHeaderV2._Fields.REPETITION_LEVELS_BYTE_LENGTH))
                        .setIs_compressed(!data.has(DataPageHeaderV2._Fields.IS_COMPRESSED)
                                || whole(data, DataPageHeaderV2._Fields.IS_COMPRESSED) != 0);
    }

    private static @Nullable DictionaryPageHeader dictionary(@Nullable ThriftStruct entries) {
        return entries == null
                ? null
                : new DictionaryPageHeader(
                        whole(entries, DictionaryPageHeader._Fields.NUM_VALUES),
                        encoding(entries, DictionaryPageHeader._Fields.ENCODING));
    }

    private static Encoding encoding(ThriftStruct struct, TFieldIdEnum field) {
        return Encoding.findByValue(whole(struct, field));
    }

    private static int whole(ThriftStruct struct, TFieldIdEnum field) {
        return (int) struct.number(field);
    }
}
