package io.tallyhouse.iceberg.commit;

import io.tallyhouse.iceberg.IcebergRefusals;
import io.tallyhouse.iceberg.SnapshotHolds;
import io.tallyhouse.iceberg.metadata.Layouts;
import io.tallyhouse.iceberg.metadata.RecentHolds;
import io.tallyhouse.iceberg.metadata.SnapshotIds;
import io.tallyhouse.iceberg.metadata.TableListing;
import io.tallyhouse.iceberg.metadata.TableListings;
import io.tallyhouse.iceberg.metadata.TableVersion;
import io.tallyhouse.iceberg.render.ManifestLists;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.Catalog;
import io.tallyhouse.model.catalog.Commit;
import io.tallyhouse.model.catalog.CommitResult;
import io.tallyhouse.model.catalog.TableDescription;
import io.tallyhouse.model.catalog.TableRef;
import io.tallyhouse.model.catalog.TableState;
import io.tallyhouse.model.catalog.WriterPause;
import io.tallyhouse.model.store.ObjectStore;
import java.util.List;
import java.util.Optional;
import java.util.stream.Gatherers;

/** Lands engines' commits. A call that returns has been applied, now or by an earlier copy of the request. */
public final class TableCommitter {
    /** @param held the table as the commit left it, if it also held that head */
    public record Applied(TableId table, Optional<TableDescription> held) {
        public Applied(TableId table) {
            this(table, Optional.empty());
        }
    }

    private static final int MAX_ATTEMPTS = 5;
    private static final int MAX_EXPIRY_HOLDS = 1000;
    private static final int HOLDS_AT_ONCE = 32;

    private final Catalog catalog;
    private final ObjectStore store;
    private final TableListings listings;
    private final Layouts layouts;
    private final ManifestLists lists;
    private final RecentHolds holds;
    private final RecentUploads uploads;
    private final ImportMemory memory;
    private final RetryTurns turns;
    private final KeySearch keys;

    public TableCommitter(
            Catalog catalog,
            ObjectStore store,
            TableListings listings,
            Layouts layouts,
            ManifestLists lists,
            RecentHolds holds,
            RecentUploads uploads,
            ImportMemory memory,
            RetryTurns turns) {
        this.turns = turns;
        this.catalog = catalog;
        this.store = store;
        this.listings = listings;
        this.layouts = layouts;
        this.lists = lists;
        this.holds = holds;
        this.uploads = uploads;
        this.memory = memory;
        this.keys = new KeySearch(store);
    }

    public Applied commit(TableRef table, CommitRequest request) {
        try {
            Applied applied = landOrRefuse(table, request);
            turns.noteEnd(table.id(), request);
            return applied;
        } catch (RequestException refusal) {
            if (refusal.failure() == Failure.CONFLICT) {
                turns.noteConflict(table.id(), request);
            } else if (IcebergRefusals.isFinal(refusal)) {
                turns.noteEnd(table.id(), request);
            }
            throw refusal;
        }
    }

    private Applied landOrRefuse(TableRef table, CommitRequest request) {
        try (WriterPause pause = new WriterPause(duration -> catalog.commits().pauseWriters(table.id(), duration))) {
            return land(table, request, pause);
        } catch (RequestException refusal) {
            // A client that is refused deletes the files of its commit.
            TableRef meant = table.orMeant(request.tableUuid());
            catalog.commits().firstAnswerOrRefuse(meant, request.keys(), refusal);
            return new Applied(meant.id());
        }
    }

    private boolean wasApplied(TableId table, CommitRequest request) {
        return catalog.commits().firstAnswer(table, request.keys()).isPresent();
    }

    private Applied land(TableRef table, CommitRequest request, WriterPause pause) {
        // The shard checks the head and the definition that a snapshot was prepared for, so they may be a guess.
        TableDescription now = holds.guessFor(table.id())
                .filter(held -> request.addsSnapshotOn(SnapshotIds.shown(
                        held.getHead().getSnapshotId(), held.getHead().getAlias())))
                .orElseGet(() -> catalog.tables().describe(table));
        for (int attempt = 1; ; attempt++) {
            if (request.discardsLaterRows() && pause.beforeAttempt().isPresent()) {
                now = catalog.tables().describe(table);
            }
            boolean isProposed = false;
            try (ImportMemory.Share share = memory.new Share(table.id().tenant())) {
                TableListing head = listings.of(table.id(), now).with(request.guards());
                Translation.Result result = translate(head, now, request, share);
                isProposed = true;
                return new Applied(table.id(), propose(table, result, turns.hasTurn(table.id(), request)));
            } catch (RequestException refusal) {
                if (!IcebergRefusals.isFinal(refusal)) {
                    throw refusal;
                }
                if (wasApplied(table.id(), request)) {
                    return new Applied(table.id());
                }
                // If the table moved meanwhile, the client's requirements decide whether that matters.
                TableDescription before = now;
                now = catalog.tables().describe(table);
                if (TableVersion.of(now.getHead()).equals(TableVersion.of(before.getHead()))) {
                    throw refusal;
                }
                if (attempt == MAX_ATTEMPTS) {
                    throw isProposed && refusal.failure() == Failure.CONFLICT
                            ? Failure.UNAVAILABLE.because("other commits kept getting in first", refusal)
                            : refusal;
                }
            }
        }
    }

    private Translation.Result translate(
            TableListing head, TableDescription now, CommitRequest request, ImportMemory.Share share) {
        if (request.createsTable() && now.getHead().getState() != TableState.STAGED) {
            throw Failure.CONFLICT.because("Requirement failed: table already exists");
        }
        return new Translation(head, request, store, layouts, lists).run(catalog.tables(), keys, uploads, share);
    }

    private Optional<TableDescription> propose(TableRef table, Translation.Result result, boolean hasTurn) {
        Commit commit = result.commit().toBuilder().setPassesPause(hasTurn).build();
        // A key is kept even if nothing changes, or its resend could undo a later change.
        if (commit.getSnapshotsCount() > 0
                || commit.hasDefinitionChange()
                || commit.getRaiseFloorTo() > 0
                || commit.getKeysCount() > 0) {
            holdForCleanUp(table.id(), result.expired());
            return Optional.of(lists.commit(table, result.seen(), commit))
                    .filter(CommitResult::hasHeld)
                    .map(CommitResult::getHeld);
        }
        return Optional.empty();
    }

    /** A client that has expired snapshots goes on to read their manifest lists, and Spark fails if one is missing. */
    private void holdForCleanUp(TableId table, List<Long> expired) {
        expired.stream()
                .limit(MAX_EXPIRY_HOLDS)
                .gather(Gatherers.mapConcurrent(HOLDS_AT_ONCE, id -> new SnapshotHolds(catalog).tryHold(table, id)))
                .forEach(_ -> {});
    }
}
