package io.tallyhouse.iceberg.metadata;

import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.Definition;
import io.tallyhouse.model.catalog.DefinitionPart;
import io.tallyhouse.model.catalog.Snapshot;
import io.tallyhouse.model.catalog.TableDescription;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Gathers what a load shows. */
public final class Listings {
    private final Parts parts;
    private final Histories histories;

    public Listings(Parts parts, Histories histories) {
        this.parts = parts;
        this.histories = histories;
    }

    public Listing of(TableId table, TableDescription now) {
        return of(table, TableVersion.of(now.getHead()), now.getDefinition(), now.getWriterMarkersList());
    }

    public Listing of(TableId table, TableVersion version, Definition definition, List<Snapshot> writerMarkers) {
        Histories.History history =
                histories.of(table, version, definition.getTagsMap().values());
        Set<Integer> schemaIds = new HashSet<>(definition.getSchemaIdsList());
        history.line().forEach(snapshot -> schemaIds.add(snapshot.schemaId()));
        history.tagged().forEach(snapshot -> schemaIds.add(snapshot.schemaId()));
        return new Listing(
                table,
                definition,
                history.line(),
                history.tagged(),
                writerMarkers,
                parts.get(table, DefinitionPart.Kind.SCHEMA, schemaIds),
                parts.get(table, DefinitionPart.Kind.SPEC, definition.getSpecIdsList()),
                parts.get(table, DefinitionPart.Kind.SORT_ORDER, definition.getSortOrderIdsList()));
    }
}
