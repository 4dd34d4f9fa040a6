package io.tallyhouse.iceberg.metadata;

import static java.util.Objects.requireNonNull;

import com.google.common.cache.Cache;
import com.google.common.collect.Maps;
import com.google.common.primitives.Ints;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.Definition;
import io.tallyhouse.model.catalog.DefinitionChange;
import io.tallyhouse.model.catalog.DefinitionPart;
import io.tallyhouse.model.catalog.TableLayout;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.iceberg.CoreInternals;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.PartitionSpecParser;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.util.JsonUtil;

/**
 * Layouts for reading and writing manifests. Unlike the catalog's, they have the specs that are no longer listed, and
 * keep the type of a partition field whose column has been dropped: old snapshots need both.
 */
public final class Layouts {
    private record Key(TableId table, long definitionVersion) {}

    private static final int COLUMN_BYTES = 400;
    private static final int SPEC_BYTES = 2000;

    private final DefinitionJson parts;
    private final Cache<Key, TableLayout> cache;

    public Layouts(DefinitionJson parts, long cacheBytes) {
        this.parts = parts;
        this.cache = RecentlyUsed.cache(cacheBytes, (Key _, TableLayout layout) -> weight(layout));
    }

    public TableLayout of(TableId table, Definition definition) {
        Key key = new Key(table, definition.getVersion());
        TableLayout layout = cache.getIfPresent(key);
        if (layout == null) {
            layout = after(
                    table, DefinitionChange.newBuilder().setNext(definition).build());
            cache.put(key, layout);
        }
        return layout;
    }

    /** That which a snapshot names, or else the present one. */
    public Schema schema(TableId table, TableLayout layout, int schemaId) {
        if (schemaId == layout.definition().getCurrentSchemaId()) {
            return layout.schema();
        }
        String json = parts.get(TableEra.of(table, layout.definition()), DefinitionPart.Kind.SCHEMA, List.of(schemaId))
                .get(schemaId);
        return json == null ? layout.schema() : SchemaParser.fromJson(json);
    }

    /** The layout that the table had under one of its schemas, with at least these specs, which that schema must fit. */
    public TableLayout asOf(TableId table, Definition definition, int schemaId, Set<Integer> specIds) {
        TableLayout present = of(table, definition);
        if (schemaId == definition.getCurrentSchemaId()) {
            return present;
        }
        Schema then = schema(table, present, schemaId);
        Map<Integer, PartitionSpec> specs = Maps.toMap(
                specIds, id -> CoreInternals.bindUnchecked(present.spec(id).toUnbound(), then));
        return new TableLayout(definition, then, specs, TableLayout.measuredColumns(then));
    }

    /** The layout that a change would give. */
    public TableLayout after(TableId table, DefinitionChange change) {
        Definition definition = change.getNext();
        Map<Integer, Integer> formerSchemaIds = definition.getView().getSpecSchemaIdsMap();
        Set<Integer> schemaIds = new HashSet<>(formerSchemaIds.values());
        schemaIds.add(definition.getCurrentSchemaId());
        Map<Integer, Schema> schemas = new HashMap<>();
        parts(table, change, DefinitionPart.Kind.SCHEMA, schemaIds)
                .forEach((id, json) -> schemas.put(id, SchemaParser.fromJson(json)));

        List<Integer> specIds = IntStream.rangeClosed(0, Collections.max(definition.getSpecIdsList()))
                .boxed()
                .toList();
        Map<Integer, PartitionSpec> specs = new HashMap<>();
        parts(table, change, DefinitionPart.Kind.SPEC, specIds).forEach((id, json) -> {
            Schema schema =
                    requireNonNull(schemas.get(formerSchemaIds.getOrDefault(id, definition.getCurrentSchemaId())));
            specs.put(
                    id,
                    CoreInternals.bindUnchecked(
                            JsonUtil.parse(json, node -> PartitionSpecParser.fromJson(node)), schema));
        });
        Schema current = requireNonNull(schemas.get(definition.getCurrentSchemaId()));
        return new TableLayout(definition, current, Map.copyOf(specs), TableLayout.measuredColumns(current));
    }

    private Map<Integer, String> parts(
            TableId table, DefinitionChange change, DefinitionPart.Kind kind, Collection<Integer> ids) {
        Map<Integer, String> found = parts.get(TableEra.of(table, change.getNext()), kind, ids);
        change.getAddedPartsList().stream()
                .filter(part -> part.getKind() == kind && ids.contains(part.getId()))
                .forEach(part -> found.put(part.getId(), part.getJson()));
        return found;
    }

    private static int weight(TableLayout layout) {
        long columns = layout.specs().values().stream()
                .map(PartitionSpec::schema)
                .distinct()
                .mapToLong(schema -> schema.idToName().size())
                .sum();
        return Ints.saturatedCast(columns * COLUMN_BYTES
                + (long) layout.specs().size() * SPEC_BYTES
                + 2L * layout.definition().getSerializedSize());
    }
}
