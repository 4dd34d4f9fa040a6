package io.tallyhouse.catalog.machine.retention;

import com.google.common.collect.Sets;
import com.google.common.primitives.Ints;
import io.tallyhouse.catalog.machine.files.TableEdit;
import io.tallyhouse.catalog.machine.files.TableView;
import io.tallyhouse.catalog.machine.rows.Key;
import io.tallyhouse.catalog.machine.rows.RowKind;
import io.tallyhouse.catalog.protocol.tables.SchemaUseRow;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.catalog.Commit;
import io.tallyhouse.model.catalog.Definition;
import io.tallyhouse.model.catalog.DefinitionChange;
import io.tallyhouse.model.catalog.DefinitionPart;
import io.tallyhouse.model.catalog.Snapshot;
import io.tallyhouse.model.catalog.SnapshotDraft;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;

/** Keeps a schema's row while a kept definition lists it or a readable snapshot names it, and no longer. */
public final class Schemas {
    private static final long OPEN = Long.MAX_VALUE;

    private Schemas() {}

    /** Refuses a snapshot that names a schema which is gone. */
    public static void check(TableView table, Commit commit) {
        for (SnapshotDraft draft : commit.getSnapshotsList()) {
            int id = draft.getSchemaId();
            if (draft.hasSchemaId()
                    && id != table.head().getSchemaId()
                    && !added(commit.getDefinitionChange()).contains(id)
                    && DefinitionVersions.findPart(table, DefinitionPart.Kind.SCHEMA, id) == null) {
                throw Failure.CONFLICT.because("a snapshot names schema %d, which is no longer kept".formatted(id));
            }
        }
    }

    /** For each new snapshot. It touches a row only if the schema is not its parent's. */
    public static void use(TableEdit table, Snapshot snapshot) {
        int id = snapshot.getSchemaId();
        if (table.row.hasHeadSchemaId()) {
            int parents = table.row.getHeadSchemaId();
            if (parents == id) {
                return;
            }
            put(table, parents, useOf(table, parents).toBuilder().setUntilSnapshot(snapshot.getId()));
        }
        SchemaUseRow use = useOf(table, id);
        put(
                table,
                id,
                use.toBuilder()
                        .setFromSnapshot(use.getFromSnapshot() == 0 ? snapshot.getId() : use.getFromSnapshot())
                        .setUntilSnapshot(OPEN));
        table.row.setHeadSchemaId(id);
    }

    /** Has the schemas that a change leaves out judged at {@code endMs}, when the version before it goes. */
    static void unlist(TableEdit table, Definition before, DefinitionChange change, long endMs) {
        for (int id : Sets.difference(Sets.union(listed(before), added(change)), listed(change.getNext()))) {
            SchemaUseRow use = useOf(table, id);
            put(table, id, use.toBuilder().setListedUntilMs(Math.max(use.getListedUntilMs(), endMs)));
            TableTimers.set(table, endMs, TableTimers.Action.JUDGE_SCHEMA, Ints.toByteArray(id));
        }
    }

    /** @param passed no retained snapshot is below this one */
    public static void judge(TableEdit table, int id, long passed) {
        SchemaUseRow use = useOf(table, id);
        // If it has been listed again, leaving the list sets another timer.
        if (use.getListedUntilMs() >= table.now.logTimeMs()
                || listed(table.definition()).contains(id)) {
            return;
        }
        long until = Math.min(use.getUntilSnapshot(), table.head().getSnapshotId() + 1);
        if (until > passed) {
            Garbage.retireSchema(table, id, until);
        } else if (!Garbage.schemaWaits(table, id, use.getFromSnapshot(), until)) {
            table.delete(key(table, id));
            table.delete(DefinitionVersions.partKey(table, DefinitionPart.Kind.SCHEMA, id));
        }
    }

    private static Set<Integer> listed(Definition definition) {
        Set<Integer> ids = new TreeSet<>(definition.getSchemaIdsList());
        ids.add(definition.getCurrentSchemaId());
        // The types of a spec that has lost a source column are known only from these.
        ids.addAll(definition.getView().getSpecSchemaIdsMap().values());
        return ids;
    }

    private static Set<Integer> added(DefinitionChange change) {
        return Sets.newTreeSet(change.getAddedPartsList().stream()
                .filter(part -> part.getKind() == DefinitionPart.Kind.SCHEMA)
                .map(DefinitionPart::getId)
                .toList());
    }

    private static SchemaUseRow useOf(TableView table, int id) {
        return Objects.requireNonNullElse(
                table.find(key(table, id), SchemaUseRow.parser()), SchemaUseRow.getDefaultInstance());
    }

    private static void put(TableEdit table, int id, SchemaUseRow.Builder use) {
        table.put(key(table, id), use.build());
    }

    private static Key key(TableView table, int id) {
        return table.key(RowKind.SCHEMA_USE).addInt(id);
    }
}
