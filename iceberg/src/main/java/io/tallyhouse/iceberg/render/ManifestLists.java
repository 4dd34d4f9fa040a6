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
import io.tallyhouse.model.catalog.Definitions;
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

    private record Key(TableEra era, int edition, long snapshotId) {}

    /** The lists of one edition of a table, each of which may build on an earlier one. */
    private record Series(TableId table, Definition definition, int edition) {
        Series(TableId table, Definition definition) {
            this(table, definition, Definitions.edition(definition));
        }

        /** Files that were rendered before a rebuild may be gone, so each era has renderings of its own too. */
        String noteName() {
            long era = IdLine.of(definition).lastSkipped();
            return "list" + (era == 0 ? "" : "-" + era) + (edition == 0 ? "" : "." + edition);
        }

        Key key(long snapshotId) {
            return new Key(TableEra.of(table, definition), edition, snapshotId);
        }
    }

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
        return of(new Series(table, definition), snapshotId);
    }

    /** The rendering goes on even if the caller stops waiting. One that fails is tried again when the list is read. */
    public CompletableFuture<Void> prepare(TableId table, Definition definition, long snapshotId) {
        if (cached(new Series(table, definition), snapshotId).isPresent()) {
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
    public ManifestList ofAnyAge(TableId table, TableDescription now, long snapshotId, int edition) {
        Series series = new Series(table, now.getDefinition(), edition);
        long floor = Math.max(IdLine.of(now.getHead()).idAt(1), now.getHead().getFloor());
        if (snapshotId < now.getHead().getSnapshotId()
                && snapshotId > floor
                && cached(series, snapshotId).isEmpty()) {
            long from = latest(series, snapshotId).map(Rendering::getSnapshotId).orElse(0L);
            if (from < floor) {
                from = floor;
                anchor(series, from);
            }
            IdLine ids = IdLine.of(now.getHead());
            long end = ids.position(snapshotId);
            for (long position = ids.position(from); end - position > ANCHOR_DISTANCE; ) {
                position += (end - position) / 2;
                anchor(series, ids.idAt(position));
            }
        }
        return of(series, snapshotId);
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
            draft.ifPresent(landed -> remember(new Series(table.id(), head.definition()), landed.list()));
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

    private ManifestList of(Series series, long snapshotId) {
        return cached(series, snapshotId).orElseGet(() -> find(series, snapshotId));
    }

    private void anchor(Series series, long snapshotId) {
        tryHold(series.table(), snapshotId)
                .ifPresent(now -> of(new Series(series.table(), now.getDefinition(), series.edition()), snapshotId));
    }

    /** A table's renderings take turns, or every load during a long first one would start another from scratch. */
    private ManifestList find(Series series, long snapshotId) {
        Lock turn = turns.get(series.table(), _ -> new ReentrantLock(true));
        if (!turn.tryLock()) {
            Optional<ManifestList> done = readIfOf(series, snapshotId, latest(series, snapshotId));
            if (done.isPresent()) {
                return done.get();
            }
            turn.lock();
        }
        try {
            return cached(series, snapshotId).orElseGet(() -> {
                Optional<Rendering> latest = latest(series, snapshotId);
                return readIfOf(series, snapshotId, latest)
                        .orElseGet(() -> remember(series, renderFrom(series, snapshotId, latest)));
            });
        } finally {
            turn.unlock();
        }
    }

    private Optional<Rendering> latest(Series series, long snapshotId) {
        return catalog.tables().latestRendering(series.table(), series.noteName(), snapshotId);
    }

    private Optional<ManifestList> readIfOf(Series series, long snapshotId, Optional<Rendering> latest) {
        return latest.filter(rendering -> rendering.getSnapshotId() == snapshotId)
                .map(rendering -> remember(series, read(snapshotId, Renderings.object(series.table(), rendering))));
    }

    private ManifestList remember(Series series, ManifestList list) {
        cache.put(series.key(list.snapshotId()), list);
        return list;
    }

    private ManifestList renderFrom(Series series, long snapshotId, Optional<Rendering> latest) {
        Snapshot snapshot = catalog.tables().snapshot(TableRef.byId(series.table()), snapshotId);
        try {
            return render(
                    series,
                    snapshot,
                    latest.map(base -> cached(series, base.getSnapshotId())
                            .orElseGet(() -> read(base.getSnapshotId(), Renderings.object(series.table(), base)))));
        } catch (RequestException failure) {
            boolean baseWentAway = Refusals.isGone(failure) || failure.failure() == Failure.CONFLICT;
            if (latest.isEmpty() || !baseWentAway) {
                throw failure;
            }
            return render(series, snapshot, Optional.empty());
        }
    }

    private ManifestList render(Series series, Snapshot snapshot, Optional<ManifestList> base) {
        DraftList draft;
        Rendition rendition = rendition(series, snapshot);
        try {
            draft = draft(series, rendition, snapshot, base);
        } catch (Rendition.TooNarrowException _) {
            draft = draft(series, rendition.wide(), snapshot, base);
        }
        // The catalog leaves garbage out of its changes, so a snapshot that expired meanwhile gives a wrong count.
        long files = draft.list().manifests().stream().mapToLong(Run::liveFiles).sum();
        if (files != snapshot.getTotals().getDataFiles() + snapshot.getTotals().getDeleteFiles()) {
            throw Failure.EXPIRED.because("snapshot " + snapshot.getId() + " expired while it was being rendered");
        }
        StoredObject winner = renderings.record(series.table(), draft.note());
        return winner.equals(draft.list().object()) ? draft.list() : read(snapshot.getId(), winner);
    }

    private DraftList draft(Series series, Rendition rendition, Snapshot snapshot, Optional<ManifestList> base) {
        try (StoredChanges changes = new StoredChanges(catalog.tables(), series.table(), largeRenderings)) {
            return new SnapshotRenderer(renderings, series.table(), rendition, snapshot, changes)
                    .render(base, series.noteName());
        }
    }

    /** A commit does not need its rendering, which a load can make later. */
    private Optional<DraftList> renderAhead(Listing head, PendingAppend append) {
        Series series = new Series(head.table(), head.definition());
        Optional<ListedSnapshot> parent = head.snapshot(head.snapshotId());
        Snapshot snapshot = append.snapshot(
                head.snapshotId(),
                parent.map(ListedSnapshot::shownId).orElse(0L),
                head.definition().getCurrentSchemaId());
        try {
            Rendition rendition = rendition(series, snapshot);
            Optional<ManifestList> base = parent.map(earlier -> of(series, earlier.id()));
            // The commit tells only what it adds, so there is no starting afresh.
            return base.stream().allMatch(rendition::canBuildOn)
                    ? Optional.of(new SnapshotRenderer(renderings, head.table(), rendition, snapshot, append)
                            .render(base, series.noteName()))
                    : Optional.empty();
        } catch (RequestException | Rendition.TooNarrowException failure) {
            LOG.warn(
                    "Snapshot {} of table {} was not rendered with its commit",
                    snapshot.getId(),
                    head.table(),
                    failure);
            return Optional.empty();
        }
    }

    private Rendition rendition(Series series, Snapshot snapshot) {
        TableLayout layout = layouts.of(series.table(), series.definition());
        return new Rendition(series.table(), layout, layouts.schema(series.table(), layout, snapshot.getSchemaId()));
    }

    private Optional<ManifestList> cached(Series series, long snapshotId) {
        return Optional.ofNullable(cache.getIfPresent(series.key(snapshotId)));
    }

    private ManifestList read(long snapshotId, StoredObject list) {
        return new ManifestList(snapshotId, list, CoreInternals.readList(new StoreInputFile(renderings.store(), list)));
    }
}
