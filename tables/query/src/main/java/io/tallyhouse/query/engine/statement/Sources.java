package io.tallyhouse.query.engine.statement;

import static io.tallyhouse.query.engine.transaction.SourceKeys.key;

import com.google.common.collect.Maps;
import io.tallyhouse.client.Tenant;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.query.engine.Source;
import io.tallyhouse.query.engine.ViewText;
import io.tallyhouse.query.engine.scan.PinnedTable;
import io.tallyhouse.query.engine.scan.Scans;
import io.tallyhouse.query.engine.system.TenantContents;
import io.tallyhouse.query.engine.transaction.SqlTransaction;
import io.tallyhouse.query.engine.transaction.TransactionToken;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.iceberg.catalog.TableIdentifier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What a statement's names mean: each is looked up once, and a rerun takes the first attempt's word for it. */
public final class Sources implements AutoCloseable {
    /** Either a table or a view. */
    record Found(
            TableIdentifier name, Source source, @Nullable PinnedTable table) {}

    /** Each fails as the catalog does if there is no such thing. */
    public interface Finder {
        /** @param terms as for {@link PinnedTable#take} */
        PinnedTable table(TableIdentifier name, Map<String, ?> terms);

        ViewText view(TableIdentifier name);
    }

    public record Pinning(Tenant tenant) implements Finder {
        @Override
        public PinnedTable table(TableIdentifier name, Map<String, ?> terms) {
            return PinnedTable.take(tenant, name, terms);
        }

        @Override
        public ViewText view(TableIdentifier name) {
            return ViewStatements.text(tenant, name);
        }
    }

    private static final Logger LOG = LoggerFactory.getLogger(Sources.class);

    /** The moment of a pin that is never read, and only keeps compaction off a transaction's target. */
    private static final String RESERVATION = "reservation";

    private static final long MAX_DEFINITION_CHARS = 8 << 20;

    private final Tenant tenant;
    private final Finder finder;
    private final SqlTransaction transaction;
    private final Consumer<Map<String, Source>> store;
    private final Map<String, Found> found = new ConcurrentHashMap<>();
    private final Queue<PinnedTable> pins = new ConcurrentLinkedQueue<>();
    private final Set<String> extended = ConcurrentHashMap.newKeySet();
    private final AtomicLong definitionChars = new AtomicLong();
    private volatile Map<String, Source> saved;
    private volatile boolean mayHaveBeenRead;

    /** Those that may be in the checkpoint, even if the saving seemed to fail. */
    private volatile List<String> offeredPinIds;

    public Sources(
            Tenant tenant,
            Finder finder,
            SqlTransaction transaction,
            Map<String, Source> saved,
            Consumer<Map<String, Source>> store) {
        this.tenant = tenant;
        this.finder = finder;
        this.transaction = transaction;
        this.saved = saved;
        this.store = store;
        this.offeredPinIds = pinIds(saved);
    }

    public static List<String> pinIds(Map<String, Source> sources) {
        return sources.values().stream()
                .filter(Source::hasPinId)
                .map(Source::getPinId)
                .toList();
    }

    public static void releaseQuietly(Tenant tenant, Map<String, Source> sources) {
        pinIds(sources).forEach(pinId -> PinnedTable.releaseQuietly(tenant, pinId));
    }

    /** Empty if the catalog has no such thing. */
    static <T> Optional<T> ifPresent(Supplier<T> lookUp) {
        return TenantContents.unlessDropped(lookUp);
    }

    /** Only saved pins get a long lease, since nobody would release the others after a crash. */
    public void renew() {
        List<String> savedPinIds = pinIds(saved);
        for (PinnedTable table : pins) {
            boolean isKept =
                    savedPinIds.contains(table.pinId()) || transaction.pins().containsValue(table.pinId());
            if (isKept && !extended.contains(table.pinId())) {
                table.extend();
                extended.add(table.pinId());
            }
        }
    }

    /** For a query that will wait in the queue. It must not wait here too, since the catalog may be out of reach. */
    public void renewInBackground() {
        Thread.startVirtualThread(() -> {
            try {
                renew();
            } catch (RequestException failed) {
                LOG.debug("A query's pins were not extended: {}", failed.getMessage());
            }
        });
    }

    /** Releases the pins that no checkpoint or transaction has. */
    @Override
    public void close() {
        pins.stream()
                .map(PinnedTable::pinId)
                .filter(pinId ->
                        !offeredPinIds.contains(pinId) && !transaction.pins().containsValue(pinId))
                .forEach(pinId -> PinnedTable.releaseQuietly(tenant, pinId));
    }

