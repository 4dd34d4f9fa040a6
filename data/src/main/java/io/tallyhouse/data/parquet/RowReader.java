package io.tallyhouse.data.parquet;

import static com.google.common.base.Preconditions.checkArgument;

import io.tallyhouse.data.columns.TableColumns;
import io.tallyhouse.data.deletes.DeletedPositions;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.FileKind;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.io.SeekableInputStream;
import org.apache.parquet.hadoop.ParquetFileReader;
import org.apache.parquet.schema.MessageType;

/**
 * Opens one table's Parquet files, on one thread and one file at a time. It keeps what it works out about a file's
 * columns, since that costs more than reading a tiny file, and the next one is likely to have the same.
 */
public final class RowReader implements AutoCloseable {
    /** Few, since a decoder keeps the last pages that it read. */
    private static final int MAX_REMEMBERED = 4;

    private static final TableColumns POSITIONS = TableColumns.of(DeletedPositions.COLUMNS);

    /** Schemas compare by identity. */
    private record Shape(MessageType stored, Schema schema, int specId) {}

    private final Schema schema;
    private final TableColumns columns;
    private final PageCodecs codecs = new PageCodecs();
    private final Map<Shape, Decoder> decoders = new HashMap<>();

    public RowReader(Schema schema, TableColumns columns) {
        this.schema = schema;
        this.columns = columns;
    }

    /** Closing the file closes the stream. */
    public ParquetFile open(FileEntry entry, PartitionSpec spec, SeekableInputStream content) throws IOException {
        checkArgument(entry.getFormat().isEmpty() && entry.getKeyMetadata().isEmpty(), "it is not plain Parquet");
        return new ParquetFile(
                this, entry, spec, ParquetFileReader.open(new ParquetInput(entry, content), codecs.readOptions()));
    }

    @Override
    public void close() {
        codecs.close();
    }

    Schema schema() {
        return schema;
    }

    MessageType identify(MessageType stored, FileEntry entry) {
        return (entry.getKind() == FileKind.POSITION_DELETES ? POSITIONS : columns).identify(stored, entry.getPath());
    }

    Decoder decoder(MessageType stored, Schema wanted, FileEntry entry, PartitionSpec spec) {
        if (decoders.size() >= MAX_REMEMBERED) {
            decoders.clear();
        }
        return decoders.computeIfAbsent(
                new Shape(stored, wanted, spec.specId()), _ -> new Decoder(identify(stored, entry), wanted, spec));
    }
}
