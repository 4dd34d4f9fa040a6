package io.tallyhouse.iceberg.commit;

import io.tallyhouse.iceberg.metadata.ListedSnapshot;
import io.tallyhouse.iceberg.metadata.SnapshotIds;
import io.tallyhouse.iceberg.metadata.TableListing;
import io.tallyhouse.iceberg.render.ConflictMarks;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.Operation;
import io.tallyhouse.model.catalog.SnapshotDraft;
import io.tallyhouse.model.catalog.SnapshotView;
import io.tallyhouse.model.catalog.TableRef;
import io.tallyhouse.model.catalog.Tables;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.IntUnaryOperator;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.MetadataUpdate;
import org.apache.iceberg.MetadataUpdate.AddSnapshot;
import org.apache.iceberg.MetadataUpdate.RemoveSnapshotRef;
import org.apache.iceberg.MetadataUpdate.SetCurrentSchema;
import org.apache.iceberg.MetadataUpdate.SetSnapshotRef;
import org.apache.iceberg.SnapshotRef;

/** The snapshots that a commit adds. They must continue the table's one line of history, and become current. */
final class NewSnapshots {
    private final TableListing listing;
    private final List<org.apache.iceberg.Snapshot> added;
    private final boolean removesMain;
    private final boolean isRebased;
    private final boolean assertsParent;

    /** How many commits overtook a create-or-replace. Its sequence numbers all rise by that much. */
    private final long overtakenBy;

    /** @param isRebased it is a {@link RebasedAppend}, which gets its parent, number and schema when it lands */
    NewSnapshots(TableListing listing, CommitRequest request, boolean isRebased, Tables tables) {
        this.isRebased = isRebased;
        this.listing = listing;
        this.added = request.updates(AddSnapshot.class).stream()
                .map(AddSnapshot::snapshot)
                .toList();
        assertsParent = !added.isEmpty() && request.assertsMain();
        Optional<Long> before = listing.ref(SnapshotRef.MAIN_BRANCH).map(ListedSnapshot::shownId);
        Optional<Long> after = before;
        for (MetadataUpdate update : request.updates()) {
            if (update instanceof SetSnapshotRef ref && ref.name().equals(SnapshotRef.MAIN_BRANCH)) {
                after = Optional.of(ref.snapshotId());
            } else if (update instanceof RemoveSnapshotRef ref && ref.name().equals(SnapshotRef.MAIN_BRANCH)) {
                after = Optional.empty();
            }
        }
        removesMain = before.isPresent() && after.isEmpty();
        if (added.isEmpty() && after.isPresent() && !after.equals(before)) {
            throw Failure.UNSUPPORTED.because("moving 'main' back is not supported: restore the snapshot instead");
        }
        if (!added.isEmpty() && !after.equals(Optional.of(added.getLast().snapshotId()))) {
            throw Failure.UNSUPPORTED.because("staged snapshots are not supported: a new snapshot must become 'main'");
        }
        overtakenBy = mayBeRenumbered(request)
                ? Math.max(
                        0, listing.lastSequenceNumber() + 1 - added.getFirst().sequenceNumber())
                : 0;
        LaterSnapshots later = new LaterSnapshots(tables, listing);
        if (removesMain && request.replacesAnyHead() && request.setsWholeDefinition()) {
            if (request.loadedId().map(later::mayHaveChangedRows).orElse(true)) {
                requireNoRows(tables);
            }
        } else if (!request.discardsLaterRows()
                && loadedByReplacement(request)
                        .filter(later::mayHaveChangedRows)
                        .isPresent()) {
            throw Failure.CONFLICT.because(
                    "Requirement failed: branch main has changed: rows were committed while the replacement was being written");
        }
        checkLine(before);
        checkSchema(request);
    }

    boolean isEmpty() {
        return added.isEmpty() && !removesMain;
    }

    /** Whether the commit discards the table's present files, as create-or-replace does. */
    boolean replacesTable() {
        return removesMain
                || (listing.snapshotId() > 0
                        && !isRebased
                        && !added.isEmpty()
                        && added.getFirst().parentId() == null);
    }

    /** Our id for a snapshot that is listed or new. */
    Optional<Long> find(long shownId) {
        return added.stream()
                .filter(snapshot -> snapshot.snapshotId() == shownId)
                .map(snapshot -> snapshot.sequenceNumber() + overtakenBy)
                .findFirst()
                .or(() -> listing.snapshotShownAs(shownId).map(ListedSnapshot::id));
    }

