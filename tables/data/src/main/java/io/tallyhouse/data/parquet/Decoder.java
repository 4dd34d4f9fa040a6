package io.tallyhouse.data.parquet;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ObjectArrays;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.Partitions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.parquet.ParquetSchemaUtil;
import org.apache.iceberg.parquet.ParquetValueReader;
import org.apache.iceberg.parquet.ParquetValueReaders;
import org.apache.iceberg.types.Types;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.schema.GroupType;
import org.apache.parquet.schema.LogicalTypeAnnotation;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.Type;
import org.jspecify.annotations.Nullable;

/**
 * Reads the files that have certain columns as a schema's rows. It puts Iceberg's
 * readers of values together itself, since Iceberg's way takes a struct for null if none of its fields is stored.
 */
final class Decoder {
    private final MessageType file;
    private final PartitionSpec spec;
    private final List<ColumnDescriptor> columns = new ArrayList<>();
    private final List<Type> skipped = new ArrayList<>();
    private final List<Type> converted = new ArrayList<>();
    private final List<Consumer<FileEntry>> fromPartition = new ArrayList<>();
    private final ParquetValueReader<StructLike> rows;

    /** @param file has the table's field ids */
    Decoder(MessageType file, Schema schema, PartitionSpec spec) {
        this.file = file;
        this.spec = spec;
        this.rows = struct(file, schema.asStruct(), new String[0]);
    }

    MessageType file() {
        return file;
    }

    /** Those of the file that the rows need. */
    List<ColumnDescriptor> columns() {
        return columns;
    }

    /** The file's columns that are none of the schema's. */
    List<Type> skipped() {
        return skipped;
    }

    /** The file's columns whose type Iceberg does not have. */
    List<Type> converted() {
        return converted;
    }

    ParquetValueReader<StructLike> begin(FileEntry entry) {
        fromPartition.forEach(fill -> fill.accept(entry));
        return rows;
    }

    private ValueReaders.Structs struct(GroupType group, Types.StructType struct, String[] path) {
        Map<Integer, Type> stored = new HashMap<>();
        for (Type column : group.getFields()) {
            if (column.getId() == null || struct.field(column.getId().intValue()) == null) {
                skipped.add(column);
            } else {
                stored.put(column.getId().intValue(), column);
            }
        }
        int columnsBefore = columns.size();
        @Nullable Object[] constants = new Object[struct.fields().size()];
        List<ParquetValueReader<?>> readers = new ArrayList<>();
        for (Types.NestedField field : struct.fields()) {
            Type column = stored.get(field.fieldId());
            if (column == null) {
                fillIn(field, constants, readers.size());
                readers.add(ParquetValueReaders.nulls());
            } else {
                checkArgument(!column.isRepetition(Type.Repetition.REPEATED), "column %s repeats", column.getName());
                readers.add(value(column, field, path));
            }
        }
        if (path.length > 0 && columns.size() == columnsBefore) {
            readers.add(presence(group.getType(0), path));
        }
        return new ValueReaders.Structs(readers, constants);
    }

    /** A file need not store the columns that its partition gives. */
    private void fillIn(Types.NestedField field, @Nullable Object[] constants, int position) {
        checkArgument(field.initialDefault() == null, "it lacks %s, which has a default", field);
        var type = field.type() instanceof Types.StringType ? Types.BinaryType.get() : field.type();
        for (PartitionField source : spec.getFieldsBySourceId(field.fieldId())) {
            if (source.transform().isIdentity()) {
                int index = spec.fields().indexOf(source);
                fromPartition.add(entry -> constants[position] = Partitions.value(entry.getPartition(), index, type));
            }
        }
    }

    private ParquetValueReader<?> value(Type column, Types.NestedField field, String[] parent) {
        String[] path = ObjectArrays.concat(parent, column.getName());
        LogicalTypeAnnotation logical = column.getLogicalTypeAnnotation();
        // What pyarrow writes for a column of nothing but nulls.
        if (column.isPrimitive() && LogicalTypeAnnotation.unknownType().equals(logical)) {
            return presence(column, parent);
        }
        ParquetValueReader<?> reader = column.isPrimitive()
                ? primitive(need(path), field)
                : switch (field.type()) {
                    case Types.StructType struct when logical == null -> struct(column.asGroupType(), struct, path);
                    case Types.ListType list
                    when LogicalTypeAnnotation.listType().equals(logical) -> list(column.asGroupType(), list, path);
                    case Types.MapType map when isMap(logical) -> map(column.asGroupType(), map, path);
                    default -> null;
                };
        checkArgument(reader != null, "column %s does not read as %s", column.getName(), field.type());
        return ParquetValueReaders.option(column, file.getMaxDefinitionLevel(path) - 1, reader);
    }

    private @Nullable ParquetValueReader<?> primitive(ColumnDescriptor column, Types.NestedField field) {
        if (!ColumnTypes.readsExactly(column.getPrimitiveType(), field.type())) {
            converted.add(column.getPrimitiveType());
        }
        return ColumnTypes.reader(column, field.type());
    }

    private ParquetValueReader<?> list(GroupType group, Types.ListType list, String[] path) {
        String[] repeated = ObjectArrays.concat(path, group.getFieldName(0));
        Type element = ParquetSchemaUtil.determineListElementType(group);
        // In Parquet's older form of a list, the repeated field is the element itself.
        String[] parent = element.isRepetition(Type.Repetition.REPEATED) ? path : repeated;
        return new ParquetValueReaders.ListReader<>(
                file.getMaxDefinitionLevel(repeated) - 1,
                file.getMaxRepetitionLevel(repeated) - 1,
                value(element, list.fields().getFirst(), parent));
    }

    private ParquetValueReader<?> map(GroupType group, Types.MapType map, String[] path) {
        GroupType entry = group.getType(0).asGroupType();
        String[] repeated = ObjectArrays.concat(path, entry.getName());
        return new ValueReaders.Maps(
                file.getMaxDefinitionLevel(repeated) - 1,
                file.getMaxRepetitionLevel(repeated) - 1,
                value(entry.getType(0), map.fields().getFirst(), repeated),
                value(entry.getType(1), map.fields().getLast(), repeated));
    }

    /** Reads no values of the column, but only where the groups around it are null. */
    private ParquetValueReader<?> presence(Type column, String[] parent) {
        String[] path = ObjectArrays.concat(parent, column.getName());
        for (Type inner = column; !inner.isPrimitive(); ) {
            inner = inner.asGroupType().getType(0);
            path = ObjectArrays.concat(path, inner.getName());
        }
        return new ValueReaders.Presence(need(path), file.getMaxRepetitionLevel(parent));
    }

    private ColumnDescriptor need(String[] path) {
        columns.add(file.getColumnDescription(path));
        return columns.getLast();
    }

    private static boolean isMap(@Nullable LogicalTypeAnnotation logical) {
        return logical instanceof LogicalTypeAnnotation.MapLogicalTypeAnnotation
                || logical instanceof LogicalTypeAnnotation.MapKeyValueTypeAnnotation;
    }
}
