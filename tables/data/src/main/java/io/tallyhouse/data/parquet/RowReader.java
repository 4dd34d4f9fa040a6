package io.tallyhouse.data.parquet;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.EvictingQueue;
import io.tallyhouse.data.columns.TableColumns;
import io.tallyhouse.data.deletes.DeletedPositions;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.FileKind;
import io.tallyhouse.model.catalog.TableLayout;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Queue;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.inmemory.InMemoryInputFile;
import org.apache.iceberg.io.SeekableInputStream;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.converter.ParquetMetadataConverter;
import org.apache.parquet.hadoop.metadata.ParquetMetadata;
import org.apache.parquet.schema.MessageType;

/**
 * Opens one table's Parquet files, on one thread and one file at a time. It keeps what it works out about a file's
 * columns, since that costs more than reading a tiny file, and the next one is likely to have the same.
 */
public final class RowReader implements AutoCloseable {
    /** Few, since a decoder keeps the last pages that it read. */
    private static final int MAX_REMEMBERED = 4;

    private static final TableColumns POSITIONS = TableColumns.of(DeletedPositions.COLUMNS);

    /** Hashing a file's columns would cost more than comparing them with a few others. */
    private record Shape(List<SchemaElement> stored, Schema schema, int specId, Decoder decoder) {}

    private final Schema schema;
    private final BiFunction<MessageType, FileEntry, MessageType> identify;
    private final PageCodecs codecs = new PageCodecs();
    private final Queue<Shape> shapes = EvictingQueue.create(MAX_REMEMBERED);

    public RowReader(Schema schema, TableColumns columns) {
        this.schema = schema;
        this.identify = (stored, entry) ->
                (entry.getKind() == FileKind.POSITION_DELETES ? POSITIONS : columns).identify(stored, entry.getPath());
    }

    /** For files from elsewhere. The function gives their columns the schema's field ids. */
    public RowReader(Schema schema, UnaryOperator<MessageType> identify) {
        this.schema = schema;
        this.identify = (stored, _) -> identify.apply(stored);
    }

    /** Throws unless these columns, which have the schema's field ids, read as its types. */
    public static void requireReadable(MessageType columns, Schema schema) {
        var _ = new Decoder(columns, schema, PartitionSpec.unpartitioned());
    }

    /** Closing the file closes the stream. */
    public ParquetFile open(FileEntry entry, PartitionSpec spec, SeekableInputStream content) throws IOException {
        checkArgument(entry.getFormat().isEmpty() && entry.getKeyMetadata().isEmpty(), "it is not plain Parquet");
        return new ParquetFile(this, entry, spec, content);
    }

    /** The file's columns with the table's field ids. Throws unless a copy in the table's schema would be exact. */
    public MessageType columnsToCopy(TableLayout layout, FileEntry entry, byte[] content) throws IOException {
        try (ParquetFile file =
                open(entry, layout.spec(entry.getSpecId()), new InMemoryInputFile(content).newStream())) {
            file.requireExactCopy(layout.definition().getLastColumnId());
            return file.columns();
        }
    }

    @Override
    public void close() {
        codecs.close();
    }

    Schema schema() {
        return schema;
    }

    public PageCodecs codecs() {
        return codecs;
    }

    /** The file's columns, with the table's field ids. */
    MessageType identify(FileMetaData footer, FileEntry entry) {
        return identify.apply(columns(footer.schema), entry);
    }

    @SuppressWarnings("ReferenceEquality") // Iceberg's schemas compare by identity.
    Decoder decoder(FileMetaData footer, Schema wanted, FileEntry entry, PartitionSpec spec) {
        for (Shape shape : shapes) {
            if (shape.schema() == wanted
                    && shape.specId() == spec.specId()
                    && shape.stored().equals(footer.schema)) {
                return shape.decoder();
            }
        }
        Decoder decoder = new Decoder(identify(footer, entry), wanted, spec);
        shapes.add(new Shape(footer.schema, wanted, spec.specId(), decoder));
        return decoder;
    }

    static ParquetMetadata converted(FileMetaData footer) {
        try {
            return new ParquetMetadataConverter().fromParquetMetadata(footer);
        } catch (IOException problem) {
            throw new UncheckedIOException(problem);
        }
    }

    static MessageType columns(List<SchemaElement> stored) {
        return converted(new FileMetaData(1, stored, 0, List.of()))
                .getFileMetaData()
                .getSchema();
    }
}
