package io.tallyhouse.iceberg.commit;

import io.tallyhouse.iceberg.IcebergRefusals;
import io.tallyhouse.iceberg.metadata.ListedSnapshot;
import io.tallyhouse.iceberg.metadata.SnapshotIds;
import io.tallyhouse.iceberg.metadata.TableListing;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.catalog.Definitions;
import io.tallyhouse.model.catalog.IdLine;
import io.tallyhouse.model.catalog.TableRef;
import io.tallyhouse.model.catalog.Tables;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.LongFunction;
import org.apache.iceberg.DataOperations;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.MetadataUpdate.AddSnapshot;
import org.apache.iceberg.MetadataUpdate.SetSnapshotRef;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.UpdateRequirement.AssertRefSnapshotID;

/**
 * An engine's append that may land on another head than the one that it was built on. The engine may have chosen its rows by
 * what it read. So either only compaction has come between, which changes no row, or the table asks for blind appends. See
 * journal/design/blind-appends.md.
 *
 * @param parent the manifests of the snapshot that the engine built on
 * @param isBlind whether any head will do, and not just the one that was checked
 */
record RebasedAppend(List<ManifestFile> parent, boolean isBlind) {
    /** Empty for a commit that must find the head where it left it. */
    static Optional<RebasedAppend> of(
            TableListing head, CommitRequest request, Tables tables, LongFunction<List<ManifestFile>> manifests) {
        if (!onlyAppends(request)) {
            return Optional.empty();
        }
        Snapshot snapshot = request.updates(AddSnapshot.class).getFirst().snapshot();
        boolean isBlind = Definitions.allowsBlindAppends(head.definition());
        LaterSnapshots later = new LaterSnapshots(tables, head);
        try {
            return parentId(head, snapshot, tables)
                    .filter(id -> isBlind
                            || (id < head.snapshotId()
                                    && snapshot.sequenceNumber()
                                            == IdLine.of(head.definition()).next(id)
                                    && later.areAllCompactions(id)))
                    .filter(id -> !Definitions.isFromBeforeRedefinition(head.definition(), Math.max(id, 1)))
                    // Definitions that 0.1.0 wrote do not say when they replaced the columns.
                    .filter(id -> Objects.equals(
                                    snapshot.schemaId(), head.definition().getCurrentSchemaId())
                            || !later.mayHaveReplacedTable(id))
                    .map(id -> new RebasedAppend(manifests.apply(id), isBlind));
        } catch (RequestException failure) {
            if (IcebergRefusals.isGone(failure)) {
                return Optional.empty();
            }
            throw failure;
        }
    }

    /** A snapshot whose id is its sequence number could not keep that id. */
    private static boolean onlyAppends(CommitRequest request) {
        return request.updates().size() == 2
                && request.updates().getFirst() instanceof AddSnapshot added
                && request.updates().getLast() instanceof SetSnapshotRef ref
                && ref.name().equals(SnapshotRef.MAIN_BRANCH)
                && DataOperations.APPEND.equals(added.snapshot().operation())
                && added.snapshot().snapshotId() != added.snapshot().sequenceNumber()
                && request.assertsMain()
                && request.requirements(AssertRefSnapshotID.class).stream()
                        .allMatch(asserted -> asserted.refName().equals(SnapshotRef.MAIN_BRANCH)
                                && Objects.equals(
                                        asserted.snapshotId(), added.snapshot().parentId()));
    }

    /** A busy table may no longer list the parent, which the engine's load still holds. */
    private static Optional<Long> parentId(TableListing head, Snapshot snapshot, Tables tables) {
        Long shownId = snapshot.parentId();
        if (shownId == null) {
            return Optional.of(0L);
        }
        return head.snapshotShownAs(shownId)
                .map(ListedSnapshot::id)
                .or(() -> Optional.of(snapshot.sequenceNumber() - 1)
                        .filter(id -> id > 0
                                && SnapshotIds.shown(tables.snapshot(TableRef.byId(head.table()), id)) == shownId));
    }
}
