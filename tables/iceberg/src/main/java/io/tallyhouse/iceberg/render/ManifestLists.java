package io.tallyhouse.iceberg.render;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.primitives.Ints;
import io.tallyhouse.data.pruning.Misfiling;
import io.tallyhouse.iceberg.IcebergRefusals;
import io.tallyhouse.iceberg.avro.ManifestInput;
import io.tallyhouse.iceberg.compat.ListReader;
import io.tallyhouse.iceberg.compat.NullPartitionLists;
import io.tallyhouse.iceberg.compat.SparkGuards;
import io.tallyhouse.iceberg.metadata.Histories;
import io.tallyhouse.iceberg.metadata.Layouts;
import io.tallyhouse.iceberg.metadata.ListedSnapshot;
import io.tallyhouse.iceberg.metadata.PromisedNames;
import io.tallyhouse.iceberg.metadata.RecentlyUsed;
import io.tallyhouse.iceberg.metadata.TableListing;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.Catalog;
import io.tallyhouse.model.catalog.Commit;
import io.tallyhouse.model.catalog.CommitResult;
import io.tallyhouse.model.catalog.Definition;
import io.tallyhouse.model.catalog.Definitions;
import io.tallyhouse.model.catalog.IdLine;
import io.tallyhouse.model.catalog.Operation;
import io.tallyhouse.model.catalog.Pins;
import io.tallyhouse.model.catalog.Rendering;
import io.tallyhouse.model.catalog.RenderingDraft;
import io.tallyhouse.model.catalog.Snapshot;
import io.tallyhouse.model.catalog.TableDescription;
import io.tallyhouse.model.catalog.TableLayout;
import io.tallyhouse.model.catalog.TableRef;
import io.tallyhouse.model.store.FoundObject;
import io.tallyhouse.model.store.StoreInputFile;
import io.tallyhouse.model.store.StoredObject;
import io.tallyhouse.runtime.LargeWork;
import io.tallyhouse.runtime.scheduler.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.apache.iceberg.ManifestFile;

/** Finds or renders snapshots' manifest lists. Callers on one node share a rendering. Each must hold the snapshot. */
public final class ManifestLists {
    /**
     * Until a table is rebuilt or has a column widened. Lists noted under earlier names may show bounds that mislead engines,
     * have null partitions among others, or have a snapshot's files in another order. A note has the hashes of its runs, so any
     * change to a manifest's bytes needs a new name.
     */
    public static final String FIRST_NOTE_NAME = "list5";

    private static final int LARGE_RENDERINGS = 4;
    private static final int ANCHOR_DISTANCE = 16;

    private static final int NOTES = 4096;

    private final Catalog catalog;
    private final Renderings renderings;
    private final Layouts layouts;
    private final Histories histories;
    private final LoadedFiles loadedFiles;
    private final TailManifests tails;
    private final Cache<Series.Key, ManifestList> cache;

    /** Guarded lists as they are served. */
    private final Cache<StoredObject, FoundObject> served;

    /** A load does not tell which series its client will be given. */
    private final Cache<TableId, Boolean> lastReadGuarded =
            CacheBuilder.newBuilder().maximumSize(NOTES).build();

    private final Cache<TableId, Long> lastRead =
            CacheBuilder.newBuilder().maximumSize(NOTES).build();

    /** Those that came with a load or a commit, whose lists an engine is about to read. */
    private final Cache<Series.Key, Rendering> notes =
            CacheBuilder.newBuilder().maximumSize(NOTES).build();

    /** For a loaded head that had no note, the newest before it. Others may have been noted since. */
    private final Cache<Series.Key, Rendering> earlierNotes =
            CacheBuilder.newBuilder().maximumSize(NOTES).build();

    private final RenderingQueue queue;
    private final OtherRenderers others;
    private final MisfiledSnapshots misfiled = new MisfiledSnapshots();
    private final LargeWork largeRenderings = new LargeWork(LARGE_RENDERINGS);