    /** @param moment tells apart the snapshots of one table; empty for the head */
    Optional<Found> find(List<TableIdentifier> spellings, String moment, Supplier<Map<String, ?>> terms) {
        // A rerun keeps to the spelling that it found. A transaction's pin may have been taken for another name.
        boolean isSettled = spellings.stream().anyMatch(name -> saved.containsKey(key(name, moment)));
        List<TableIdentifier> chosen = spellings.stream()
                .filter(name -> !isSettled || earlier(key(name, moment)) != null)
                .toList();
        for (TableIdentifier name : chosen) {
            String key = key(name, moment);
            if (!found.containsKey(key)) {
                Source before = earlier(key);
                Optional<Found> fresh = before == null ? lookUp(name, terms.get()) : Optional.of(resume(name, before));
                fresh.ifPresent(each -> found.putIfAbsent(key, each));
            }
            if (found.containsKey(key)) {
                return Optional.ofNullable(found.get(key));
            }
        }
        return Optional.empty();
    }

    /** A transaction may have pinned its target for a read, and that pin does not keep compaction off its files. */
    void reserveIfInherited(TableIdentifier name) {
        if (transaction.pins().containsKey(key(name, "")) && !transaction.pins().containsKey(key(name, RESERVATION))) {
            var _ = find(List.of(name), RESERVATION, () -> Map.of("reserve", true));
        }
    }

    /** Takes over the transaction's pins, so that they are released however this statement ends. */
    void endTransaction() {
        transaction.end();
        save(Map.copyOf(Maps.transformValues(transaction.pins(), Sources::pin)));
    }

    public boolean mayHaveBeenRead() {
        return mayHaveBeenRead;
    }

    SqlTransaction transaction() {
        return transaction;
    }

    /** The transaction's next token. Its pins outlast this statement, even if no checkpoint has them. */
    public String handOver(Scans scans, UUID queryId) {
        String token = transaction.next(lasting(), scans, queryId);
        Map<String, String> kept = TransactionToken.parse(token).getPinsMap();
        pins.removeIf(table -> kept.containsValue(table.pinId()));
        return token;
    }

    /** The pins that pass to the transaction, by their keys. An AT clause is worked out anew by each statement. */
    Map<String, PinnedTable> lasting() {
        Map<String, PinnedTable> tables = new HashMap<>();
        found.forEach((key, each) -> {
            if (each.table() != null
                    && (key.equals(key(each.name(), "")) || key.equals(key(each.name(), RESERVATION)))) {
                tables.put(key, each.table());
            }
        });
        return tables;
    }

    /** Call it before any row is read. The pins of the transaction's earlier statements are not this one's to release. */
    void save() {
        mayHaveBeenRead = true;
        Map<String, Source> all = new HashMap<>(saved);
        found.forEach((key, each) -> all.put(key, each.source()));
        all.keySet().removeAll(transaction.pins().keySet());
        save(all);
    }

    private void save(Map<String, Source> all) {
        if (!all.equals(saved)) {
            offeredPinIds = pinIds(all);
            store.accept(all);
            saved = all;
        }
    }

    /** What an earlier statement of the transaction found, or else an earlier attempt at this one. */
    private @Nullable Source earlier(String key) {
        String pinId = transaction.pins().get(key);
        return pinId == null ? saved.get(key) : pin(pinId);
    }

    private static Source pin(String pinId) {
        return Source.newBuilder().setPinId(pinId).build();
    }

    private Optional<Found> lookUp(TableIdentifier name, Map<String, ?> terms) {
        return ifPresent(() -> pinned(finder.table(name, terms)))
                .or(() -> ifPresent(() -> view(name, finder.view(name))));
    }

    private Found resume(TableIdentifier name, Source source) {
        return source.hasView()
                ? view(name, source.getView())
                : pinned(transaction.view(PinnedTable.resume(tenant, name, source.getPinId())));
    }

    private Found pinned(PinnedTable table) {
        pins.add(table);
        if (definitionChars.addAndGet(table.definitionChars()) > MAX_DEFINITION_CHARS) {
            throw Failure.TOO_LARGE.because(
                    "the definitions of the statement's tables and snapshots take over 8 MiB, or about 120,000 columns");
        }
        return new Found(table.name(), pin(table.pinId()), table);
    }

    private static Found view(TableIdentifier name, ViewText text) {
        return new Found(name, Source.newBuilder().setView(text).build(), null);
    }
}
