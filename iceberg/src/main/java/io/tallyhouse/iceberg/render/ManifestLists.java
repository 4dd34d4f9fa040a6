package io.tallyhouse.iceberg.render;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.tallyhouse.iceberg.Refusals;
import io.tallyhouse.iceberg.metadata.Layouts;
import io.tallyhouse.iceberg.metadata.ListedSnapshot;
import io.tallyhouse.iceberg.metadata.Listing;
import io.tallyhouse.iceberg.metadata.TableEra;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.Catalog;
import io.tallyhouse.model.catalog.Commit;
import io.tallyhouse.model.catalog.Definition;
import io.tallyhouse.model.catalog.IdLine;
import io.tallyhouse.model.catalog.Rendering;
import io.tallyhouse.model.catalog.Snapshot;
import io.tallyhouse.model.catalog.TableDescription;
import io.tallyhouse.model.catalog.TableLayout;
import io.tallyhouse.model.catalog.TableRef;
import io.tallyhouse.model.store.StoreInputFile;
import io.tallyhouse.model.store.StoredObject;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.apache.iceberg.CoreInternals;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds or renders snapshots' manifest lists. Callers on one node share a rendering. Each must hold the snapshot. */
public final class ManifestLists {

    private static final Logger LOG = LoggerFactory.getLogger(ManifestLists.class);
    private static final int LARGE_RENDERINGS = 4;
    private static final int ANCHOR_DISTANCE = 16;

    private record Key(TableEra era, long snapshotId) {}

    private final Catalog catalog;
    private final Renderings renderings;
    private final Layouts layouts;
    private final Cache<Key, ManifestList> cache;
    private final Cache<TableId, Lock> turns =
            Caffeine.newBuilder().weakValues().build();
    private final Semaphore largeRenderings = new Semaphore(LARGE_RENDERINGS, true);

    public ManifestLists(Catalog catalog, Renderings renderings, Layouts layouts, long cacheBytes) {
        this.catalog = catalog;
        this.renderings = renderings;
        this.layouts = layouts;
        this.cache = Caffeine.newBuilder()
                .maximumWeight(cacheBytes)
                .weigher((Key _, ManifestList list) -> list.weightBytes())
                .build();
    }

    public ManifestList of(TableId table, Definition definition, long snapshotId) {
        return cached(table, definition, snapshotId).orElseGet(() -> find(table, definition, snapshotId));
    }

    /** Files that were rendered before a rebuild may be gone, so each era has renderings of its own. */
    static String name(Definition definition) {
        long era = IdLine.of(definition).lastSkipped();
        return era == 0 ? "list" : "list-" + era;
    }

    /** The rendering goes on even if the caller stops waiting. One that fails is tried again when the list is read. */
    public CompletableFuture<Void> prepare(TableId table, Definition definition, long snapshotId) {
        if (cached(table, definition, snapshotId).isPresent()) {
            return CompletableFuture.completedFuture(null);
        }
        return CompletableFuture.runAsync(() -> of(table, definition, snapshotId), Thread::startVirtualThread)
                .exceptionally(failure -> {
                    LOG.warn("Snapshot {} of table {} was not rendered", snapshotId, table, failure);
                    return null;
                });
    }

    /**
     * Clients walk history backwards, and a rendering builds only on an earlier one. So on the way to an old snapshot
     * this renders some at halving distances, which makes a walk over n snapshots cost n log n files instead of n².
     */
    public ManifestList ofAnyAge(TableId table, TableDescription now, long snapshotId) {
        long floor = Math.max(IdLine.of(now.getHead()).idAt(1), now.getHead().getFloor());
        if (snapshotId < now.getHead().getSnapshotId()
                && snapshotId > floor
                && cached(table, now.getDefinition(), snapshotId).isEmpty()) {
            long from = catalog.tables()
                    .latestRendering(table, name(now.getDefinition()), snapshotId)
                    .map(Rendering::getSnapshotId)
                    .orElse(0L);
            if (from < floor) {
                from = floor;
                anchor(table, from);
            }
            IdLine ids = IdLine.of(now.getHead());
            long end = ids.position(snapshotId);
            for (long position = ids.position(from); end - position > ANCHOR_DISTANCE; ) {
                position += (end - position) / 2;
                anchor(table, ids.idAt(position));
            }
        }
        return of(table, now.getDefinition(), snapshotId);
    }

    /**
     * Lands an engine's commit on this head. The engine reads the new list at once, so a small append is rendered first,
     * from the commit itself, and one log entry records both.
     */
    public void commitAndRender(TableRef table, Listing head, Commit commit) {
        Optional<DraftList> draft =
                PendingAppend.of(commit, head.lastSequenceNumber() + 1).flatMap(append -> renderAhead(head, append));
        Commit.Builder withList = commit.toBuilder();
        draft.map(DraftList::note).ifPresent(withList::addRenderings);
        // If an earlier copy of the request landed, the snapshot has that copy's list.
        if (catalog.commits().commit(table, withList.build()).getKnownKeysCount() == 0) {
            draft.ifPresent(landed -> remember(table.id(), head.definition(), landed.list()));
        }
    }