    public ManifestLists(
            Catalog catalog,
            Renderings renderings,
            Layouts layouts,
            Histories histories,
            Scheduler scheduler,
            OtherRenderers others,
            LongSupplier nanos,
            long cacheBytes) {
        this.queue = new RenderingQueue(scheduler);
        this.others = others;
        this.catalog = catalog;
        this.renderings = renderings;
        this.layouts = layouts;
        this.histories = histories;
        this.loadedFiles = new LoadedFiles(catalog.pins().holdDuration(), nanos, cacheBytes / 2);
        this.tails =
                new TailManifests(new DerivedManifests(catalog.tables(), layouts, loadedFiles), nanos, cacheBytes / 4);
        this.cache = RecentlyUsed.cache(5 * cacheBytes / 8, (Series.Key _, ManifestList list) -> list.weightBytes());
        this.served = RecentlyUsed.cache(
                cacheBytes / 8,
                (StoredObject _, FoundObject file) ->
                        Ints.saturatedCast(file.object().size()));
    }

    public ManifestList of(TableListing head, long snapshotId) {
        return of(new Series(head), snapshotId);
    }

    /** The name of the note that a load should bring along. */
    public String likelyNoteName(TableListing head) {
        return likelySeries(head).noteName();
    }

    /** Right unless the table's shard has been rebuilt. */
    public static String likelyNoteName(TableId table, PromisedNames.ListName name) {
        return new Series(table, Definition.getDefaultInstance(), name.edition(), name.isGuarded()).noteName();
    }

    private Series likelySeries(TableListing head) {
        return new Series(
                head.with(lastReadGuarded.getIfPresent(head.table()) == null ? SparkGuards.NONE : SparkGuards.ALL));
    }

    /** Takes the newest note that the catalog had, so that reading the head's list need not ask for it. */
    public void expect(TableListing head, Rendering note) {
        expect(likelySeries(head), head.snapshotId(), note);
    }

    public void expect(TableId table, Definition definition, PromisedNames.ListName name, Rendering note) {
        expect(new Series(table, definition, name.edition(), name.isGuarded()), name.snapshotId(), note);
    }

    public void expect(TableId table, Pins.NewestFiles files) {
        loadedFiles.remember(table, files);
    }

    private void expect(Series series, long snapshotId, Rendering note) {
        if (note.getName().equals(series.noteName())) {
            (note.getSnapshotId() == snapshotId ? notes : earlierNotes).put(series.key(snapshotId), note);
        }
    }

    /** Whether the path is that of a list, or of a manifest that is made from the catalog's rows whenever it is read. */
    public static boolean mayBeDerived(String path) {
        return PromisedNames.parseList(path).isPresent()
                || PromisedNames.parseTail(path).isPresent()
                || FileRange.ofRun(path).isPresent();
    }

    /** Empty unless the path names a manifest of a tail, or a run. */
    public Optional<FoundObject> derivedManifest(TableId table, Definition definition, String path) {
        return FileRange.ofRun(path)
                .filter(range -> range.list().edition() <= Definitions.edition(definition))
                .flatMap(range -> tails.run(
                        new Series(
                                table,
                                definition,
                                range.list().edition(),
                                range.list().isGuarded()),
                        range,
                        path))
                .or(() -> tailManifest(table, definition, path));
    }

    private Optional<FoundObject> tailManifest(TableId table, Definition definition, String path) {
        return PromisedNames.parseTail(path).flatMap(name -> {
            Series series = new Series(table, definition, name.edition(), name.isGuarded());
            return cached(series, name.snapshotId())
                    .or(() -> openIfOf(series, name.snapshotId(), latest(series, name.snapshotId())))
                    .flatMap(list -> list.tailManifest(path))
                    .or(() -> formerTailManifest(series, name.snapshotId(), path));
        });
    }

