package io.tallyhouse.data.formats;

import static com.google.common.base.Preconditions.checkArgument;

import io.tallyhouse.data.columns.Footers;
import io.tallyhouse.data.columns.StoredColumn;
import io.tallyhouse.data.columns.TypeChanges;
import io.tallyhouse.model.store.ObjectStore;
import io.tallyhouse.model.store.StoredObject;
import java.io.IOException;
import java.util.List;
import java.util.function.Predicate;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types.NestedField;
import org.apache.iceberg.types.Types.StructType;
import org.jspecify.annotations.Nullable;

/**
 * The columns of an Avro or ORC file.
 *
 * @param hasIds if not, they are known by their names
 */
public record StoredTypes(StructType columns, boolean hasIds) {
    interface Ranges {
        byte[] read(long offset, int length);
    }

    static final int MAX_SCHEMA_BYTES = 4 << 20;
    static final int MAX_TYPES = 50_000;
    static final int MAX_DEPTH = 200;

    /** A file that is not of the format gives an {@link IOException}, or a runtime exception of a library. */
    public static StoredTypes read(ObjectStore store, StoredObject object, FileFormat format) throws IOException {
        Ranges file = (offset, length) -> Footers.read(store, object, offset, length);
        checkArgument(object.size() > 0, "it is empty");
        return format == FileFormat.AVRO ? AvroHeader.types(object.size(), file) : OrcFooter.types(object.size(), file);
    }

    public StoredColumn root() {
        return column("", null, columns);
    }

    private StoredColumn column(String name, @Nullable Integer id, Type type) {
        List<NestedField> fields = type.isNestedType() ? type.asNestedType().fields() : List.of();
        List<StoredColumn> children = fields.stream()
                .map(field -> column(field.name(), hasIds ? field.fieldId() : null, field.type()))
                .toList();
        return new StoredColumn(name, id, type.typeId().name(), children, 0);
    }

    /**
     * @param mayLack which required columns the file need not have
     * @param mayBeOptional which of them it may store as optional. Its rows are not read, so any other could hold a null
     */
    public void requireReadAs(StructType table, Predicate<NestedField> mayLack, Predicate<NestedField> mayBeOptional) {
        requireFields(columns, table, mayLack, mayBeOptional);
    }

    private void requireFields(
            Type.NestedType stored,
            Type.NestedType wanted,
            Predicate<NestedField> mayLack,
            Predicate<NestedField> mayBeOptional) {
        for (NestedField field : wanted.fields()) {
            NestedField column = wanted.isStructType()
                    ? find(stored.asStructType(), field)
                    : stored.fields().get(wanted.fields().indexOf(field));
            if (column == null) {
                checkArgument(
                        field.isOptional() || mayLack.test(field), "it lacks the required column %s", field.name());
                continue;
            }
            checkArgument(
                    TypeChanges.canRead(column.type(), field.type()),
                    "column %s does not read as %s",
                    field.name(),
                    field.type());
            checkArgument(
                    field.isOptional() || column.isRequired() || mayBeOptional.test(field),
                    "it stores the required column %s as optional, and no count shows that it has no nulls",
                    field.name());
            if (field.type().isNestedType()) {
                requireFields(column.type().asNestedType(), field.type().asNestedType(), mayLack, mayBeOptional);
            }
        }
    }

    private @Nullable NestedField find(StructType stored, NestedField field) {
        return hasIds ? stored.field(field.fieldId()) : stored.field(field.name());
    }
}
