package io.tallyhouse.data.parquet;

import io.tallyhouse.data.pages.BoundedUnpacker;
import io.tallyhouse.data.pages.Unpacker;
import io.tallyhouse.model.catalog.FileEntry;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.parquet.ParquetValueReader;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.schema.MessageType;

/**
 * Decodes small posted files on the calling thread, with the decoder that a reader process uses. It refuses nothing: a file
 * that is large, unusual or damaged is left to such a process. Its limits keep any file to milliseconds and megabytes, and
 * {@link PostedFooter} has bounded the depth. See journal/design/small-file-check.md.
 *
 * @param columns the files', with the table's field ids
 */
record SmallFileReader(MessageType columns, Schema schema) {
    private static final int MAX_VALUES = 32_768;
    private static final int MAX_PAGES = 1024;

    /** A field that the file lacks takes room in each row, or in each element of a list. */
    private static final int MAX_FIELD_SLOTS = 100_000;

    /** The audit searches a column's lists of encodings for each page. */
    private static final int MAX_LISTED_ENCODINGS = 16;

    private static final long MAX_PAGE_HEAP_BYTES = 4 << 20;

    /** All of the rows, in the table's schema. */
    Optional<List<StructLike>> read(PostedFooter footer) {
        try {
            return isSmall(footer) ? decode(footer) : Optional.empty();
        } catch (IOException | RuntimeException leftToAProcess) {
            return Optional.empty();
        }
    }

    private boolean isSmall(PostedFooter footer) {
        int fields = schema.idToName().size();
        for (RowGroup group : footer.groups()) {
            for (ColumnChunk column : group.columns) {
                ColumnMetaData chunk = column.meta_data;
                if (!BoundedUnpacker.knows(chunk.codec)
                        || chunk.num_values
                                > MAX_FIELD_SLOTS / fields / footer.groups().size()
                        || chunk.getEncodingsSize() + chunk.getEncoding_statsSize() > MAX_LISTED_ENCODINGS) {
                    return false;
                }
            }
        }
        return footer.fileBytes() <= PostedFooter.SMALL_FILE_BYTES
                && footer.values() <= MAX_VALUES
                && footer.pages() <= MAX_PAGES;
    }

    private Optional<List<StructLike>> decode(PostedFooter footer) throws IOException {
        // A posted file is in no partition yet, so a column that it lacks is null.
        Decoder decoder = new Decoder(columns, schema, PartitionSpec.unpartitioned());
        if (!decoder.skipped().isEmpty()) {
            return Optional.empty();
        }
        ParquetValueReader<StructLike> values = decoder.begin(FileEntry.getDefaultInstance());
        Unpacker unpacker = new BoundedUnpacker(MAX_PAGE_HEAP_BYTES);
        List<StructLike> rows = new ArrayList<>();
        for (RowGroup group : footer.groups()) {
            values.setPageSource(footer.stored().pages(group, decoder.columns(), unpacker));
            for (long left = group.num_rows; left > 0; left--) {
                StructLike row = values.read(null);
                HeapBytes.requireSmallRow(row, rows.size());
                rows.add(row);
            }
        }
        return Optional.of(rows);
    }
}
