package io.tallyhouse.worker.ingest;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.Definition;
import io.tallyhouse.model.catalog.Tables;
import io.tallyhouse.worker.ingest.rows.Columns;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/**
 * The names that a table's columns have ever had, which tell a new field from a dropped or renamed one. They are asked
 * for only when a field has no column, and read once for each schema.
 */
final class FormerColumns {
    private static final long CACHE_BYTES = 32 << 20;

    private record Known(int throughSchemaId, Map<String, Integer> ids) {
        int bytes() {
            return 200
                    + ids.keySet().stream()
                            .mapToInt(name -> 100 + name.length())
                            .sum();
        }
    }

    private final Tables tables;
    private final Cache<TableId, Known> cache = Caffeine.newBuilder()
            .maximumWeight(CACHE_BYTES)
            .weigher((TableId _, Known known) -> known.bytes())
            .build();

    FormerColumns(Tables tables) {
        this.tables = tables;
    }

    /** Field ids by folded name. It may include columns that are newer than the definition. */
    Map<String, Integer> of(TableId table, Definition definition) {
        int newest = Collections.max(definition.getSchemaIdsList());
        Known known = Objects.requireNonNullElse(cache.getIfPresent(table), new Known(-1, Map.of()));
        if (known.throughSchemaId() >= newest) {
            return known.ids();
        }
        Map<String, Integer> ids = new HashMap<>();
        tables.columnNames(table).forEach((name, id) -> ids.put(Columns.fold(name), id));
        cache.put(table, new Known(newest, ids));
        return ids;
    }
}
