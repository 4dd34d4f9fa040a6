package io.tallyhouse.iceberg.commit;

import com.google.common.base.Suppliers;
import io.tallyhouse.data.columns.TypeChanges;
import io.tallyhouse.iceberg.IcebergRefusals;
import io.tallyhouse.iceberg.compat.CommitChecks;
import io.tallyhouse.iceberg.compat.SparkGuards;
import io.tallyhouse.iceberg.metadata.Layouts;
import io.tallyhouse.iceberg.metadata.ListedSnapshot;
import io.tallyhouse.iceberg.metadata.TableListing;
import io.tallyhouse.iceberg.render.ManifestLists;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.Commit;
import io.tallyhouse.model.catalog.Definition;
import io.tallyhouse.model.catalog.DefinitionChange;
import io.tallyhouse.model.catalog.Definitions;
import io.tallyhouse.model.catalog.Operation;
import io.tallyhouse.model.catalog.SnapshotDraft;
import io.tallyhouse.model.catalog.TableLayout;
import io.tallyhouse.model.catalog.Tables;
import io.tallyhouse.model.store.ObjectStore;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.MetadataUpdate.AddSnapshot;
import org.apache.iceberg.MetadataUpdate.RemovePartitionSpecs;
import org.apache.iceberg.MetadataUpdate.SetCurrentSchema;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.UpdateRequirement;
import org.apache.iceberg.UpdateRequirement.AssertRefSnapshotID;
import org.apache.iceberg.UpdateRequirement.AssertTableDoesNotExist;
import org.apache.iceberg.UpdateRequirement.AssertTableUUID;
import org.jspecify.annotations.Nullable;

/** Turns an engine's request into the catalog's commit, against one version of the table. */
final class Translation {
    /**
     * @param seen the head, with the guards of the lists that the sender built on
     * @param expired the snapshots that the commit expires
     */
    record Result(Commit commit, TableListing seen, List<Long> expired) {}

    private final TableListing listing;
    private final CommitRequest request;
    private final ObjectStore store;
    private final Layouts layouts;
    private final ManifestLists lists;
    private final Supplier<TableMetadata> base;

    Translation(TableListing listing, CommitRequest request, ObjectStore store, Layouts layouts, ManifestLists lists) {
        this.listing = listing;
        this.request = request;
        this.store = store;
        this.layouts = layouts;
        this.lists = lists;
        this.base = Suppliers.memoize(listing::parseDefinition);
    }

    Result run(Tables tables, KeySearch keys, RecentUploads uploads, ImportMemory.Share memory) {
        SentManifests sent = new SentManifests(listing, lists, store, uploads, memory);
        Supplier<TableListing> seen = Suppliers.memoize(() -> seenBySender(sent));
        Optional<RebasedAppend> rebased = RebasedAppend.of(listing, request, tables, id -> manifests(seen.get(), id));
        Supplier<List<ManifestFile>> current = () -> manifests(seen.get(), listing.snapshotId());
        TableId table = listing.table();
        Definition present = listing.definition();
        request.requirements().stream()
                .filter(requirement -> rebased.isEmpty() || !(requirement instanceof AssertRefSnapshotID))
                .forEach(this::require);
        request.updates().forEach(update -> Unsupported.refuse(table, update));
        NewSnapshots snapshots = new NewSnapshots(listing, request, rebased.isPresent(), tables);
        Commit.Builder commit =
                Commit.newBuilder().setDefinitionVersion(present.getVersion()).addAllKeys(request.keys());

        DefinitionChange.Builder change = DefinitionChange.newBuilder().setNext(present);
        Optional<DefinitionEdit> edit = editDefinition(change, snapshots);
        Definition.Builder next = change.getNextBuilder();
        Unlisting.applyTo(next, request, base, current);
        RefEdit refs = new RefEdit(listing, request, snapshots);
        refs.applyTo(next);
        commit.addAllRenderings(new StatisticsEdit(listing, snapshots, store).apply(request, next));
        if (request.createsTable() || !next.build().equals(present)) {
            // A staged table's history starts when it gets its name.
            next.getViewBuilder()
                    .clearEarlier()
                    .addAllEarlier(request.createsTable() ? List.of() : Definitions.versionsThrough(present));
            commit.setDefinitionChange(change);
        }

        if (!snapshots.isEmpty()) {
            edit.ifPresent(DefinitionEdit::requireClientsSpecIds);
            TableLayout layout = edit.isPresent() ? layouts.after(table, change.build()) : layouts.of(table, present);
            commit.setHoldsHead(true);
            CommitChecks checks = new CommitChecks(request, tables, store, listing, layout);
            ManifestDiff diff = new ManifestDiff(table, layout, sent, memory, checks::noteFormerFile);
            commit.addAllSnapshots(snapshots.read(
                    sent,
                    diff,
                    rebased.map(RebasedAppend::parent).orElseGet(current),
                    clientsId -> knownSchema(
                            edit.map(made -> made.schemaIdOf(clientsId)).orElse(clientsId), change),
                    () -> TypeChanges.keepsMeaning(
                            base.get().schema(), layout.schema(), layout.specs().values())));
            if (!snapshots.replacesTable()) {
                checks.refuseDropsByUnprovedBounds(commit.getSnapshotsList());
                checks.correctForJava(commit, seen.get(), sent, diff.formerDeletes());
                commit.getSnapshotsBuilderList().forEach(new RepeatedBatches(tables, table)::emptyIfRepeated);
                new OvertakenDeletes(tables, keys, listing, layout).refuse(commit.getSnapshotsList());
            }
            new DroppedDeletes(tables, keys, listing, layout)
                    .requireNoneApplies(commit.getSnapshotsList(), diff.formerDeletes());
            if (!commit.hasDefinitionChange()) {
                commit.addAllKnownUploads(uploads.knownAmong(table, commit.getSnapshotsList(), layout));
            }
            checks.checkForPyIceberg(commit.getSnapshotsList());
        }
        if (rebased.filter(RebasedAppend::isBlind).isEmpty() && (!snapshots.isEmpty() || dependsOnHead())) {
            commit.setBaseSnapshotId(listing.snapshotId());
        }
        if (!Definitions.allowsBlindAppends(present)
                && commit.getSnapshotsList().stream().anyMatch(Translation::mayBeUpsert)) {
            commit.setUneditedSince(listing.snapshotId());
        }
        List<Long> expired = refs.expired(next);
        if (!expired.isEmpty()) {
            commit.setRaiseFloorTo(expired.getLast() + 1);
        }
        return new Result(commit.build(), seen.get(), expired);
    }

