package io.tallyhouse.iceberg.commit;

import io.tallyhouse.data.columns.TypeChanges;
import io.tallyhouse.model.Failure;
import java.util.Map;
import java.util.Objects;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.types.Types.NestedField;

/** The rules that keep existing files readable under a new schema. Iceberg checks them only in its clients. */
final class SchemaEvolution {
    private SchemaEvolution() {}

    /** @param highestUsedId no column that is new may have this id or a lower one */
    static void check(Schema from, Schema to, int highestUsedId) {
        Map<Integer, Integer> formerParents = TypeUtil.indexParents(from.asStruct());
        Map<Integer, Integer> parents = TypeUtil.indexParents(to.asStruct());
        for (NestedField field : TypeUtil.indexById(to.asStruct()).values()) {
            int id = field.fieldId();
            NestedField former = from.findField(id);
            Integer parentId = parents.get(id);
            String name = to.findColumnName(id);
            if (former != null) {
                require(
                        Objects.equals(parentId, formerParents.get(id)),
                        name,
                        "cannot move into or out of a nested type");
                checkKept(former, field, name);
                continue;
            }
            require(id > highestUsedId, name, "cannot take the id " + id + " of a dropped column");
            if (parentId == null || from.findField(parentId) != null) {
                require(
                        parentId == null || to.findType(parentId).isStructType(),
                        name,
                        "cannot replace part of a list or map");
                require(
                        field.isOptional(),
                        name,
                        "is new, so it cannot be required: existing rows have no value for it");
            }
        }
    }

    private static void checkKept(NestedField former, NestedField field, String name) {
        require(
                former.isRequired() || field.isOptional(),
                name,
                "cannot become required: existing rows may hold nulls");
        require(
                TypeChanges.canRead(former.type(), field.type()),
                name,
                "cannot change type from %s to %s".formatted(former.type(), field.type()));
        if (field.type().isMapType()) {
            Types.MapType before = former.type().asMapType();
            Types.MapType after = field.type().asMapType();
            require(
                    before.keyId() == after.keyId() && before.keyType().equals(after.keyType()),
                    name,
                    "is a map, whose keys cannot change");
        }
    }

    private static void require(boolean condition, String column, String problem) {
        if (!condition) {
            throw Failure.INVALID.because("illegal schema change: column '%s' %s".formatted(column, problem));
        }
    }
}
