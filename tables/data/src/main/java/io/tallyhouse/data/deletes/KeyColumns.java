package io.tallyhouse.data.deletes;

import static com.google.common.base.Preconditions.checkArgument;

import io.tallyhouse.model.catalog.FileEntry;
import java.util.Objects;
import java.util.Set;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.types.Types;

/** The columns in which an equality delete file and the data files that it applies to are read for comparing. */
public final class KeyColumns {
    private static final int MAX_DECIMAL_DIGITS = 38;

    private KeyColumns() {}

    /** @param stored the delete file's own columns, since a delete outlives the drop of a column that it matches on */
    public static Schema of(FileEntry delete, Schema stored, Schema table) {
        Set<Integer> ids = Set.copyOf(delete.getEqualityIdsList());
        Schema keys = TypeUtil.select(stored, ids);
        checkArgument(ids.stream().allMatch(id -> keys.findField(id) != null), "it lacks a column that it matches on");
        return new Schema(retype(keys.asStruct(), table).fields());
    }

    /** A column may have been widened between the delete and the drop, so this is the widest that it could be. */
    public static Type ofDropped(Type stored) {
        return switch (stored) {
            case Types.IntegerType _ -> Types.LongType.get();
            case Types.FloatType _ -> Types.DoubleType.get();
            case Types.DecimalType decimal -> Types.DecimalType.of(MAX_DECIMAL_DIGITS, decimal.scale());
            default -> stored;
        };
    }

    /** Names go by id, so that the deletes from before and after a rename are matched in one pass. */
    private static Types.StructType retype(Types.StructType struct, Schema table) {
        return Types.StructType.of(struct.fields().stream()
                .map(field ->
                        Types.NestedField.optional(field.fieldId(), "key" + field.fieldId(), typeOf(field, table)))
                .toList());
    }

    private static Type typeOf(Types.NestedField stored, Schema table) {
        if (stored.type() instanceof Types.StructType struct) {
            return retype(struct, table);
        }
        return Objects.requireNonNullElse(table.findType(stored.fieldId()), ofDropped(stored.type()));
    }
}
