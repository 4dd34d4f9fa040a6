package io.tallyhouse.backup.node;

import com.google.protobuf.ByteString;
import io.tallyhouse.backup.ObjectParts;
import io.tallyhouse.backup.wire.StepReply;
import io.tallyhouse.catalog.client.TableShards;
import io.tallyhouse.catalog.client.buffer.AttachedReader;
import io.tallyhouse.catalog.client.shard.ShardInventory;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.AttachedName;
import io.tallyhouse.model.catalog.Inventory;
import io.tallyhouse.model.catalog.Inventory.KnownObject;
import io.tallyhouse.model.catalog.TablePaths;
import io.tallyhouse.model.catalog.TableRef;
import io.tallyhouse.model.catalog.TableState;
import io.tallyhouse.model.store.ObjectStore;
import io.tallyhouse.model.store.ObjectVersion;
import io.tallyhouse.model.store.StoredObject;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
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
        List<TableId> next = new ShardInventory(checkpoint.backups().shards())
                .tablesIn(shard, begun.or(() -> TableId.parse(start)), TABLES_PER_PAGE);
        List<TableId> tables = Stream.concat(begun.stream(), next.stream()).toList();
        List<TableId> landing = checkpoint.backups().landingAmong(shard, tables);
        String after = begun.isPresent() ? start : "";
        int seen = 0;
        for (TableId table : tables) {
            Function<String, List<KnownObject>> listing = landing.contains(table)
                    ? key -> knownOrStored(table, key)
                    : key -> inventory.objects(table, key, OBJECTS_PER_PAGE);
            for (List<KnownObject> found = listing.apply(after); !found.isEmpty(); found = listing.apply(after)) {
                needed(table, found).forEach(version -> page.addObjects(ObjectParts.named(version)));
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

    /** An attached file is saved with the rows or with its pack. One that is in neither is named, and so found to be lost. */
    private Stream<ObjectVersion> needed(TableId table, List<KnownObject> known) {
        List<ObjectVersion> live = known.stream()
                .filter(object -> !object.doomed())
                .map(KnownObject::version)
                .toList();
        Set<AttachedName> placeless = new AttachedReader(checkpoint.backups().shards(), table)
                .lostAmong(
                        live.stream()
                                .flatMap(version -> AttachedName.ofKey(version.key()).stream())
                                .toList(),
                        Set.of());
        // A dropped table's last sweep takes its files without dooming them.
        boolean missesThem = !placeless.isEmpty()
                && checkpoint.catalog().tables().head(TableRef.byId(table)).getState() != TableState.DROPPED;
        return live.stream()
                .filter(version -> AttachedName.ofKey(version.key())
                        .map(name -> missesThem && placeless.contains(name))
                        .orElse(true));
    }

    /** The files of a commit that is landing are among these, since they were stored before it began. */
    private List<KnownObject> knownOrStored(TableId table, String afterKey) {
        SortedMap<ByteString, KnownObject> byKey = new TreeMap<>(ByteString.unsignedLexicographicalComparator());
        for (StoredObject object : store.list(table.keyPrefix(), afterKey, OBJECTS_PER_PAGE)) {
            boolean unneeded = TablePaths.pathOfKey(object.key()).startsWith(TablePaths.UPLOADS)
                    || AttachedName.ofKey(object.key()).isPresent();
            byKey.put(ByteString.copyFromUtf8(object.key()), new KnownObject(object.version(), unneeded));
        }
        // The store's listing leaves out what the store has lost.
        for (ObjectVersion landing : checkpoint.backups().landingObjects(table, afterKey, OBJECTS_PER_PAGE)) {
            byKey.put(ByteString.copyFromUtf8(landing.key()), new KnownObject(landing, false));
        }
        for (KnownObject known : checkpoint.catalog().inventory().objects(table, afterKey, OBJECTS_PER_PAGE)) {
            byKey.put(ByteString.copyFromUtf8(known.version().key()), known);
        }
        return byKey.values().stream().limit(OBJECTS_PER_PAGE).toList();
    }
}
