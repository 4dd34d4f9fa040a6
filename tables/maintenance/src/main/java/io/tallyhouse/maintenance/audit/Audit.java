package io.tallyhouse.maintenance.audit;

import com.google.common.collect.Iterables;
import io.tallyhouse.data.decoder.ReaderProcesses;
import io.tallyhouse.maintenance.Pages;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.Catalog;
import io.tallyhouse.model.catalog.TableRef;
import io.tallyhouse.model.store.ObjectStore;
import io.tallyhouse.model.store.StoredObject;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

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

    /** This one is followed by a table, and by the place of its next file unless it is done. */
    private static final String IN_ROWS = "rows:";

    private static final Pattern ROWS_TOKEN =
            Pattern.compile(IN_ROWS + "(?:([-0-9a-f]{36})(?::([1-9]\\d{0,17}):(\\d{1,9}))?)?");
    private static final Duration ROWS_PAGE_TIME = Duration.ofSeconds(5);

    private final Catalog catalog;
    private final ObjectStore store;
    private final InstantSource clock;
    private final ReaderProcesses readers = ReaderProcesses.forSingleFiles(TABLES_AT_ONCE);

    public Audit(Catalog catalog, ObjectStore store, InstantSource clock) {
        this.catalog = catalog;
        this.store = store;
        this.clock = clock;
    }

    /** The same as {@link #page(String)}, but it may go on to read every current data file. */
    public AuditPage page(String token, boolean withRows) {
        Matcher inRows = ROWS_TOKEN.matcher(token);
        if (inRows.matches()) {
            return rowsAfter(
                    Optional.ofNullable(inRows.group(1)).flatMap(TableId::parse),
                    Optional.ofNullable(inRows.group(2))
                            .map(snapshot ->
                                    new RowAudit.Place(Long.parseLong(snapshot), Integer.parseInt(inRows.group(3)))));
        }
        return withRows && token.startsWith(IN_STORE)
                ? locationsAfter(token.substring(IN_STORE.length()), IN_ROWS)
                : page(token);
    }

    /** @param token empty for the first page */
    public AuditPage page(String token) {
        if (token.isEmpty()) {
            return tablesAfter(Optional.empty());
        }
        if (token.startsWith(IN_STORE)) {
            return locationsAfter(token.substring(IN_STORE.length()), null);
        }
        Optional<TableId> after =
                token.startsWith(IN_CATALOG) ? TableId.parse(token.substring(IN_CATALOG.length())) : Optional.empty();
        if (after.isEmpty()) {
            throw Failure.INVALID.because("that page token is not from a check");
        }
        return tablesAfter(after);
    }

    /** Only on an operator's word, since a newer copy of the catalog may yet need these files. */
    public void eraseLeaked(String uuid) {
        TableId table = TableId.parse(uuid)
                .orElseThrow(() -> Failure.INVALID.because("'%s' is not a table's UUID".formatted(uuid)));
        for (List<StoredObject> page : Iterables.partition(Pages.objects(store, table), Pages.SIZE)) {
            // After the listing, since a table is made before any of its files.
            if (exists(table)) {
                throw Failure.INVALID.because(
                        "the catalog has table %s, so its files have not leaked".formatted(table));
            }
            store.deleteAll(page.stream().map(StoredObject::version).toList());
        }
    }

    private AuditPage tablesAfter(Optional<TableId> after) {
        Findings findings = new Findings();
        List<TableId> tables = nextTables(after, TABLES_PER_PAGE);
        findings.tables.add(tables.stream()
                .gather(Gatherers.mapConcurrent(TABLES_AT_ONCE, table -> check(table, findings)))
                .filter(existed -> existed)
                .count());
        return findings.toPage(tables.isEmpty() ? IN_STORE : IN_CATALOG + tables.getLast());
    }

    private List<TableId> nextTables(Optional<TableId> after, int limit) {
        int firstShard = after.map(TableId::shard).orElse(0);
        return catalog.shards().get().stream()
                .filter(shard -> shard >= firstShard)
                .sorted()
                .map(shard -> catalog.inventory().tables(shard, shard == firstShard ? after : Optional.empty(), limit))
                .filter(tables -> !tables.isEmpty())
                .findFirst()
                .orElse(List.of());
    }

    private AuditPage rowsAfter(Optional<TableId> last, Optional<RowAudit.Place> rest) {
        Findings findings = new Findings();
        Optional<TableId> table =
                rest.isPresent() ? last : nextTables(last, 1).stream().findFirst();
        if (table.isEmpty()) {
            return findings.toPage(null);
        }
        Instant end = clock.instant().plus(ROWS_PAGE_TIME);
        Optional<RowAudit.Place> next = Optional.empty();
        try {
            next = new RowAudit(catalog.tables(), store, readers, table.get(), findings)
                    .run(
                            rest.orElse(RowAudit.Place.START),
                            () -> clock.instant().isAfter(end));
        } catch (RequestException problem) {
            if (problem.failure() != Failure.NO_SUCH_TABLE) {
                throw problem;
            }
        }
        return findings.toPage(IN_ROWS
                + table.get()
                + next.map(place -> ":" + place.snapshot() + ":" + place.ordinal())
                        .orElse(""));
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
    private AuditPage locationsAfter(String start, @Nullable String lastToken) {
        Findings findings = new Findings();
        String after = start;
        for (int step = 0; step < Pages.SIZE; step++) {
            List<StoredObject> next = store.list("", after, 1);
            if (next.isEmpty()) {
                return findings.toPage(lastToken);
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
