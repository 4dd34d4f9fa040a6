package io.tallyhouse.cli.transfer;

import com.google.protobuf.ByteString;
import io.tallyhouse.data.columns.TableColumns;
import io.tallyhouse.data.parquet.ParquetFile;
import io.tallyhouse.data.parquet.RowReader;
import io.tallyhouse.model.catalog.FileEntry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.SeekableInputStream;
import org.apache.parquet.schema.MessageType;

/**
 * All the rows that a source's file stores, in its order.
 *
 * @param identify gives the file's columns the schema's field ids
 * @param partition encoded; it gives the columns that the file leaves out
 */
record StoredRows(
        SourceFooter footer,
        Schema schema,
        UnaryOperator<MessageType> identify,
        PartitionSpec spec,
        ByteString partition) {
    static StoredRows byName(SourceFooter footer, Schema schema) {
        return new StoredRows(
                footer,
                schema,
                stored -> TableColumns.identifyByName(stored, schema),
                PartitionSpec.unpartitioned(),
                ByteString.EMPTY);
    }

    void forEach(Consumer<StructLike> each) {
        InputFile file = footer.file();
        FileEntry entry = FileEntry.newBuilder()
                .setPath(file.location())
                .setSizeBytes(file.getLength())
                .setPartition(partition)
                .build();
        try (RowReader reader = new RowReader(schema, identify);
                SeekableInputStream content = file.newStream();
                ParquetFile parquet = reader.open(entry, spec, content)) {
            footer.requireWholeMicroseconds();
            parquet.forEachRow(schema, (row, _) -> each.accept(row));
        } catch (IOException problem) {
            throw new UncheckedIOException(problem);
        }
    }
}
