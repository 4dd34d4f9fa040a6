package io.tallyhouse.data.formats;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.tallyhouse.data.columns.StoredColumn;
import io.tallyhouse.data.columns.TableColumns;
import io.tallyhouse.data.columns.TypeChanges;
import io.tallyhouse.data.deletes.DeletedPositions;
import io.tallyhouse.data.deletes.KeyColumns;
import io.tallyhouse.data.deletes.RowSource;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.FileKind;
import io.tallyhouse.model.catalog.Partitions;
import io.tallyhouse.model.catalog.TableLayout;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.ObjIntConsumer;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.Schema;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.data.GenericRecord;
import org.apache.iceberg.io.SeekableInputStream;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.types.Types.NestedField;
import org.apache.iceberg.types.Types.StructType;
import org.apache.iceberg.util.ByteBuffers;
import org.apache.iceberg.util.UUIDUtil;
import org.jspecify.annotations.Nullable;

/** Reads as much of such a file as deletes need: the fields that are in no list or map. It is good for one reading. */
public final class AvroOrOrcFile implements RowSource {
    /** A row or a struct. A value is a number, a truth value, a byte buffer of its own, or another struct. */
    interface Fields {
        @Nullable
        Object get(int position);
    }

    /** Both passes return how many rows the file has. */
    interface Format {
        StoredTypes types() throws IOException;

        long forEachRow(Consumer<Fields> each) throws IOException;

        long copyWithout(IntPredicate isLeftOut, OutputStream out) throws IOException;
    }

    private interface Getter {
        @Nullable
        Object from(Fields row);
    }

    private static final int UUID_BYTES = 16;

    private final TableLayout layout;
    private final FileEntry entry;
    private final Format format;

    public AvroOrOrcFile(TableLayout layout, FileEntry entry, SeekableInputStream content) throws IOException {
        checkArgument(entry.getKeyMetadata().isEmpty(), "it is encrypted");
        this.layout = layout;
        this.entry = entry;
        this.format = FileFormat.fromString(entry.getFormat()) == FileFormat.AVRO
                ? new AvroRows(content)
                : new OrcRows(content, entry.getSizeBytes());
    }

    @Override
    public FileEntry entry() {
        return entry;
    }

    @Override
    public Schema keyColumns() {
        StoredTypes types = types();
        return KeyColumns.of(
                entry, new Schema(numbered(types.columns(), identified(types)).fields()), layout.schema());
    }

    @Override
    public void forEachRow(Schema schema, ObjIntConsumer<StructLike> each) {
        StoredTypes types = types();
        List<Getter> getters =
                getters(schema.asStruct(), types.columns(), identified(types).children());
        AtomicInteger position = new AtomicInteger();
        try {
            requireCount(format.forEachRow(
                    row -> each.accept(struct(schema.asStruct(), getters, row), position.getAndIncrement())));
        } catch (IOException problem) {
            throw new UncheckedIOException(problem);
        }
    }

    /** Writes a file that has this one's own format and schema. */
    public void copyWithout(IntPredicate isLeftOut, OutputStream out) throws IOException {
        requireCount(format.copyWithout(isLeftOut, out));
    }

    private void requireCount(long rows) {
        checkArgument(rows <= Integer.MAX_VALUE, "it has too many rows");
        checkArgument(rows == entry.getRecordCount(), "it has %s rows, not %s", rows, entry.getRecordCount());
    }

    private StoredTypes types() {
        try {
            return format.types();
        } catch (IOException problem) {
            throw new UncheckedIOException(problem);
        }
    }

    private StoredColumn identified(StoredTypes types) {
        TableColumns columns = entry.getKind() == FileKind.POSITION_DELETES
                ? TableColumns.of(DeletedPositions.COLUMNS)
                : TableColumns.of(layout);
        return columns.identify(types.root(), entry.getPath());
    }

    /** The fields that a key can have, with the table's ids. */
    private static StructType numbered(StructType stored, StoredColumn identified) {
        List<NestedField> fields = new ArrayList<>();
        for (int position = 0; position < stored.fields().size(); position++) {
            StoredColumn column = identified.children().get(position);
            Type type = stored.fields().get(position).type();
            if (column.id() != null && (type.isStructType() || type.isPrimitiveType())) {
                fields.add(NestedField.optional(
                        column.id(),
                        column.name(),
                        type.isStructType() ? numbered(type.asStructType(), column) : type));
            }
        }
        return StructType.of(fields);
    }

    private List<Getter> getters(StructType wanted, StructType stored, List<StoredColumn> identified) {
        return wanted.fields().stream()
                .map(field -> getter(field, stored, identified))
                .toList();
    }

    private Getter getter(NestedField wanted, StructType stored, List<StoredColumn> identified) {
        int position = identified.stream().map(StoredColumn::id).toList().indexOf(wanted.fieldId());
        if (position < 0) {
            Object value = fromPartition(wanted);
            return _ -> value;
        }
        Type type = stored.fields().get(position).type();
        checkArgument(
                TypeChanges.canRead(type, wanted.type()), "a column of %s does not read as %s", type, wanted.type());
        checkArgument(type.isPrimitiveType() || type.isStructType(), "it is not Parquet");
        if (type.isPrimitiveType()) {
            return row -> converted(row.get(position), wanted.type());
        }
        StructType struct = wanted.type().asStructType();
        List<Getter> getters =
                getters(struct, type.asStructType(), identified.get(position).children());
        return row -> row.get(position) instanceof Fields inner ? struct(struct, getters, inner) : null;
    }

    /** A file need not store the columns that its partition gives. */
    private @Nullable Object fromPartition(NestedField wanted) {
        if (wanted.type() instanceof StructType struct) {
            return struct(struct, getters(struct, StructType.of(), List.of()), _ -> null);
        }
        List<PartitionField> fields = layout.spec(entry.getSpecId()).fields();
        for (PartitionField field : fields) {
            if (field.sourceId() == wanted.fieldId() && field.transform().isIdentity()) {
                Object value = Partitions.value(entry.getPartition(), fields.indexOf(field), wanted.type());
                return value instanceof CharSequence text ? UTF_8.encode(text.toString()) : value;
            }
        }
        return null;
    }

    private static StructLike struct(StructType type, List<Getter> getters, Fields row) {
        StructLike struct = GenericRecord.create(type);
        for (int position = 0; position < getters.size(); position++) {
            struct.set(position, getters.get(position).from(row));
        }
        return struct;
    }

    private static @Nullable Object converted(@Nullable Object value, Type wanted) {
        return value == null
                ? null
                : switch (wanted) {
                    case Types.IntegerType _, Types.DateType _ -> Math.toIntExact(((Number) value).longValue());
                    case Types.LongType _ -> ((Number) value).longValue();
                    case Types.FloatType _ -> ((Number) value).floatValue();
                    case Types.DoubleType _ -> ((Number) value).doubleValue();
                    case Types.DecimalType decimal ->
                        value instanceof ByteBuffer bytes
                                ? new BigDecimal(new BigInteger(ByteBuffers.toByteArray(bytes)), decimal.scale())
                                : ((BigDecimal) value).setScale(decimal.scale());
                    case Types.UUIDType _ -> {
                        checkArgument(((ByteBuffer) value).remaining() == UUID_BYTES, "it stores a UUID as text");
                        yield UUIDUtil.convert((ByteBuffer) value);
                    }
                    default -> value;
                };
    }
}
