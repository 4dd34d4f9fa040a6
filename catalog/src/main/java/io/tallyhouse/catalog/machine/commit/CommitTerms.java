package io.tallyhouse.catalog.machine.commit;

import io.tallyhouse.catalog.machine.files.TableView;
import io.tallyhouse.catalog.machine.retention.DefinitionVersions;
import io.tallyhouse.catalog.machine.retention.RenderingRows;
import io.tallyhouse.catalog.machine.retention.Schemas;
import io.tallyhouse.catalog.machine.retention.SnapshotHistory;
import io.tallyhouse.catalog.machine.rows.TryAgain;
import io.tallyhouse.catalog.protocol.tables.CommitHeader;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.catalog.Commit;
import io.tallyhouse.model.catalog.HeadOrBuilder;
import io.tallyhouse.model.catalog.RenderingDraft;

/** The compare half of compare-and-swap: all that a commit asks of the table, apart from its files. */
final class CommitTerms {
    private CommitTerms() {}

    static void check(TableView table, CommitHeader header) {
        Commit commit = header.getCommit();
        HeadOrBuilder head = table.head();
        table.requireNotDropped();
        DropPromises.check(table, header);
        if (head.getIsView() && commit.getSnapshotsCount() > 0) {
            throw Failure.INVALID.because("a view has no files");
        }
        if (commit.hasBaseSnapshotId() && commit.getBaseSnapshotId() != head.getSnapshotId()) {
            throw Failure.CONFLICT.because("the commit is based on snapshot %d, but the table is at %d"
                    .formatted(commit.getBaseSnapshotId(), head.getSnapshotId()));
        }
        if (table.snapshotIds().isSkipped(commit.getReadSnapshotId())
                || table.snapshotIds().isSkipped(commit.getUneditedSince())
                || table.snapshotIds().isSkipped(commit.getUnimportedSince())
                || (commit.hasLayoutVersion()
                        && commit.getLayoutVersion() < table.snapshotIds().lastSkipped())) {
            throw Failure.CONFLICT.because("the catalog was rebuilt from an older copy after the table was read");
        }
        if (commit.hasReadSnapshotId() && commit.getReadSnapshotId() > head.getSnapshotId()) {
            throw Failure.INVALID.because("the table has no snapshot " + commit.getReadSnapshotId());
        }
        if (commit.hasUneditedSince()) {
            Edits.requireNoneAfter(table, commit.getUneditedSince());
        }
        if (commit.hasUnimportedSince() && table.row.getLastImport() > commit.getUnimportedSince()) {
            throw Failure.CONFLICT.because("the commit conflicts: snapshot %d imported files after snapshot %d"
                    .formatted(table.row.getLastImport(), commit.getUnimportedSince()));
        }
        if (commit.hasSchemaId() && commit.getSchemaId() != head.getSchemaId()) {
            throw Failure.CONFLICT.because("the commit is for schema %d, but the table has schema %d"
                    .formatted(commit.getSchemaId(), head.getSchemaId()));
        }
        if (commit.hasDefinitionVersion() && commit.getDefinitionVersion() != head.getDefinitionVersion()) {
            throw Failure.CONFLICT.because("the table's schema, partitioning, properties or tags changed meanwhile");
        }
        long lastSnapshot = table.nextSnapshotId() - 1 + commit.getSnapshotsCount();
        if (commit.hasDefinitionChange()) {
            DefinitionVersions.check(table, commit.getDefinitionChange(), lastSnapshot);
        }
        for (RenderingDraft draft : commit.getRenderingsList()) {
            long snapshotId = draft.getRendering().getSnapshotId();
            if (snapshotId < table.nextSnapshotId() || snapshotId > lastSnapshot) {
                SnapshotHistory.require(table, snapshotId, true);
            }
        }
        if (header.getNamesCheckedVersion() < table.row.getReusedNamesVersion()
                && commit.getSnapshotsCount() > 0
                && !header.getRestore()) {
            throw TryAgain.afterRecheck(table.now.index());
        }
        if (commit.hasDuplicatesAsOf()) {
            Discards.requireNoneAfter(table, commit.getDuplicatesAsOf());
        }
        RowLineage.checkOffsets(table, commit);
        Schemas.check(table, commit);
        RenderingRows.check(table, commit.getRenderingsList(), header.getCheckedAtIndex());
    }
}
