package io.tallyhouse.catalog.table;

import io.tallyhouse.catalog.retention.RenderingRows;
import io.tallyhouse.catalog.table.proto.HoldRequest;
import io.tallyhouse.catalog.table.proto.TableReply;
import io.tallyhouse.model.catalog.DefinitionPart;
import io.tallyhouse.model.catalog.HeadOrBuilder;
import io.tallyhouse.model.catalog.KnownTable;
import io.tallyhouse.model.catalog.Rendering;
import java.util.Optional;

/** What a node that loads a table for an engine would ask for next, given what it knows. */
final class LoadDelta {
    /** A busy table retains 1,000, and expiry runs a little behind. */
    private static final int MAX_SNAPSHOTS = 1200;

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
            reply.addAllSnapshots(SnapshotHistory.page(table, known.getSnapshotId(), unknown));
            Rendering rendering = RenderingRows.latest(table, known.getRenderingName(), heldId);
            reply.setRendering(
                    rendering != null
                            ? rendering
                            : Rendering.newBuilder()
                                    .setName(known.getRenderingName())
                                    .build());
        }
    }
}
