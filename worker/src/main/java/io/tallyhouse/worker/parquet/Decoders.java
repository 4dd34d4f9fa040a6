package io.tallyhouse.worker.parquet;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Sets;
import io.tallyhouse.model.catalog.TableLayout;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.Schema;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.data.parquet.InternalReader;
import org.apache.iceberg.mapping.NameMappingParser;
import org.apache.iceberg.parquet.ParquetSchemaUtil;
import org.apache.iceberg.parquet.ParquetValueReader;
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.types.Types.NestedField;
import org.apache.parquet.schema.MessageType;

/** Works out how to read a file's columns as a schema's, once for all the files of a job that have the same columns. */
final class Decoders {
    /** Few, since each keeps the last pages that it read. */
    private static final int MAX_REMEMBERED = 4;

    /** @param columns those of the file that {@code rows} needs */
    record Decoder(MessageType columns, ParquetValueReader<StructLike> rows) {}

    /** Schemas compare by identity. */
    private record Shape(MessageType file, Schema schema, int specId) {}

    private final TableLayout layout;
    private final Map<Shape, Decoder> remembered = new HashMap<>();

    Decoders(TableLayout layout) {
        this.layout = layout;
    }

    Decoder of(MessageType file, Schema schema, int specId) {
        if (remembered.size() >= MAX_REMEMBERED) {
            remembered.clear();
        }
        return remembered.computeIfAbsent(new Shape(file, schema, specId), this::create);
    }

    /** Readers disagree on a file that has neither ids nor a mapping, so it gets no ids here and is refused. */
    MessageType withIds(MessageType file) {
        String mapping = layout.definition().getPropertiesMap().get(TableProperties.DEFAULT_NAME_MAPPING);
        return mapping == null || ParquetSchemaUtil.hasIds(file)
                ? file
                : ParquetSchemaUtil.applyNameMapping(file, NameMappingParser.fromJson(mapping));
    }

    private Decoder create(Shape shape) {
        MessageType file = RawStrings.in(withIds(shape.file()));
        Schema schema = RawStrings.in(shape.schema());
        boolean wholeRows = shape.schema().equals(layout.schema());
        Set<Integer> present =
                SchemaFit.check(file, schema, wholeRows ? layout.definition().getLastColumnId() : Integer.MAX_VALUE);
        // Readers fill these two kinds in where a file lacks them, but would not where a copy of it holds nulls.
        for (int absent : Sets.difference(TypeUtil.getProjectedIds(schema), present)) {
            NestedField field = layout.schema().findField(absent);
            checkArgument(field == null || field.initialDefault() == null, "it lacks %s, which has a default", field);
        }
        for (PartitionField field : layout.spec(shape.specId()).fields()) {
            checkArgument(
                    !field.transform().isIdentity()
                            || schema.findField(field.sourceId()) == null
                            || present.contains(field.sourceId()),
                    "it lacks the partition column %s",
                    field.name());
        }
        return new Decoder(ParquetSchemaUtil.pruneColumns(file, schema), InternalReader.create(schema, file));
    }
}
