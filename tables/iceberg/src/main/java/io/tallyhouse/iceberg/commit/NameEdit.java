package io.tallyhouse.iceberg.commit;

import static org.apache.iceberg.TableProperties.DEFAULT_NAME_MAPPING;

import io.tallyhouse.data.columns.NameHistories;
import io.tallyhouse.model.catalog.Definition;
import io.tallyhouse.model.catalog.NameHistory;
import org.apache.iceberg.Schema;

/** Turns a name mapping that a client set into the table's history of names, from which loads derive the property. */
final class NameEdit {
    private NameEdit() {}

    /** For a request that also gives the table its schema. */
    static void withSchema(Definition.Builder next, Schema schema) {
        String mapping = next.getPropertiesOrDefault(DEFAULT_NAME_MAPPING, "[]");
        store(next, schema, NameHistories.withAliases(next.getNames(), schema, mapping));
    }

    static void alone(Definition.Builder next, Schema schema) {
        if (next.containsProperties(DEFAULT_NAME_MAPPING)) {
            String mapping = next.getPropertiesOrThrow(DEFAULT_NAME_MAPPING);
            store(next, schema, NameHistories.withMapping(next.getNames(), schema, mapping));
        }
    }

    private static void store(Definition.Builder next, Schema schema, NameHistory names) {
        next.removeProperties(DEFAULT_NAME_MAPPING).setNames(NameHistories.bounded(names, schema));
    }
}
