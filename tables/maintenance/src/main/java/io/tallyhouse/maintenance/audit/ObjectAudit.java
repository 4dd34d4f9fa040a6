package io.tallyhouse.maintenance.audit;

import com.google.common.collect.Iterables;
import io.tallyhouse.maintenance.Pages;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.Catalog;
import io.tallyhouse.model.catalog.Inventory.KnownObject;
import io.tallyhouse.model.catalog.TableRef;
import io.tallyhouse.model.catalog.TableState;
import io.tallyhouse.model.store.ObjectStore;
import io.tallyhouse.model.store.ObjectVersion;
import io.tallyhouse.model.store.StoredObject;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Checks one table's rows against its objects, in both directions. */
record ObjectAudit(Catalog catalog, ObjectStore store, TableId table, Findings findings) {
    void run() {
        findMissing();
        findLeaks();
    }

    private void findMissing() {
        String before = "";
        Iterable<KnownObject> rows = Pages.keyed("", row -> row.version().key(), after -> rowsAfter(after));
        for (List<KnownObject> page : Iterables.partition(rows, Pages.SIZE)) {
            List<Optional<StoredObject>> stored = store.findIntact(
                    page.stream().map(row -> row.version().key()).toList());
            for (int index = 0; index < page.size(); index++) {
                ObjectVersion version = page.get(index).version();
                boolean present = stored.get(index).map(StoredObject::version).equals(Optional.of(version));
                if (!present && !page.get(index).doomed() && isStillNeeded(version, before)) {
                    findings.report(Problem.Kind.MISSING, version.key(), "the catalog has a row for this write");
                }
                before = version.key();
            }
        }
    }

    /** Dooming is final and comes before the delete, so a row that is not doomed now was not when the store was asked. */
    private boolean isStillNeeded(ObjectVersion version, String before) {
        return rowsAfter(before).contains(new KnownObject(version, false))
                // A dropped table's last sweep takes its objects without dooming them.
                && catalog.tables().head(TableRef.byId(table)).getState() != TableState.DROPPED;
    }

    private List<KnownObject> rowsAfter(String key) {
        return catalog.inventory().objects(table, key, Pages.SIZE);
    }

    private void findLeaks() {
        long sweptBeforeMs = catalog.inventory().sweptBeforeMs(table);
        for (List<StoredObject> page : Iterables.partition(Pages.objects(store, table), Pages.SIZE)) {
            findings.objects.add(page.size());
            Set<String> unknown = Set.copyOf(catalog.upkeep()
                    .unknownKeys(table, page.stream().map(StoredObject::key).toList()));
            page.stream().filter(object -> unknown.contains(object.key())).forEach(object -> {
                if (object.writtenAtMs() >= sweptBeforeMs) {
                    findings.unsweptObjects.increment();
                } else if (store.find(object.key()).equals(Optional.of(object))) {
                    // The collector deletes an object before its row, so one that outlives its row was not collected.
                    findings.report(Problem.Kind.LEAKED, object.key(), "a sweep should have deleted it");
                }
            });
        }
    }
}
