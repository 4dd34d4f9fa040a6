package io.tallyhouse.catalog.machine.dispatch;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.tallyhouse.catalog.machine.files.ChangeListing;
import io.tallyhouse.catalog.machine.files.TableView;
import io.tallyhouse.catalog.machine.retention.DefinitionVersions;
import io.tallyhouse.catalog.machine.retention.RenderingRows;
import io.tallyhouse.catalog.machine.retention.SnapshotHistory;
import io.tallyhouse.catalog.protocol.tables.HoldRequest;
import io.tallyhouse.catalog.protocol.tables.TableReply;
import io.tallyhouse.data.history.SnapshotPacker;
import io.tallyhouse.model.catalog.ChangeScan;
import io.tallyhouse.model.catalog.DefinitionPart;
import io.tallyhouse.model.catalog.EncodedFilePage;
import io.tallyhouse.model.catalog.HeadOrBuilder;
import io.tallyhouse.model.catalog.KnownTable;
import io.tallyhouse.model.catalog.Rendering;
import io.tallyhouse.model.catalog.Totals;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** What a node that loads a table for an engine would ask for next, given what it knows. */
final class LoadDelta {
    /** A busy table retains 1,000, and expiry runs a little behind. */
    private static final int MAX_SNAPSHOTS = 1200;

    /** Not every load is followed by a read of the list, so more than this wait until they are asked for. */
    private static final int MAX_FILES = 64;

    private LoadDelta() {}

    static void add(TableView table, HoldRequest hold, TableReply.Builder reply) {
        KnownTable known = hold.getKnown();
        HeadOrBuilder head = table.head();
        reply.setHead(table.row.getHead());
        if (head.getIsView()) {
            return;
        }
        if (known.getDefinitionVersion() != head.getDefinitionVersion()) {
            reply.addAllParts(DefinitionVersions.layoutParts(table));
            int orderId = table.definition().getDefaultSortOrderId();
            Optional.ofNullable(DefinitionVersions.findPart(table, DefinitionPart.Kind.SORT_ORDER, orderId))
                    .ifPresent(reply::addParts);
        }
        long heldId = hold.hasSnapshotId() ? hold.getSnapshotId() : head.getSnapshotId();
        if (known.getSnapshotId() < heldId) {
            int unknown = (int) Math.min(MAX_SNAPSHOTS, heldId - known.getSnapshotId());
            List<ByteString> snapshots = SnapshotHistory.page(table, known.getSnapshotId(), unknown);
            int packed = hold.getTakesPacked() ? SnapshotPacker.packedAmong(snapshots.size()) : 0;
            addPacked(snapshots.subList(0, packed), reply);
            reply.addAllSnapshots(snapshots.subList(packed, snapshots.size()));
            Rendering rendering = RenderingRows.latest(table, known.getRenderingName(), heldId);
            reply.setRendering(
                    rendering != null
                            ? rendering
                            : Rendering.newBuilder()
                                    .setName(known.getRenderingName())
                                    .build());
            // Whoever has loaded the table before, and has read no list, probably only watches it.
            if (known.getWantsFiles() && (rendering != null || known.getSnapshotId() == 0)) {
                addNewestFiles(table, heldId, rendering, reply);
            }
        }
    }

    /** On its way to another node a reply is signed twice and copied about six times, ahead of the commits on its connection. */
    private static void addPacked(List<ByteString> snapshots, TableReply.Builder reply) {
        if (!snapshots.isEmpty()) {
            SnapshotPacker packer = new SnapshotPacker();
            for (List<ByteString> block : Lists.partition(snapshots, SnapshotPacker.BLOCK_SNAPSHOTS)) {
                reply.addPackedSnapshots(packer.pack(block));
            }
        }
    }

    /** The files that the snapshot's list is likely to be rendered from, if they are few. */
    private static void addNewestFiles(
            TableView table, long heldId, @Nullable Rendering note, TableReply.Builder reply) {
        // A tail's files mostly come from as many snapshots, or fewer.
        long afterId = note == null
                ? 0
                : Math.max(
                        note.getView().getTailAfter(),
                        note.getSnapshotId() - note.getView().getTailFiles());
        Totals totals = table.head().getTotals();
        long likelyFiles = note == null ? totals.getDataFiles() + totals.getDeleteFiles() : heldId - afterId;
        if (likelyFiles > MAX_FILES) {
            return;
        }
        EncodedFilePage page = ChangeListing.changes(
                table,
                ChangeScan.newBuilder()
                        .setDirection(ChangeScan.Direction.ADDED)
                        .setAfterSnapshot(afterId)
                        .setThroughSnapshot(heldId)
                        .setOnlyLive(true)
                        .setLimit(MAX_FILES)
                        .build());
        if (page.getNextPageToken().isEmpty()) {
            reply.setEncodedFiles(page).setFilesAfter(afterId);
        }
    }
}
