package io.tallyhouse.catalog.table;

import io.tallyhouse.data.columns.Footers;
import io.tallyhouse.data.columns.TableColumns;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.Commit;
import io.tallyhouse.model.catalog.Definition;
import io.tallyhouse.model.catalog.DefinitionChange;
import io.tallyhouse.model.catalog.DefinitionPart;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.TableLayout;
import io.tallyhouse.model.catalog.TableRef;
import io.tallyhouse.model.catalog.Tables;
import java.util.List;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SchemaParser;

/**
 * Keeps out a file without field ids that stores a name which has passed from one column to another. Only tables that
 * have such a name pay for this: the shard sends back a commit whose node did not know of it.
 */
record ReusedNames(Tables tables, StoreChecks store) {
    /** Whether the commit needs the {@link #check}. Never blocks. */
    boolean mayConcern(TableId table, Commit commit, boolean wasSentBack) {
        return commit.getSnapshotsCount() > 0
                && (wasSentBack
                        || commit.getDefinitionChange().getNext().getNames().getReusesNames()
                        || tables.cachedLayout(table)
                                .filter(layout -> layout.definition().getNames().getReusesNames())
                                .isPresent());
    }

    /** Returns the version of the definition that the commit's files fit. */
    long check(TableId table, Commit commit) {
        DefinitionChange change = commit.getDefinitionChange();
        TableLayout now = tables.layout(table, tables.head(TableRef.byId(table)).getDefinitionVersion());
        Definition definition = change.getNext().hasNames() ? change.getNext() : now.definition();
        if (definition.getNames().getReusesNames()) {
            Schema schema = definition.getCurrentSchemaId() == now.schema().schemaId()
                    ? now.schema()
                    : nextSchema(table, change);
            List<String> paths = commit.getSnapshotsList().stream()
                    .flatMap(draft -> draft.getAddList().stream())
                    .filter(Footers::hasTableColumns)
                    .map(FileEntry::getPath)
                    .toList();
            store.readColumns(table, paths, TableColumns.of(schema, definition.getNames())::requireNoReusedName);
        }
        return now.definition().getVersion();
    }

    private Schema nextSchema(TableId table, DefinitionChange change) {
        int id = change.getNext().getCurrentSchemaId();
        DefinitionPart part = change.getAddedPartsList().stream()
                .filter(added -> added.getKind() == DefinitionPart.Kind.SCHEMA && added.getId() == id)
                .findAny()
                .orElseGet(() -> tables.parts(table, DefinitionPart.Kind.SCHEMA, List.of(id))
                        .getFirst());
        return SchemaParser.fromJson(part.getJson());
    }
}
