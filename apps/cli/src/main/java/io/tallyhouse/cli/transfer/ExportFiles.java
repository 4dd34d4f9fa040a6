package io.tallyhouse.cli.transfer;

import io.tallyhouse.backup.repository.FileStorage;
import io.tallyhouse.data.columns.EscapedNames;
import io.tallyhouse.data.parquet.RowWriter;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.iceberg.MetricsConfig;
import org.apache.iceberg.Schema;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.inmemory.InMemoryOutputFile;
import org.apache.iceberg.parquet.ParquetSchemaUtil;
import org.apache.parquet.schema.GroupType;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.PrimitiveType;
import org.apache.parquet.schema.Type;
import org.apache.parquet.schema.Types;

/** Writes an export's files, from any number of threads. They have the columns' own names, and no field ids. */
final class ExportFiles {
    private static final long FILE_BYTES = 64 << 20;

    private final FileStorage target;
    private final Schema schema;
    private final MessageType columns;
    private final PrintWriter progress;
    private final AtomicInteger files = new AtomicInteger();
    private final AtomicLong rows = new AtomicLong();

    ExportFiles(FileStorage target, Schema schema, PrintWriter progress) {
        this.target = target;
        this.schema = schema;
        this.progress = progress;
        this.columns = new MessageType(
                "table", plainFields(ParquetSchemaUtil.convert(EscapedNames.distinct(schema), "table")));
    }

    void write(Iterator<StructLike> left) {
        while (left.hasNext()) {
            InMemoryOutputFile file = new InMemoryOutputFile();
            RowWriter writer = new RowWriter(file, schema, MetricsConfig.getDefault(), Long.MAX_VALUE);
            long count = 0;
            for (; left.hasNext() && writer.sizeBytes() < FILE_BYTES; count++) {
                writer.add(left.next());
            }
            writer.finish();
            try {
                put(FooterEdits.relabeled(file.toByteArray(), columns));
            } catch (IOException problem) {
                throw new UncheckedIOException(problem);
            }
            progress.printf("exported %d rows%n", rows.addAndGet(count));
        }
    }

    /** Marks the export as whole, and returns its totals. Without rows, one file still shows the columns. */
    Map<String, Number> finish() throws IOException {
        if (files.get() == 0) {
            put(FooterEdits.empty(columns));
        }
        target.put("_SUCCESS", new byte[0]);
        return new TreeMap<>(Map.of("rows", rows.get(), "files", files.get()));
    }

    private void put(byte[] file) {
        target.put(String.format(Locale.ROOT, "part-%05d.parquet", files.getAndIncrement()), file);
    }

    /** Iceberg's writer escapes names, since its own readers go by the ids. */
    private List<Type> plainFields(GroupType group) {
        return group.getFields().stream().map(this::plain).toList();
    }

    private Type plain(Type field) {
        String name = field.getId() == null
                ? field.getName()
                : schema.findField(field.getId().intValue()).name();
        if (field instanceof PrimitiveType leaf) {
            return Types.primitive(leaf.getPrimitiveTypeName(), leaf.getRepetition())
                    .length(leaf.getTypeLength())
                    .as(leaf.getLogicalTypeAnnotation())
                    .named(name);
        }
        return Types.buildGroup(field.getRepetition())
                .as(field.getLogicalTypeAnnotation())
                .addFields(plainFields(field.asGroupType()).toArray(Type[]::new))
                .named(name);
    }
}