    /** The file that a client gets under this name. */
    public FoundObject file(TableId table, TableDescription now, PromisedNames.ListName name, ListReader reader) {
        boolean isGuarded = name.isGuarded() && reader != ListReader.WITHOUT_SCALA;
        if (isGuarded) {
            lastReadGuarded.put(table, true);
        } else {
            lastReadGuarded.invalidate(table);
        }
        Series series = new Series(table, now.getDefinition(), name.edition(), isGuarded);
        ManifestList list = ofAnyAge(series, now, name.snapshotId());
        requireRightPartitions(table, now.getDefinition(), name.snapshotId());
        FoundObject file = isGuarded && reader == ListReader.MAYBE_SPARK
                ? served.getIfPresent(list.file().object())
                : list.file();
        if (file == null) {
            file = new NullPartitionLists(
                            renderings.store(),
                            table,
                            layouts.of(table, series.definition()),
                            path -> list.tailManifest(path).or(() -> derivedManifest(table, series.definition(), path)))
                    .relisted(list)
                    .map(manifests -> TailManifests.list(
                            series, histories.snapshot(table, series.definition(), name.snapshotId()), manifests))
                    .orElse(list.file());
            served.put(list.file().object(), file);
        }
        return file;
    }

    private void requireRightPartitions(TableId table, Definition definition, long snapshotId) {
        if (!Definitions.mayBeOfFirstRelease(definition)) {
            return;
        }
        TableLayout layout = layouts.of(table, definition);
        if (Misfiling.isPossibleIn(layout)) {
            try (ChangePages changes = new ChangePages(catalog.tables(), table, largeRenderings)) {
                misfiled.requireSound(table, layout, snapshotId, changes);
            }
        }
    }

    /**
     * Clients walk history backwards, and a rendering builds only on an earlier one. So on the way to an old snapshot
     * this renders some at halving distances, which makes a walk over n snapshots cost n log n files instead of n².
     * A reader that a commit has overtaken is no walker, so that begins only with a second step back.
     */
    private ManifestList ofAnyAge(Series series, TableDescription now, long snapshotId) {
        long floor = Math.max(IdLine.of(now.getHead()).idAt(1), now.getHead().getFloor());
        long readBefore = Objects.requireNonNullElse(lastRead.asMap().put(series.table(), snapshotId), 0L);
        if (snapshotId < Math.min(readBefore, now.getHead().getSnapshotId())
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
            return of(series, snapshotId);
        }
        return cached(series, snapshotId)
                .or(() -> continueEarlierNote(series, snapshotId))
                .orElseGet(() -> find(series, snapshotId));
    }

    /** Lands an engine's commit. The engine reads the new list at once, so the same log entry notes a small append's tail. */
    public CommitResult commit(TableRef table, TableListing head, Commit commit) {
        Series series = new Series(head);
        Optional<RenderingDraft> note = noteAhead(series, head, commit);
        Commit.Builder withNote = commit.toBuilder();
        note.ifPresent(withNote::addRenderings);
        CommitResult result = catalog.commits().commit(table, withNote.build());
        // If an earlier copy of the request landed, the snapshot has that copy's note.
        if (result.getKnownKeysCount() == 0) {
            note.ifPresent(landed -> expect(series, landed.getRendering().getSnapshotId(), landed.getRendering()));
        }
        return result;
    }

    private ManifestList of(Series series, long snapshotId) {
        return cached(series, snapshotId).orElseGet(() -> find(series, snapshotId));
    }

    /** An engine may still have a list that it read before the upgrade. */
    private Optional<FoundObject> formerTailManifest(Series series, long snapshotId, String path) {
        return catalog.tables()
                .latestRendering(series.table(), series.formerNoteName(), snapshotId)
                .filter(note ->
                        note.getSnapshotId() == snapshotId && note.getView().hasTailAfter())
                .flatMap(note -> tails.formerManifest(
                        series, histories.snapshot(series.table(), series.definition(), snapshotId), note, path));
    }

