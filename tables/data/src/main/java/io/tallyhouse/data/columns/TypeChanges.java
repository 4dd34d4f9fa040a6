package io.tallyhouse.data.columns;

import com.google.common.collect.Sets;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.catalog.DefinitionView;
import java.util.Collection;
import java.util.Map;
import java.util.Set;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.types.Types.NestedField;

/** Which changes of a column's type leave what is stored readable. */
public final class TypeChanges {
    private TypeChanges() {}

    /** Whether values written as one type can be read as the other. */
    public static boolean canRead(Type from, Type to) {
        return (from.isPrimitiveType() && to.isPrimitiveType())
                ? TypeUtil.isPromotionAllowed(from, to.asPrimitiveType())
                : from.typeId() == to.typeId();
    }

    /** Whether every file that is written with one schema reads with the other. */
    public static boolean canReadFiles(Schema from, Schema to) {
        Map<Integer, Integer> parents = TypeUtil.indexParents(to.asStruct());
        return TypeUtil.indexById(to.asStruct()).values().stream().allMatch(field -> {
            NestedField former = from.findField(field.fieldId());
            Integer parent = parents.get(field.fieldId());
            return former == null
                    ? field.isOptional() || (parent != null && from.findField(parent) == null)
                    : canRead(former.type(), field.type()) && (former.isRequired() || field.isOptional());
        });
    }

    /**
     * Whether an engine reads the earlier files rightly, or fails. It would show a renamed column as null, and cannot
     * read a partition without its column.
     */
    public static boolean keepsMeaning(Schema from, Schema to, Collection<PartitionSpec> specs) {
        Set<Integer> before = from.idToName().keySet();
        Set<Integer> after = to.idToName().keySet();
        Set<Integer> dropped = Sets.difference(before, after);
        boolean mayRename = !dropped.isEmpty() && !before.containsAll(after);
        return !mayRename
                && specs.stream()
                        .flatMap(spec -> spec.fields().stream())
                        .noneMatch(field -> dropped.contains(field.sourceId()))
                && Sets.intersection(before, after).stream()
                        .allMatch(id -> keepsMeaning(from.findType(id), to.findType(id)));
    }

    private static boolean keepsMeaning(Type from, Type to) {
        return canRead(from, to)
                || (to.typeId() == Type.TypeID.STRING && from.isPrimitiveType() && !isStoredAsBytes(from));
    }

    private static boolean isStoredAsBytes(Type type) {
        return switch (type.typeId()) {
            case BINARY, FIXED, UUID, DECIMAL -> true;
            default -> false;
        };
    }

    /** Whether a field id of both schemas has bounds of another type in the second. */
    public static boolean changesAType(Schema from, Schema to) {
        return from.idToName().keySet().stream().anyMatch(id -> {
            Type type = to.findType(id);
            return type != null && type.isPrimitiveType() && !type.equals(from.findType(id));
        });
    }

    /**
     * Every spec that a table has had is read with its present schema. This refuses a schema that one does not fit, and
     * notes where to find the types of one that loses a source column.
     *
     * @param spec bound to the last schema that had all its sources
     */
    public static void followSources(PartitionSpec spec, Schema next, DefinitionView.Builder view) {
        boolean complete = true;
        for (PartitionField field : spec.fields()) {
            Type former = spec.schema().findType(field.sourceId());
            Type type = next.findType(field.sourceId());
            complete &= type != null;
            if (former != null && type != null && !canRead(former, type)) {
                throw Failure.INVALID.because(
                        "illegal schema change: column '%s' cannot change type, as partition spec %d uses it"
                                .formatted(next.findColumnName(field.sourceId()), spec.specId()));
            }
        }
        try {
            var _ = spec.toUnbound().bind(next, true);
        } catch (IllegalArgumentException clash) {
            throw Failure.INVALID.because(
                    "illegal schema change: a column has the name of a field of partition spec %d: %s"
                            .formatted(spec.specId(), clash.getMessage()),
                    clash);
        }
        if (complete) {
            view.removeSpecSchemaIds(spec.specId());
        } else {
            view.putSpecSchemaIds(spec.specId(), spec.schema().schemaId());
        }
    }
}
