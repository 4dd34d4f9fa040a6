package io.tallyhouse.data.parquet;

import static java.util.Objects.requireNonNull;
import static org.apache.parquet.format.ColumnMetaData._Fields.ENCODINGS;
import static org.apache.parquet.format.ColumnMetaData._Fields.ENCODING_STATS;
import static org.apache.parquet.format.ColumnMetaData._Fields.NUM_VALUES;

import io.tallyhouse.data.columns.HeapBytes;
import io.tallyhouse.data.pages.BoundedUnpacker;
import io.tallyhouse.data.pages.Unpacker;
import io.tallyhouse.data.thrift.ThriftStruct;
import io.tallyhouse.model.catalog.FileEntry;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.parquet.ParquetValueReader;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.column.page.PageReadStore;
import org.apache.parquet.column.page.PageReader;
import org.apache.parquet.schema.MessageType;

/**
 * Decodes small posted files on the calling thread, with the decoder that a reader process uses. It refuses nothing: a file
 * that is large, unusual or damaged is left to such a process. Its limits keep any file to milliseconds and megabytes, and
 * {@link PostedFooter} has bounded the depth. See journal/design/small-file-check.md.
 *
 * @param columns the files', with the table's field ids
 * @param leaves their positions, by their paths
 */
record SmallFileReader(MessageType columns, Map<List<String>, Integer> leaves, Schema schema) {
    private static final int MAX_VALUES = 32_768;
    private static final int MAX_PAGES = 1024;

    /** A field that the file lacks takes room in each row, or in each element of a list. */
    private static final int MAX_FIELD_SLOTS = 100_000;

    /** The audit searches a column's lists of encodings for each page. */
    private static final int MAX_LISTED_ENCODINGS = 16;

    private static final long MAX_PAGE_HEAP_BYTES = 4 << 20;

    static SmallFileReader of(MessageType columns, Schema schema) {
        Map<List<String>, Integer> leaves = new HashMap<>();
        columns.getPaths().forEach(path -> leaves.put(Arrays.asList(path), leaves.size()));
        return new SmallFileReader(columns, leaves, schema);
    }

    /** All of the rows, in the table's schema. */
    Optional<List<StructLike>> read(PostedFooter footer) {
        try {
            return isSmall(footer) ? decode(footer) : Optional.empty();
        } catch (RuntimeException leftToAProcess) {
            return Optional.empty();
        }
    }

    private boolean isSmall(PostedFooter footer) {
        int fields = schema.idToName().size();
        for (ThriftStruct group : footer.groups()) {
            for (int leaf = 0; leaf < footer.leafCount(); leaf++) {
                ThriftStruct chunk = PostedFooter.chunk(group, leaf);
                if (!BoundedUnpacker.knows(PostedFooter.codec(chunk))
                        || chunk.number(NUM_VALUES)
                                > MAX_FIELD_SLOTS / fields / footer.groups().size()
                        || chunk.list(ENCODINGS).size()
                                        + chunk.list(ENCODING_STATS).size()
                                > MAX_LISTED_ENCODINGS) {
                    return false;
                }
            }
        }
        return footer.fileBytes() <= PostedFooter.SMALL_FILE_BYTES
                && footer.values() <= MAX_VALUES
                && footer.pages() <= MAX_PAGES;
    }

    private Optional<List<StructLike>> decode(PostedFooter footer) {
        // A posted file is in no partition yet, so a column that it lacks is null.
        Decoder decoder = new Decoder(columns, schema, PartitionSpec.unpartitioned());
        if (!decoder.skipped().isEmpty()) {
            return Optional.empty();
        }
        ParquetValueReader<StructLike> values = decoder.begin(FileEntry.getDefaultInstance());
        Unpacker unpacker = new BoundedUnpacker(MAX_PAGE_HEAP_BYTES);
        List<StructLike> rows = new ArrayList<>();
        for (ThriftStruct group : footer.groups()) {
            values.setPageSource(new PageReadStore() {
                @Override
                public PageReader getPageReader(ColumnDescriptor column) {
                    int leaf = requireNonNull(leaves.get(Arrays.asList(column.getPath())));
                    return footer.pages(group, leaf, column, unpacker);
                }

                @Override
                public long getRowCount() {
                    return PostedFooter.rowsIn(group);
                }
            });
            for (long left = PostedFooter.rowsIn(group); left > 0; left--) {
                StructLike row = values.read(null);
                HeapBytes.requireSmallRow(row, rows.size());
                rows.add(row);
            }
        }
        return Optional.of(rows);
    }
}