    /** An expired snapshot that someone has pinned gets no hold, and so may go at any moment. It was only a short cut. */
    private void anchor(Series series, long snapshotId) {
        try {
            Definition now = catalog.pins()
                    .hold(TableRef.byId(series.table()), OptionalLong.of(snapshotId))
                    .getDefinition();
            of(new Series(series.table(), now, series.edition(), series.isGuarded()), snapshotId);
        } catch (RequestException failure) {
            if (!IcebergRefusals.isGone(failure)) {
                throw failure;
            }
        }
    }

    /** A list that is already noted does not wait for the table's other renderings. */
    private ManifestList find(Series series, long snapshotId) {
        Series.Key key = series.key(snapshotId);
        boolean looksFirst = notes.getIfPresent(key) != null || queue.isBusy(series.table());
        return openIfOf(series, snapshotId, looksFirst ? latest(series, snapshotId) : Optional.empty())
                .orElseGet(() -> queue.await(
                        series.table(),
                        key,
                        isAwaited ->
                                cached(series, snapshotId).orElseGet(() -> inTurn(series, snapshotId, isAwaited))));
    }

    private ManifestList inTurn(Series series, long snapshotId, BooleanSupplier isAwaited) {
        Optional<Rendering> latest = latest(series, snapshotId);
        return openIfOf(series, snapshotId, latest).orElseGet(() -> renderFrom(series, snapshotId, latest, isAwaited));
    }

    /** Empty unless the list needs nothing stored. More work than that deserves the newest note. */
    private Optional<ManifestList> continueEarlierNote(Series series, long snapshotId) {
        Rendering note = earlierNotes.asMap().remove(series.key(snapshotId));
        if (note == null) {
            return Optional.empty();
        }
        try {
            return tails.draft(
                            series,
                            histories
                                    .snapshot(series.table(), series.definition(), snapshotId)
                                    .parse(),
                            base(series, note))
                    .map(draft ->
                            winning(series, draft, catalog.commits().recordRendering(series.table(), draft.note())));
        } catch (RequestException _) {
            // The base may have gone. The usual way finds that out, and reports any other cause.
            return Optional.empty();
        }
    }

    private TailBase base(Series series, Rendering note) {
        return TailBase.noted(series.table(), stored(series, note), note);
    }

    private ManifestList winning(Series series, DraftList draft, Rendering winner) {
        return winner.equals(draft.note().getRendering()) ? remember(series, draft.list()) : open(series, winner);
    }

    private Optional<Rendering> latest(Series series, long snapshotId) {
        return Optional.ofNullable(notes.asMap().remove(series.key(snapshotId)))
                .or(() -> catalog.tables().latestRendering(series.table(), series.noteName(), snapshotId));
    }

    private Optional<ManifestList> openIfOf(Series series, long snapshotId, Optional<Rendering> latest) {
        return latest.filter(note -> note.getSnapshotId() == snapshotId).map(note -> open(series, note));
    }

    private ManifestList open(Series series, Rendering note) {
        Optional<ManifestList> stored = stored(series, note);
        if (!note.getView().hasTailAfter()) {
            return stored.orElseThrow();
        }
        ListedSnapshot snapshot = histories.snapshot(series.table(), series.definition(), note.getSnapshotId());
        return remember(series, tails.open(series, snapshot, TailBase.noted(series.table(), stored, note), note));
    }

    /** The note's own list, or that which its tail continues. */
    private Optional<ManifestList> stored(Series series, Rendering note) {
        long snapshotId = note.getView().hasTailAfter() ? note.getView().getTailAfter() : note.getSnapshotId();
        if (snapshotId == 0) {
            return Optional.empty();
        }
        return cached(series, snapshotId).or(() -> {
            StoredObject list = Renderings.object(series.table(), note);
            List<ManifestFile> manifests = new ArrayList<>();
            ManifestInput.ofOwnFiles()
                    .forEachManifest(new StoreInputFile(renderings.store(), list).fetchedIfSmall(), manifests::add);
            return Optional.of(
                    remember(series, new ManifestList(snapshotId, FoundObject.stored(list), manifests, null)));
        });
    }

