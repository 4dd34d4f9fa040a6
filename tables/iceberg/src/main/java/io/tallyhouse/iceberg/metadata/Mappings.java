package io.tallyhouse.iceberg.metadata;

import static java.util.Objects.requireNonNull;

import com.google.common.cache.Cache;
import io.tallyhouse.data.columns.NameMappings;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.Definition;
import io.tallyhouse.model.catalog.NameHistory;
import io.tallyhouse.model.catalog.Tables;
import java.util.Map;
import java.util.Optional;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SchemaParser;

/** The name mapping that each version of a definition shows, so that a load seldom parses a schema. */
public final class Mappings {
    record Mapping(NameHistory names, Optional<String> json) {
        int bytes() {
            return ENTRY_BYTES
                    + 4 * names.getSerializedSize()
                    + json.map(String::length).orElse(0);
        }
    }

    private record Key(TableId table, long definitionVersion) {}

    private static final int ENTRY_BYTES = 200;

    private final Tables tables;
    private final Cache<Key, Mapping> cache;

    public Mappings(Tables tables, long cacheBytes) {
        this.tables = tables;
        this.cache = RecentlyUsed.cache(cacheBytes, (Key _, Mapping mapping) -> mapping.bytes());
    }

    /** @param schemas as JSON by id */
    Mapping of(TableId table, Definition definition, Map<Integer, String> schemas) {
        Key key = new Key(table, definition.getVersion());
        Mapping mapping = cache.getIfPresent(key);
        if (mapping == null) {
            Schema schema = SchemaParser.fromJson(requireNonNull(schemas.get(definition.getCurrentSchemaId())));
            NameHistory names = tables.names(table, definition);
            mapping = new Mapping(names, NameMappings.of(schema, names));
            cache.put(key, mapping);
        }
        return mapping;
    }
}
