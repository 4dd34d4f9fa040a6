package io.tallyhouse.data.pages;

import com.google.common.io.CountingOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntPredicate;
import org.apache.hadoop.conf.Configuration;
import org.apache.parquet.column.page.PageReadStore;
import org.apache.parquet.example.data.Group;
import org.apache.parquet.example.data.simple.convert.GroupRecordConverter;
import org.apache.parquet.hadoop.ParquetWriter;
import org.apache.parquet.hadoop.example.ExampleParquetWriter;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;
import org.apache.parquet.hadoop.metadata.FileMetaData;
import org.apache.parquet.io.ColumnIOFactory;
import org.apache.parquet.io.DelegatingPositionOutputStream;
import org.apache.parquet.io.OutputFile;
import org.apache.parquet.io.PositionOutputStream;
import org.apache.parquet.io.RecordReader;
import org.apache.parquet.schema.LogicalTypeAnnotation;
import org.apache.parquet.schema.MessageType;

/** Copies a file's stored values under its own schema, so that they mean to each reader whatever they meant before. */
public final class OwnSchemaCopy {
    private static final long ROW_GROUP_BYTES = 16 << 20;

    private OwnSchemaCopy() {}

    public static void write(
            FileMetaData footer,
            Iterable<PageReadStore> groups,
            int groupRows,
            IntPredicate isLeftOut,
            OutputStream out)
            throws IOException {
        MessageType schema = footer.getSchema();
        Map<String, String> notes = new HashMap<>(footer.getKeyValueMetaData());
        notes.remove(ParquetWriter.OBJECT_MODEL_NAME_PROP);
        // Spark misreads their bounds.
        boolean hasUuids = schema.getColumns().stream()
                .anyMatch(column -> LogicalTypeAnnotation.uuidType()
                        .equals(column.getPrimitiveType().getLogicalTypeAnnotation()));
        try (ParquetWriter<Group> copy = ExampleParquetWriter.builder(new Sink(out))
                .withConf(new Configuration(false))
                .withType(schema)
                .withExtraMetaData(notes)
                .withCompressionCodec(CompressionCodecName.ZSTD)
                .withRowGroupSize(ROW_GROUP_BYTES)
                .withRowGroupRowCountLimit(groupRows)
                .withMinRowCountForPageSizeCheck(1)
                .withStatisticsEnabled(!hasUuids)
                .build()) {
            int position = 0;
            for (PageReadStore group : groups) {
                RecordReader<Group> rows = new ColumnIOFactory(footer.getCreatedBy())
                        .getColumnIO(schema)
                        .getRecordReader(group, new GroupRecordConverter(schema));
                for (long left = group.getRowCount(); left > 0; left--, position = Math.incrementExact(position)) {
                    Group row = rows.read();
                    if (!isLeftOut.test(position)) {
                        copy.write(row);
                    }
                }
            }
        }
    }

    private record Sink(OutputStream out) implements OutputFile {
        @Override
        public PositionOutputStream create(long blockBytes) {
            CountingOutputStream counted = new CountingOutputStream(out);
            return new DelegatingPositionOutputStream(counted) {
                @Override
                public long getPos() {
                    return counted.getCount();
                }
            };
        }

        @Override
        public PositionOutputStream createOrOverwrite(long blockBytes) {
            return create(blockBytes);
        }

        @Override
        public boolean supportsBlockSize() {
            return false;
        }

        @Override
        public long defaultBlockSize() {
            return 0;
        }
    }
}
