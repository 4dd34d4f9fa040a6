package io.tallyhouse.data.parquet;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.io.ByteStreams;
import io.tallyhouse.data.pages.Unpacker;
import io.tallyhouse.data.thrift.BoundedThrift;
import io.tallyhouse.data.thrift.Tape;
import java.io.IOException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.io.SeekableInputStream;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.column.page.PageReadStore;
import org.apache.parquet.column.page.PageReader;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.hadoop.ParquetFileWriter;
import shaded.parquet.org.apache.thrift.TBase;
import shaded.parquet.org.apache.thrift.TException;

/**
 * Finds the footer and the pages in a Parquet file. It stops at Thrift's structures: Parquet's own reader builds a schema,
 * statistics and indexes from them, which costs several times as much as decoding a tiny file's values.
 */
final class StoredFile {
    private static final int TAIL_BYTES = 64 << 10;
    private static final int MAGIC = ByteBuffer.wrap(ParquetFileWriter.MAGIC)
            .order(ByteOrder.LITTLE_ENDIAN)
            .getInt();

    /** The footer's length and the magic number. */
    private static final int TRAILER_BYTES = 8;

    private final SeekableInputStream content;

    private final long sizeBytes;
    private final byte[] tail;
    private final FileMetaData footer;

    StoredFile(SeekableInputStream content, long sizeBytes) throws IOException {
        checkArgument(sizeBytes >= Integer.BYTES + TRAILER_BYTES, "it is too short for Parquet");
        this.content = content;
        this.sizeBytes = sizeBytes;
        int tailBytes = (int) Math.min(sizeBytes, TAIL_BYTES);
        this.tail = fetch(sizeBytes - tailBytes, tailBytes);
        ByteBuffer trailer = bytes(sizeBytes - TRAILER_BYTES, TRAILER_BYTES).order(ByteOrder.LITTLE_ENDIAN);
        int footerBytes = trailer.getInt();
        checkArgument(trailer.getInt() == MAGIC, "it does not end as plain Parquet does");
        this.footer = decode(bytes(sizeBytes - TRAILER_BYTES - footerBytes, footerBytes), new FileMetaData());
    }

    FileMetaData footer() {
        return footer;
    }

    /** Fetches these columns of a row group, and neighbours among them together. */
    PageReadStore pages(RowGroup group, List<ColumnDescriptor> columns, Unpacker unpacker) throws IOException {
        Map<List<String>, ColumnChunk> byPath = HashMap.newHashMap(group.columns.size());
        for (ColumnChunk chunk : group.columns) {
            if (chunk.isSetMeta_data() && !chunk.isSetCrypto_metadata()) {
                checkArgument(byPath.put(chunk.meta_data.path_in_schema, chunk) == null, "it stores a column twice");
            }
        }
        List<ColumnMetaData> wanted = new ArrayList<>(columns.size());
        Map<List<String>, ColumnDescriptor> described = HashMap.newHashMap(columns.size());
        for (ColumnDescriptor column : columns) {
            ColumnChunk chunk = byPath.get(Arrays.asList(column.getPath()));
            checkArgument(chunk != null, "a row group lacks %s, or has it encrypted", column);
            wanted.add(chunk.meta_data);
            described.put(chunk.meta_data.path_in_schema, column);
        }
        boolean mayBePadded = footer.isSetCreated_by() && padsPages(footer.created_by);
        wanted.sort(Comparator.comparingLong(StoredFile::start));

        Map<List<String>, PageReader> pages = HashMap.newHashMap(wanted.size());
        for (int first = 0, next = 0; first < wanted.size(); first = next) {
            long start = start(wanted.get(first));
            long end = start;
            while (next < wanted.size() && start(wanted.get(next)) == end) {
                end += wanted.get(next++).total_compressed_size;
            }
            ByteBuffer run = bytes(start, end - start);
            Tape tape = PageHeaders.tapeOver(run);
            for (ColumnMetaData chunk : wanted.subList(first, next)) {
                ByteBuffer own = run.slice((int) (start(chunk) - start), Math.toIntExact(chunk.total_compressed_size));
                ColumnDescriptor column = requireNonNull(described.get(chunk.path_in_schema));
                pages.put(
                        chunk.path_in_schema,
                        new ChunkPages(
                                chunk.codec,
                                chunk.num_values,
                                column,
                                group.num_rows,
                                mayBePadded,
                                own,
                                tape,
                                unpacker));
            }
        }
        return new Group(group.num_rows, pages);
    }

    static boolean padsPages(String writer) {
        return writer.startsWith("fastparquet");
    }

    /** Fills in the structure, and moves the buffer past it. */
    static <T extends TBase<?, ?>> T decode(ByteBuffer unread, T structure) {
        try {
            structure.read(BoundedThrift.of(unread));
            return structure;
        } catch (TException | BufferUnderflowException problem) {
            throw new IllegalArgumentException("its footer or a page's header cannot be decoded", problem);
        }
    }

    static int values(PageHeader page) {
        return switch (page.type) {
            case DATA_PAGE -> page.data_page_header.num_values;
            case DATA_PAGE_V2 -> page.data_page_header_v2.num_values;
            case DICTIONARY_PAGE, INDEX_PAGE -> 0;
        };
    }

    static long start(ColumnMetaData chunk) {
        return start(chunk.dictionary_page_offset, chunk.data_page_offset);
    }

    /** A writer that has no dictionary may give its place as 0. */
    static long start(long dictionaryOffset, long dataOffset) {
        return dictionaryOffset > 0 ? Math.min(dictionaryOffset, dataOffset) : dataOffset;
    }

    private ByteBuffer bytes(long offset, long length) throws IOException {
        checkArgument(offset >= 0 && length >= 0 && length <= sizeBytes - offset, "a part of it lies outside it");
        long inTail = offset - (sizeBytes - tail.length);
        return inTail >= 0
                ? ByteBuffer.wrap(tail).slice((int) inTail, (int) length)
                : ByteBuffer.wrap(fetch(offset, Math.toIntExact(length)));
    }

    private byte[] fetch(long offset, int length) throws IOException {
        byte[] range = new byte[length];
        content.seek(offset);
        ByteStreams.readFully(content, range);
        return range;
    }

    private record Group(long rows, Map<List<String>, PageReader> pages) implements PageReadStore {
        @Override
        public PageReader getPageReader(ColumnDescriptor column) {
            PageReader reader = pages.get(Arrays.asList(column.getPath()));
            checkArgument(reader != null, "%s was not fetched", column);
            return reader;
        }

        @Override
        public long getRowCount() {
            return rows;
        }
    }
}
