package io.tallyhouse.iceberg.metadata;

import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.Definition;
import io.tallyhouse.model.catalog.IdLine;

/**
 * A table between two rebuilds of its shard. Caches use it as their key, because a rebuild can undo what otherwise never
 * changes: the schema that an id names, the line of history, a rendering.
 */
public record TableEra(TableId table, long lastSkippedId) {
    public static TableEra of(TableId table, Definition definition) {
        return new TableEra(table, IdLine.of(definition).lastSkipped());
    }
}
