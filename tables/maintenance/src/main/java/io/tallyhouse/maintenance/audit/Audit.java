package io.tallyhouse.maintenance.audit;

import io.tallyhouse.maintenance.Pages;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.Catalog;
import io.tallyhouse.model.catalog.TableRef;
import io.tallyhouse.model.store.ObjectStore;
import io.tallyhouse.model.store.StoredObject;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import java.util.stream.Gatherers;

/**
 * Compares the catalog with the store while both are in use. Whatever looks wrong is looked at again, in an order that
 * no commit, expiry or collection can fake, before it is reported. It walks the catalog's tables first, then the store.
 */
public final class Audit {
    private static final int TABLES_PER_PAGE = 100;
    private static final int TABLES_AT_ONCE = 4;

    /** A page token is one of these, then the last table or key that was looked at. */
    private static final String IN_CATALOG = "catalog:";

    private static final String IN_STORE = "store:";

    private final Catalog catalog;
    private final ObjectStore store;
    private final InstantSource clock;

    public Audit(Catalog catalog, ObjectStore store, InstantSource clock) {
        this.catalog = catalog;
        this.store = store;
        this.clock = clock;
    }

    /** @param token empty for the first page */
    public AuditPage page(String token) {
        if (token.isEmpty()) {
            return tablesAfter(Optional.empty());
        }
        if (token.startsWith(IN_STORE)) {
            return locationsAfter(token.substring(IN_STORE.length()));
        }
        Optional<TableId> after =
                token.startsWith(IN_CATALOG) ? TableId.parse(token.substring(IN_CATALOG.length())) : Optional.empty();
        if (after.isEmpty()) {
            throw Failure.INVALID.because("that page token is not from a check");
        }
        return tablesAfter(after);
    }

    private AuditPage tablesAfter(Optional<TableId> after) {
        Findings findings = new Findings();
        int firstShard = after.map(TableId::shard).orElse(0);
        for (int shard : catalog.shards().get().stream().sorted().toList()) {
            List<TableId> tables = shard < firstShard
                    ? List.of()
                    : catalog.inventory()
                            .tables(shard, shard == firstShard ? after : Optional.empty(), TABLES_PER_PAGE);
            if (!tables.isEmpty()) {
                findings.tables.add(tables.stream()
                        .gather(Gatherers.mapConcurrent(TABLES_AT_ONCE, table -> check(table, findings)))
                        .filter(existed -> existed)
                        .count());
                return findings.toPage(IN_CATALOG + tables.getLast());
            }
        }
        return findings.toPage(IN_STORE);
    }

    private boolean check(TableId table, Findings findings) {
        try {
            new SnapshotAudit(catalog, store, clock, table, findings).run();
            new ObjectAudit(catalog, store, table, findings).run();
            return true;
        } catch (RequestException problem) {
            if (problem.failure() != Failure.NO_SUCH_TABLE) {
                throw problem;
            }
            return false;
        }
    }

    /** Looks at the first object of each location only, unless no table has that location. */
    private AuditPage locationsAfter(String start) {
        Findings findings = new Findings();
        String after = start;
        for (int step = 0; step < Pages.SIZE; step++) {
            List<StoredObject> next = store.list("", after, 1);
            if (next.isEmpty()) {
                return findings.toPage(null);
            }
            StoredObject object = next.getFirst();
            if (object.key().startsWith(ObjectStore.QUERY_RESULTS)) {
                after = ObjectStore.QUERY_RESULTS.replace('/', '0');
                continue;
            }
            Optional<TableId> owner = TableId.owningKey(object.key()).filter(this::exists);
            // A table's last sweep deletes its objects before its rows, so this one may have gone in between.
            if (owner.isEmpty() && store.find(object.key()).isPresent()) {
                findings.objects.increment();
                findings.report(Problem.Kind.LEAKED, object.key(), "it belongs to no table");
            }
            // '0' is the character after '/', so this is past every key of the table.
            after = owner.map(table -> table + "0").orElse(object.key());
        }
        return findings.toPage(IN_STORE + after);
    }

    private boolean exists(TableId table) {
        try {
            catalog.tables().head(TableRef.byId(table));
            return true;
        } catch (RequestException problem) {
            if (problem.failure() != Failure.NO_SUCH_TABLE) {
                throw problem;
            }
            return false;
        }
    }
}
