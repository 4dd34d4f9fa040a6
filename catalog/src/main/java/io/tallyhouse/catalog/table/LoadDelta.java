package io.tallyhouse.catalog.table;

import io.tallyhouse.catalog.retention.RenderingRows;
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

    static void add(TableView table, KnownTable known, TableReply.Builder reply) {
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
        if (known.getSnapshotId() < head.getSnapshotId()) {
            reply.addAllSnapshots(SnapshotHistory.page(table, known.getSnapshotId(), MAX_SNAPSHOTS));
            Rendering rendering = RenderingRows.latest(table, known.getRenderingName(), head.getSnapshotId());
            reply.setRendering(
                    rendering != null
                            ? rendering
                            : Rendering.newBuilder()
                                    .setName(known.getRenderingName())
                                    .build());
        }
    }
}
