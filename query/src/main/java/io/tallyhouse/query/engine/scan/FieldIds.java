package io.tallyhouse.query.engine.scan;

import io.tallyhouse.model.Failure;
import java.util.ArrayList;
import java.util.List;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.mapping.MappedField;
import org.apache.iceberg.mapping.MappedFields;
import org.apache.iceberg.mapping.MappingUtil;
import org.apache.iceberg.mapping.NameMappingParser;
import org.jspecify.annotations.Nullable;

/** Gives field ids to the columns of a file that was written without them, where that takes no guess. */
final class FieldIds {
    private FieldIds() {}

    static StoredColumn complete(StoredColumn root, TableFile file, PinnedTable table) {
        if (hasIds(root)) {
            return root;
        }
        String mapping = table.properties().get(TableProperties.DEFAULT_NAME_MAPPING);
        if (mapping != null) {
            return apply(root, NameMappingParser.fromJson(mapping).asMappedFields());
        }
        // In a table's first schema, no name has ever been another column's.
        if (table.schema().schemaId() == 0) {
            return byName(root, table.schema());
        }
        throw Failure.UNSUPPORTED.because("%s has columns with no field ids; set the table property %s"
                .formatted(file.location(), TableProperties.DEFAULT_NAME_MAPPING));
    }

    static StoredColumn byName(StoredColumn root, Schema schema) {
        return apply(root, MappingUtil.create(schema).asMappedFields());
    }

    private static boolean hasIds(StoredColumn column) {
        return column.children().stream().allMatch(child -> child.id() != null && hasIds(child));
    }

    private static StoredColumn apply(StoredColumn parent, @Nullable MappedFields mapping) {
        List<StoredColumn> children = new ArrayList<>();
        for (StoredColumn child : parent.children()) {
            String name = switch (parent.type()) {
                case StoredColumn.LIST -> "element";
                case StoredColumn.MAP -> children.isEmpty() ? "key" : "value";
                default -> child.name();
            };
            Integer id = child.id() != null || mapping == null ? child.id() : mapping.id(name);
            MappedField mapped = id == null || mapping == null ? null : mapping.field(id);
            children.add(apply(
                    new StoredColumn(child.name(), id, child.type(), child.children()),
                    mapped == null ? null : mapped.nestedMapping()));
        }
        return new StoredColumn(parent.name(), parent.id(), parent.type(), children);
    }
}
