package io.tallyhouse.worker.ingest;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.Lists;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.Definition;
import io.tallyhouse.model.catalog.DefinitionPart;
import io.tallyhouse.model.catalog.Tables;
import io.tallyhouse.worker.ingest.rows.Columns;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.apache.iceberg.SchemaParser;

/**
 * The names that a table's columns have ever had, which tell a new field from a dropped or renamed one. They are asked
 * for only when a field has no column, and each schema is read once.
 */
final class FormerColumns {
    private static final long CACHE_BYTES = 32 << 20;
    private static final int SCHEMAS_PER_READ = 16;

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
        Map<String, Integer> ids = new HashMap<>(known.ids());
        List<Integer> unread = IntStream.rangeClosed(known.throughSchemaId() + 1, newest)
                .boxed()
                .toList();
        for (List<Integer> page : Lists.partition(unread, SCHEMAS_PER_READ)) {
            for (DefinitionPart part : tables.parts(table, DefinitionPart.Kind.SCHEMA, page)) {
                SchemaParser.fromJson(part.getJson())
                        .columns()
                        .forEach(column -> ids.put(Columns.fold(column.name()), column.fieldId()));
            }
        }
        cache.put(table, new Known(newest, ids));
        return ids;
    }
}