    /** Reads the manifests. A table cannot be left without a snapshot, so removing "main" makes an empty one. */
    List<SnapshotDraft> read(
            SentManifests sent,
            ManifestDiff diff,
            List<ManifestFile> current,
            IntUnaryOperator schemaIds,
            BooleanSupplier keepsColumns) {
        List<SnapshotDraft> drafts = new ArrayList<>();
        List<ManifestFile> parent = current;
        for (org.apache.iceberg.Snapshot snapshot : added) {
            SnapshotDraft.Builder draft = SnapshotDrafts.describing(snapshot);
            if (snapshot.schemaId() != null && !isRebased) {
                draft.setSchemaId(schemaIds.applyAsInt(snapshot.schemaId()));
            }
            List<ManifestFile> child = sent.of(snapshot);
            diff.compare(parent, child, snapshot.sequenceNumber(), draft);
            if (overtakenBy > 0) {
                renumber(draft, drafts.isEmpty() ? current : List.of());
            }
            drafts.add(
                    drafts.isEmpty() && replacesTable()
                            ? replacing(draft, keepsColumns.getAsBoolean())
                            : draft.build());
            parent = child;
        }
        if (removesMain) {
            SnapshotDraft.Builder draft = SnapshotDraft.newBuilder();
            diff.compare(current, List.of(), listing.lastSequenceNumber() + 1, draft);
            drafts.add(replacing(draft, false));
        }
        return drafts;
    }

    /** The snapshot at which a replacement began, if it is known and may not be the head. */
    private Optional<Long> loadedByReplacement(CommitRequest request) {
        if (overtakenBy > 0) {
            return Optional.of(added.getFirst().sequenceNumber() - 1);
        }
        // With no snapshot of its own it removes "main", unless the table that it loaded had none.
        return added.isEmpty() && request.replacesAnyHead() && !removesMain ? Optional.of(0L) : Optional.empty();
    }

    private void requireNoRows(Tables tables) {
        if (tables.snapshot(TableRef.byId(listing.table()), listing.snapshotId())
                        .getTotals()
                        .getDataFiles()
                > 0) {
            throw Failure.CONFLICT.because(
                    "Requirement failed: rows were committed that this replacement may not have loaded. Empty the table first,"
                            + " assert the snapshot of 'main', or run it again from a client that passes the server's cookies on"
                            + " and has no unfinished replacement of this table");
        }
    }

    /** A snapshot whose id is its sequence number could not keep that id. */
    private boolean mayBeRenumbered(CommitRequest request) {
        return !added.isEmpty()
                && added.getFirst().parentId() == null
                && added.getFirst().sequenceNumber() > 0
                && request.replacesAnyHead()
                && added.stream().allMatch(snapshot -> snapshot.snapshotId() >= SnapshotIds.MIN_ALIAS);
    }

    /** Deletes reach the same rows as before only if all the table's files move together, so none may be kept. */
    private void renumber(SnapshotDraft.Builder draft, List<ManifestFile> discarded) {
        long files = discarded.stream()
                .filter(manifest -> !ConflictMarks.listsMarks(manifest))
                .mapToLong(manifest -> (long) manifest.addedFilesCount() + manifest.existingFilesCount())
                .sum();
        if (draft.getRemoveCount() < files) {
            throw Failure.CONFLICT.because(
                    "Requirement failed: branch main has changed, and the replacement keeps some of its files");
        }
        for (int index = 0; index < draft.getAddCount(); index++) {
            FileEntry file = draft.getAdd(index);
            if (file.getDataSequenceNumber() != 0) {
                draft.setAdd(index, file.toBuilder().setDataSequenceNumber(file.getDataSequenceNumber() + overtakenBy));
            }
        }
    }

    private SnapshotDraft replacing(SnapshotDraft.Builder draft, boolean keepsColumns) {
        return draft.setOperation(Operation.OVERWRITE)
                .setView(SnapshotView.newBuilder()
                        .setReplacesTable(true)
                        .setKeepsHistory(assertsParent && keepsColumns)
                        .setHidesHistory(assertsParent && !keepsColumns))
                .build();
    }

    /** A replacement that keeps the columns which it loaded neither sets nor asserts them. Only its snapshot names them. */
    private void checkSchema(CommitRequest request) {
        if (added.isEmpty() || request.createsTable() || request.assertsMain() || request.has(SetCurrentSchema.class)) {
            return;
        }
        Integer schemaId = added.getLast().schemaId();
        if (added.getFirst().parentId() == null
                && schemaId != null
                && schemaId != listing.definition().getCurrentSchemaId()) {
            throw Failure.CONFLICT.because(
                    "Requirement failed: current schema changed while the replacement was being written");
        }
    }

    private void checkLine(Optional<Long> head) {
        Optional<Long> parent = head;
        long id = listing.lastSequenceNumber();
        Set<Long> seen = new HashSet<>();
        for (org.apache.iceberg.Snapshot snapshot : added) {
            boolean startsAfresh = snapshot.parentId() == null && seen.isEmpty();
            boolean follows = snapshot.sequenceNumber() + overtakenBy == ++id
                    && (startsAfresh || parent.equals(Optional.ofNullable(snapshot.parentId())));
            if (!follows && !isRebased) {
                throw Failure.CONFLICT.because(
                        "Requirement failed: branch main has changed: the next snapshot has sequence number %d and parent %s"
                                .formatted(id, parent.map(Object::toString).orElse("none")));
            }
            if (!seen.add(snapshot.snapshotId())
                    || listing.snapshotShownAs(snapshot.snapshotId()).isPresent()) {
                throw Failure.INVALID.because("snapshot id " + snapshot.snapshotId() + " is already in use");
            }
            parent = Optional.of(snapshot.snapshotId());
        }
    }
}