    private ManifestList remember(Series series, ManifestList list) {
        cache.put(series.key(list.snapshotId()), list);
        return list;
    }

    private ManifestList renderFrom(
            Series series, long snapshotId, Optional<Rendering> latest, BooleanSupplier isAwaited) {
        Snapshot snapshot = catalog.tables().snapshot(TableRef.byId(series.table()), snapshotId);
        try {
            return render(
                    series, snapshot, latest.map(note -> base(series, note)).orElse(TailBase.NONE), isAwaited);
        } catch (RequestException failure) {
            boolean baseWentAway = IcebergRefusals.isGone(failure) || failure.failure() == Failure.CONFLICT;
            if (latest.isEmpty() || !baseWentAway) {
                throw failure;
            }
            return render(series, snapshot, TailBase.NONE, isAwaited);
        }
    }

    /** Of two nodes that render at once, the first to be noted wins. */
    private ManifestList render(Series series, Snapshot snapshot, TailBase base, BooleanSupplier isAwaited) {
        long snapshotId = snapshot.getId();
        long newFiles =
                snapshot.getTotals().getDataFiles() + snapshot.getTotals().getDeleteFiles() - base.liveFiles();
        boolean isLarge = newFiles > ChangePages.FEW_FILES;
        if (isLarge && others.render(series.table(), series.listName(snapshotId).path())) {
            Optional<ManifestList> theirs = openIfOf(series, snapshotId, latest(series, snapshotId));
            if (theirs.isPresent()) {
                return theirs.get();
            }
        }
        try (ChangePages changes = new ChangePages(catalog.tables(), series.table(), largeRenderings)) {
            if (isLarge) {
                changes.awaitPlace(isAwaited);
            }
            DraftList draft = tails.draft(series, snapshot, base)
                    .orElseGet(() -> store(series, snapshot, base.stored(), changes));
            Rendering winner = changes.step(() -> catalog.commits().recordRendering(series.table(), draft.note()));
            return winning(series, draft, winner);
        }
    }

    private DraftList store(Series series, Snapshot snapshot, Optional<ManifestList> base, ChangePages changes) {
        Function<Rendition, DraftList> render =
                rendition -> new SnapshotRenderer(renderings, series.table(), rendition, snapshot, changes)
                        .render(base, series.noteName());
        DraftList draft;
        Rendition exact = rendition(series, snapshot);
        try {
            draft = render.apply(exact);
        } catch (Rendition.TooNarrowException _) {
            draft = render.apply(exact.wide());
        }
        // The catalog leaves garbage out of its changes, so a snapshot that expired meanwhile gives a wrong count.
        if (draft.list().liveFiles()
                != snapshot.getTotals().getDataFiles() + snapshot.getTotals().getDeleteFiles()) {
            throw Failure.EXPIRED.because("snapshot " + snapshot.getId() + " expired while it was being rendered");
        }
        return draft;
    }

    private Optional<RenderingDraft> noteAhead(Series series, TableListing head, Commit commit) {
        if (commit.getSnapshotsCount() != 1
                || !commit.hasBaseSnapshotId()
                || commit.hasDefinitionChange()
                || commit.getSnapshots(0).getOperation() != Operation.APPEND) {
            return Optional.empty();
        }
        Optional<ManifestList> parent =
                head.snapshotId() == 0 ? Optional.empty() : Optional.of(of(series, head.snapshotId()));
        return tails.noteAhead(series, parent, commit.getSnapshots(0), head.lastSequenceNumber() + 1);
    }

    private Rendition rendition(Series series, Snapshot snapshot) {
        TableLayout layout = layouts.of(series.table(), series.definition());
        return new Rendition(series, layout, layouts.schema(series.table(), layout, snapshot.getSchemaId()));
    }

    private Optional<ManifestList> cached(Series series, long snapshotId) {
        return Optional.ofNullable(cache.getIfPresent(series.key(snapshotId)));
    }
}
