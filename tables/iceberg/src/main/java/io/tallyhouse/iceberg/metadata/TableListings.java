package io.tallyhouse.iceberg.metadata;

import com.google.common.collect.Lists;
import io.tallyhouse.iceberg.compat.SparkGuards;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.Definition;
import io.tallyhouse.model.catalog.DefinitionPart;
import io.tallyhouse.model.catalog.KnownTable;
import io.tallyhouse.model.catalog.Pins;
import io.tallyhouse.model.catalog.Snapshot;
import io.tallyhouse.model.catalog.TableDescription;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.iceberg.TableProperties;

/** Gathers what a load shows. */
public final class TableListings {
    /** Snapshots that would need more look expired. */
    private static final long MAX_OLD_SCHEMA_BYTES = 8 << 20;

    private final DefinitionJson parts;
    private final Histories histories;
    private final Mappings mappings;

    public TableListings(DefinitionJson parts, Histories histories, Mappings mappings) {
        this.mappings = mappings;
        this.parts = parts;
        this.histories = histories;
    }

    /** What this node still has of a table that it last listed with this definition and schema. */
    public KnownTable.Builder known(TableEra era, long definitionVersion, int schemaId) {
        return KnownTable.newBuilder()
                .setDefinitionVersion(parts.hasSchema(era, schemaId) ? definitionVersion : 0)
                .setSnapshotId(histories.newestId(era));
    }

    public TableListing of(TableId table, TableDescription now) {
        return of(
                table,
                now,
                now.hasHeadSnapshot()
                        ? SnapshotLine.unpacked(List.of(ListedSnapshot.of(now.getHeadSnapshot())))
                        : SnapshotLine.EMPTY);
    }

    /** Keeps what came with the hold of one snapshot. */
    public void expect(TableId table, Pins.Loaded loaded) {
        TableEra era = TableEra.of(table, loaded.table().getDefinition());
        loaded.parts().forEach(part -> parts.remember(era, part));
        SnapshotPages.list(loaded.snapshots()).forEach(snapshot -> histories.expect(era, snapshot));
    }

    public TableListing of(TableId table, Pins.Loaded loaded) {
        TableEra era = TableEra.of(table, loaded.table().getDefinition());
        loaded.parts().forEach(part -> parts.remember(era, part));
        return of(table, loaded.table(), SnapshotLine.of(loaded.packed(), SnapshotPages.list(loaded.snapshots())));
    }

    /** Without restore points, which a version does not decide. */
    public TableListing of(TableId table, TableVersion version, Definition definition, List<Snapshot> writerMarkers) {
        return of(table, version, definition, writerMarkers, List.of(), SnapshotLine.EMPTY);
    }

    private TableListing of(TableId table, TableDescription now, SnapshotLine atHand) {
        return of(
                table,
                TableVersion.of(now.getHead()),
                now.getDefinition(),
                now.getWriterMarkersList(),
                now.getRestorePointsList(),
                atHand);
    }

    private TableListing of(
            TableId table,
            TableVersion version,
            Definition definition,
            List<Snapshot> writerMarkers,
            List<Long> restorePoints,
            SnapshotLine atHand) {
        TableEra era = TableEra.of(table, definition);
        Histories.History history = histories.of(table, version, definition, restorePoints, atHand);
        Map<Integer, String> schemas = parts.get(era, DefinitionPart.Kind.SCHEMA, definition.getSchemaIdsList());
        int hidden = addSchemas(era, history.line().schemaIds(), schemas, MAX_OLD_SCHEMA_BYTES);
        if (hidden > 0) {
            TableVersion shorter = new TableVersion(
                    version.snapshotId(),
                    version.definitionVersion(),
                    history.line().get(hidden).id());
            history = histories.of(table, shorter, definition, restorePoints, atHand);
        }
        addSchemas(era, Lists.transform(history.tagged(), ListedSnapshot::schemaId), schemas, Long.MAX_VALUE);
        Mappings.Mapping mapping = mappings.of(table, definition, schemas);
        return new TableListing(
                table,
                definition.toBuilder()
                        .setNames(mapping.names())
                        .removeProperties(TableProperties.DEFAULT_NAME_MAPPING)
                        .build(),
                history.line(),
                history.tagged(),
                histories.written(),
                writerMarkers,
                schemas,
                parts.get(era, DefinitionPart.Kind.SPEC, definition.getSpecIdsList()),
                parts.get(era, DefinitionPart.Kind.SORT_ORDER, definition.getSortOrderIdsList()),
                mapping.json(),
                SparkGuards.NONE);
    }

    /** Goes from the newest snapshot back, and returns how many are left when the bytes run out. */
    private int addSchemas(TableEra era, List<Integer> schemaIds, Map<Integer, String> schemas, long maxBytes) {
        long bytes = 0;
        int newerId = -1;
        Map<Integer, String> ahead = Map.of();
        for (int left = schemaIds.size(); left > 0; left--) {
            int schemaId = schemaIds.get(left - 1);
            if (schemaId != newerId && !schemas.containsKey(schemaId)) {
                if (bytes > maxBytes) {
                    return left;
                }
                if (!ahead.containsKey(schemaId)) {
                    ahead = parts.get(era, DefinitionPart.Kind.SCHEMA, nextSchemaIds(schemaIds.subList(0, left)));
                }
                Optional.ofNullable(ahead.get(schemaId)).ifPresent(json -> schemas.put(schemaId, json));
                bytes += schemas.getOrDefault(schemaId, "").length();
            }
            newerId = schemaId;
        }
        return 0;
    }

    private static List<Integer> nextSchemaIds(List<Integer> schemaIds) {
        return schemaIds.reversed().stream()
                .distinct()
                .limit(DefinitionJson.SCHEMAS_A_READ)
                .toList();
    }
}
