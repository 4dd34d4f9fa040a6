package io.tallyhouse.backup.node;

import io.tallyhouse.backup.ObjectParts;
import io.tallyhouse.backup.wire.StepReply;
import io.tallyhouse.catalog.table.TableShards;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.AttachedName;
import io.tallyhouse.model.catalog.Inventory;
import io.tallyhouse.model.catalog.Inventory.KnownObject;
import io.tallyhouse.model.catalog.TablePaths;
import io.tallyhouse.model.store.ObjectStore;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;

/** Lists the objects that the tables of a shard's checkpoint need. */
record NamedObjects(TableShards checkpoint, ObjectStore store) {
    private static final int TABLES_PER_PAGE = 100;
    private static final int OBJECTS_PER_PAGE = 1000;

    /** @param start empty, an object's key, or the UUID of a table that has been listed whole */
    StepReply page(int shard, String start) {
        StepReply.Builder page = StepReply.newBuilder();
        Inventory inventory = checkpoint.catalog().inventory();
        Optional<TableId> begun = TableId.owningKey(start);
        List<TableId> next = inventory.tables(shard, begun.or(() -> TableId.parse(start)), TABLES_PER_PAGE);
        List<TableId> tables = Stream.concat(begun.stream(), next.stream()).toList();
        List<TableId> landing = checkpoint.backups().landingAmong(shard, tables);
        String after = begun.isPresent() ? start : "";
        int seen = 0;
        for (TableId table : tables) {
            Function<String, List<KnownObject>> listing = landing.contains(table)
                    ? key -> allStored(table, key)
                    : key -> inventory.objects(table, key, OBJECTS_PER_PAGE);
            for (List<KnownObject> found = listing.apply(after); !found.isEmpty(); found = listing.apply(after)) {
                found.stream()
                        .filter(object -> !object.doomed())
                        // An attached file is saved with the rows, or with its pack.
                        .filter(object ->
                                AttachedName.ofKey(object.version().key()).isEmpty())
                        .forEach(object -> page.addObjects(ObjectParts.named(object.version())));
                after = found.getLast().version().key();
                seen += found.size();
                if (seen >= OBJECTS_PER_PAGE) {
                    return page.setResumeAfter(after).build();
                }
            }
            after = "";
            page.setResumeAfter(table.toString());
        }
        return page.build();
    }

    /** The files of a commit that is landing are among these, since they were stored before it began. */
    private List<KnownObject> allStored(TableId table, String afterKey) {
        return store.list(table.keyPrefix(), afterKey, OBJECTS_PER_PAGE).stream()
                .map(object -> new KnownObject(
                        object.version(), TablePaths.pathOfKey(object.key()).startsWith(TablePaths.UPLOADS)))
                .toList();
    }
}