    /** Empty if the snapshot can get no new hold. */
    public Optional<TableDescription> tryHold(TableId table, long snapshotId) {
        try {
            return Optional.of(catalog.pins().hold(TableRef.byId(table), OptionalLong.of(snapshotId)));
        } catch (RequestException failure) {
            if (Refusals.isGone(failure)) {
                return Optional.empty();
            }
            throw failure;
        }
    }

    private void anchor(TableId table, long snapshotId) {
        tryHold(table, snapshotId).ifPresent(now -> of(table, now.getDefinition(), snapshotId));
    }

    /** A table's renderings take turns, or every load during a long first one would start another from scratch. */
    private ManifestList find(TableId table, Definition definition, long snapshotId) {
        Lock turn = turns.get(table, _ -> new ReentrantLock(true));
        if (!turn.tryLock()) {
            Optional<ManifestList> done = readIfOf(
                    table,
                    definition,
                    snapshotId,
                    catalog.tables().latestRendering(table, name(definition), snapshotId));
            if (done.isPresent()) {
                return done.get();
            }
            turn.lock();
        }
        try {
            return cached(table, definition, snapshotId).orElseGet(() -> {
                Optional<Rendering> latest = catalog.tables().latestRendering(table, name(definition), snapshotId);
                return readIfOf(table, definition, snapshotId, latest)
                        .orElseGet(
                                () -> remember(table, definition, renderFrom(table, definition, snapshotId, latest)));
            });
        } finally {
            turn.unlock();
        }
    }

    private Optional<ManifestList> readIfOf(
            TableId table, Definition definition, long snapshotId, Optional<Rendering> latest) {
        return latest.filter(rendering -> rendering.getSnapshotId() == snapshotId)
                .map(rendering -> remember(table, definition, read(snapshotId, Renderings.object(table, rendering))));
    }

    private ManifestList remember(TableId table, Definition definition, ManifestList list) {
        cache.put(new Key(TableEra.of(table, definition), list.snapshotId()), list);
        return list;
    }

    private ManifestList renderFrom(TableId table, Definition definition, long snapshotId, Optional<Rendering> latest) {
        Snapshot snapshot = catalog.tables().snapshot(TableRef.byId(table), snapshotId);
        TableLayout layout = layouts.of(table, definition);
        try {
            return render(
                    table,
                    layout,
                    snapshot,
                    latest.map(base -> cached(table, definition, base.getSnapshotId())
                            .orElseGet(() -> read(base.getSnapshotId(), Renderings.object(table, base)))));
        } catch (RequestException failure) {
            boolean baseWentAway = Refusals.isGone(failure) || failure.failure() == Failure.CONFLICT;
            if (latest.isEmpty() || !baseWentAway) {
                throw failure;
            }
            return render(table, layout, snapshot, Optional.empty());
        }
    }

    private ManifestList render(TableId table, TableLayout layout, Snapshot snapshot, Optional<ManifestList> base) {
        DraftList draft;
        try (StoredChanges changes = new StoredChanges(catalog.tables(), table, largeRenderings)) {
            draft = new SnapshotRenderer(renderings, table, layout, snapshot, changes).render(base);
        }
        // The catalog leaves garbage out of its changes, so a snapshot that expired meanwhile gives a wrong count.
        long files = draft.list().manifests().stream().mapToLong(Run::liveFiles).sum();
        if (files != snapshot.getTotals().getDataFiles() + snapshot.getTotals().getDeleteFiles()) {
            throw Failure.EXPIRED.because("snapshot " + snapshot.getId() + " expired while it was being rendered");
        }
        StoredObject winner = renderings.record(table, draft.note());
        return winner.equals(draft.list().object()) ? draft.list() : read(snapshot.getId(), winner);
    }

    /** A commit does not need its rendering, which a load can make later. */
    private Optional<DraftList> renderAhead(Listing head, PendingAppend append) {
        TableId table = head.table();
        Optional<ListedSnapshot> parent = head.snapshot(head.snapshotId());
        Snapshot snapshot = append.snapshot(
                head.snapshotId(), parent.map(ListedSnapshot::shownId).orElse(0L));
        try {
            return Optional.of(
                    new SnapshotRenderer(renderings, table, layouts.of(table, head.definition()), snapshot, append)
                            .render(parent.map(base -> of(table, head.definition(), base.id()))));
        } catch (RequestException failure) {
            LOG.warn("Snapshot {} of table {} was not rendered with its commit", snapshot.getId(), table, failure);
            return Optional.empty();
        }
    }

    private Optional<ManifestList> cached(TableId table, Definition definition, long snapshotId) {
        return Optional.ofNullable(cache.getIfPresent(new Key(TableEra.of(table, definition), snapshotId)));
    }

    private ManifestList read(long snapshotId, StoredObject list) {
        return new ManifestList(snapshotId, list, CoreInternals.readList(new StoreInputFile(renderings.store(), list)));
    }
}
