package io.tallyhouse.data.parquet;

import static com.google.common.base.Preconditions.checkArgument;

import io.tallyhouse.data.deletes.RowSource;
import io.tallyhouse.model.catalog.FileEntries;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.Partitions;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ObjIntConsumer;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.data.GenericDataUtil;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.formats.FormatModelRegistry;
import org.apache.iceberg.formats.ReadBuilder;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.TypeUtil;
import org.jspecify.annotations.Nullable;

/** An Avro or ORC file that an engine wrote, through Iceberg's reader for it. */
public record OtherFormat(FileEntry entry, PartitionSpec spec, InputFile content, Schema table) implements RowSource {
    @Override
    public Schema keyColumns() {
        checkArgument(
                table.idToName().keySet().containsAll(entry().getEqualityIdsList()),
                "it matches on a dropped column, and is not Parquet");
        return TypeUtil.select(table, Set.copyOf(entry().getEqualityIdsList()));
    }

    @Override
    public void forEachRow(Schema schema, ObjIntConsumer<StructLike> each) {
        try (CloseableIterable<StructLike> rows = rows(schema)) {
            int position = 0;
            for (StructLike row : rows) {
                each.accept(row, position++);
            }
        } catch (IOException problem) {
            throw new UncheckedIOException(problem);
        }
    }

    public CloseableIterable<StructLike> rows(Schema schema) {
        return CloseableIterable.transform(
                reader().project(schema).idToConstant(identityValues(schema)).build(),
                record -> Records.toRow(schema.asStruct(), record));
    }

    private ReadBuilder<Record, Object> reader() {
        try {
            return FormatModelRegistry.readBuilder(FileEntries.format(entry), Record.class, content);
        } catch (IllegalArgumentException noReader) {
            throw new IllegalArgumentException(
                    "it is ORC, and iceberg-orc is not on the class path; read the table with Spark or Trino, or have one of them rewrite it as Parquet",
                    noReader);
        }
    }

    /** A file need not store the columns that its partition gives. */
    private Map<Integer, @Nullable Object> identityValues(Schema schema) {
        Map<Integer, @Nullable Object> values = new HashMap<>();
        List<PartitionField> fields = spec.fields();
        for (int position = 0; position < fields.size(); position++) {
            Type type = schema.findType(fields.get(position).sourceId());
            if (type != null && fields.get(position).transform().isIdentity()) {
                values.put(
                        fields.get(position).sourceId(),
                        GenericDataUtil.internalToGeneric(
                                type, Partitions.value(entry().getPartition(), position, type)));
            }
        }
        return values;
    }
}
