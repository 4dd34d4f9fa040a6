package io.tallyhouse.iceberg.compat;

import io.tallyhouse.iceberg.commit.CommitRequest;
import io.tallyhouse.iceberg.metadata.TableListing;
import io.tallyhouse.model.catalog.Commit;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.Operation;
import io.tallyhouse.model.catalog.SnapshotDraft;
import io.tallyhouse.model.catalog.TableLayout;
import io.tallyhouse.model.catalog.TableRef;
import io.tallyhouse.model.catalog.Tables;
import io.tallyhouse.model.store.ObjectStore;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.ObjIntConsumer;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.DataOperations;
import org.apache.iceberg.MetadataUpdate.AddSnapshot;
import org.apache.iceberg.Snapshot;

/** Refuses or corrects what a known fault of its sender may have done to one commit. */
public final class CommitChecks {
    /** The commit's own manifests. */
    public interface Sent {
        /** Whether the snapshot's list has manifests under {@link VoidSpecs}. */
        boolean keepsRelisted(Snapshot snapshot);

        /** Passes each data file that the snapshot lists as deleted, and the spec under which it does. */
        void forEachDropped(Snapshot snapshot, TableLayout layout, ObjIntConsumer<ContentFile<?>> action);
    }

    private final CommitRequest request;
    private final Tables tables;
    private final TableListing head;
    private final TableLayout layout;
    private final Optional<PyIceberg> pyIceberg;
    private final UnreadDrops drops;
    private final UnprovedDrops unproved;

    public CommitChecks(
            CommitRequest request, Tables tables, ObjectStore store, TableListing head, TableLayout layout) {
        this.request = request;
        this.tables = tables;
        this.head = head;
        this.layout = layout;
        this.pyIceberg = request.sender()
                .pyIceberg()
                .or(() -> PyIceberg.shownBy(request.sender().userAgent(), request.updates(AddSnapshot.class)));
        this.drops = new UnreadDrops(pyIceberg, layout.schema());
        this.unproved = new UnprovedDrops(store, head.table(), layout);
    }

    /** Takes each file of the manifests that the commit drops. */
    public void noteFormerFile(ContentFile<?> file) {
        drops.note(file);
        unproved.note(file);
    }

    /**
     * For the faults of Iceberg's Java library and of Spark, in a commit that does not replace the table.
     *
     * @param seen the head, with the guards of the lists that the sender built on
     * @param formerDeletes the delete files in the manifests that the commit drops, by path
     */
    public void correctForJava(
            Commit.Builder commit, TableListing seen, Sent sent, Map<String, FileEntry> formerDeletes) {
        GuardedCommits guarded = new GuardedCommits(seen, layout);
        guarded.refuseIfBlind(
                request,
                commit.getSnapshotsList(),
                request.updates(AddSnapshot.class).stream().anyMatch(added -> sent.keepsRelisted(added.snapshot())));
        if (request.guards().coverManifests()) {
            request.snapshotsBySpark().stream()
                    .filter(snapshot -> DataOperations.DELETE.equals(snapshot.operation()))
                    .forEach(delete -> sent.forEachDropped(delete, layout, guarded::refuseIfUnguarded));
        }
        request.snapshotsByTrino().stream()
                .filter(snapshot -> DataOperations.DELETE.equals(snapshot.operation()))
                .forEach(delete -> sent.forEachDropped(delete, layout, (file, _) -> NanDrops.refuse(file)));
        MisjudgedDeletes misjudged = new MisjudgedDeletes(tables, head);
        commit.getSnapshotsBuilderList().forEach(draft -> misjudged.keepThoseThatApply(draft, formerDeletes));
    }

    /** For a commit that does not replace the table. */
    public void refuseDropsByUnprovedBounds(List<SnapshotDraft> drafts) {
        unproved.refuse(drafts, index -> {
            Operation operation = drafts.get(index).getOperation();
            // PyIceberg has read the files that it overwrites.
            return (operation == Operation.DELETE || (operation == Operation.OVERWRITE && pyIceberg.isEmpty()))
                    && !UnreadDrops.replacesAllRows(drafts, index, tables.head(TableRef.byId(head.table())));
        });
    }

    public void checkForPyIceberg(List<SnapshotDraft> drafts) {
        if (pyIceberg.isPresent()) {
            drops.refuse(drafts, tables, head.table());
            DoubledZeros.refuse(drafts, layout);
            new UnappliedDeletes(tables, head, layout.schema()).requireNoneIsCopiedOver(drafts);
        }
    }
}