    /** Comparing a commit with the other series of lists would give the same changes, but read every manifest. */
    private TableListing seenBySender(SentManifests sent) {
        boolean isLikely = request.guards().coverManifests()
                && (request.replacesPartitions() || !request.snapshotsBySpark().isEmpty());
        boolean isGuarded = request.updates(AddSnapshot.class).stream()
                .findFirst()
                .flatMap(first -> sent.isBuiltOnGuarded(first.snapshot()))
                .orElse(isLikely);
        return listing.with(isGuarded ? SparkGuards.ALL : SparkGuards.NONE);
    }

    /** An engine sends a merge or an upsert that matched no row as an append. A stream's rows do not depend on the table. */
    private static boolean mayBeUpsert(SnapshotDraft draft) {
        return draft.getOperation() == Operation.APPEND && draft.getWriterId().isEmpty();
    }

    private Optional<DefinitionEdit> editDefinition(DefinitionChange.Builder change, NewSnapshots snapshots) {
        if (request.updates().stream().noneMatch(DefinitionEdit::makes)) {
            return Optional.empty();
        }
        TableLayout layout = layouts.of(listing.table(), listing.definition());
        TableMetadata parsed = base.get();
        return Optional.of(IcebergRefusals.checked("table change", () -> {
            DefinitionEdit edit = new DefinitionEdit(listing, parsed, request);
            boolean replaces = snapshots.replacesTable() || replacesEmptyTable();
            edit.applyTo(change, layout, replaces);
            Definition.Builder next = change.getNextBuilder();
            edit.applyNamesTo(next, listing.snapshotId() == 0 && snapshots.isEmpty(), replaces);
            if (snapshots.replacesTable() && next.getCurrentSchemaId() != parsed.currentSchemaId()) {
                next.setRedefinedAfterSnapshot(listing.snapshotId());
            }
            return edit;
        }));
    }

    private boolean replacesEmptyTable() {
        return listing.snapshotId() == 0 && request.setsWholeDefinition();
    }

    /** Any other change of definition lands whatever native writers commit meanwhile. */
    private boolean dependsOnHead() {
        return (listing.snapshotId() == 0 && request.has(SetCurrentSchema.class))
                || request.has(RemovePartitionSpecs.class)
                || request.assertsMain();
    }

    private int knownSchema(int schemaId, DefinitionChange.Builder change) {
        int newest = Collections.max(change.getNext().getSchemaIdsList());
        if (schemaId < 0 || schemaId > newest) {
            throw Failure.INVALID.because("a snapshot names the unknown schema " + schemaId);
        }
        return schemaId;
    }

    private List<ManifestFile> manifests(TableListing seen, long snapshotId) {
        return snapshotId == 0 ? List.of() : lists.of(seen, snapshotId).manifests();
    }

    private void require(UpdateRequirement requirement) {
        switch (requirement) {
            case AssertTableDoesNotExist _ -> {}
            case AssertTableUUID expected
            when expected.uuid().equalsIgnoreCase(listing.table().toString()) -> {}
            case AssertRefSnapshotID expected -> requireRef(expected.refName(), expected.snapshotId());
            default -> {
                TableMetadata parsed = base.get();
                IcebergRefusals.check("requirement", () -> requirement.validate(parsed));
            }
        }
    }

    private void requireRef(String name, @Nullable Long expectedId) {
        Long actualId = listing.ref(name).map(ListedSnapshot::shownId).orElse(null);
        if (!Objects.equals(actualId, expectedId)) {
            throw Failure.CONFLICT.because("Requirement failed: %s %s has changed: expected id %s != %s"
                    .formatted(name.equals(SnapshotRef.MAIN_BRANCH) ? "branch" : "tag", name, expectedId, actualId));
        }
    }
}
