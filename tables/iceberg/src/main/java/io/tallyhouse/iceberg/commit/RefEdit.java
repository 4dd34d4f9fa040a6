package io.tallyhouse.iceberg.commit;

import com.google.common.collect.Iterables;
import io.tallyhouse.iceberg.IcebergRefusals;
import io.tallyhouse.iceberg.metadata.ListedSnapshot;
import io.tallyhouse.iceberg.metadata.TableListing;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.catalog.Definition;
import io.tallyhouse.model.catalog.Definitions;
import io.tallyhouse.model.catalog.RefRetention;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.apache.iceberg.MetadataUpdate;
import org.apache.iceberg.MetadataUpdate.RemoveSnapshotRef;
import org.apache.iceberg.MetadataUpdate.RemoveSnapshots;
import org.apache.iceberg.MetadataUpdate.SetSnapshotRef;
import org.apache.iceberg.SnapshotRef;

/** A commit's changes to tags and to what is retained. */
record RefEdit(TableListing listing, CommitRequest request, NewSnapshots snapshots) {
    private static final int MAX_TAG_CHARS = 255;

    void applyTo(Definition.Builder definition) {
        for (MetadataUpdate update : request.updates()) {
            if (update instanceof SetSnapshotRef ref) {
                set(ref, definition);
            } else if (update instanceof RemoveSnapshotRef ref) {
                definition.removeTags(ref.name());
                setRetention(definition, ref.name(), RefRetention.getDefaultInstance());
            }
        }
    }

    /** The snapshots that the client expires, oldest first. It is too late for any others that it names. */
    List<Long> expired(Definition.Builder next) {
        Set<Long> named = new HashSet<>();
        request.updates(RemoveSnapshots.class).forEach(removal -> named.addAll(removal.snapshotIds()));
        if (named.isEmpty()) {
            return List.of();
        }
        if (!Definitions.allowsExpiry(next)) {
            throw Failure.INVALID.because("no snapshot can be expired while the table's property gc.enabled is false");
        }
        Set<Long> taggedIds = Set.copyOf(next.getTagsMap().values());
        List<Long> expired = new ArrayList<>();
        boolean passedKeptOne = false;
        Iterable<ListedSnapshot> restorePoints = Iterables.filter(
                listing.tagged(), snapshot -> !listing.definition().getTagsMap().containsValue(snapshot.id()));
        for (ListedSnapshot snapshot : Iterables.concat(restorePoints, listing.line())) {
            if (!named.contains(snapshot.shownId())) {
                passedKeptOne |= !taggedIds.contains(snapshot.id());
            } else if (snapshot.id() == listing.snapshotId() && snapshots.isEmpty()) {
                throw Failure.INVALID.because("the current snapshot cannot be expired");
            } else if (passedKeptOne) {
                throw Failure.UNSUPPORTED.because(
                        "expiring snapshot %d alone is not supported: expire all older ones too, or tag those to keep"
                                .formatted(snapshot.shownId()));
            } else {
                expired.add(snapshot.id());
            }
        }
        return expired;
    }

    private void set(SetSnapshotRef ref, Definition.Builder definition) {
        if (!ref.name().equals(SnapshotRef.MAIN_BRANCH)) {
            if (ref.name().isEmpty() || ref.name().length() > MAX_TAG_CHARS) {
                throw Failure.INVALID.because("a tag's name has 1 to " + MAX_TAG_CHARS + " characters");
            }
            definition.putTags(
                    ref.name(),
                    snapshots
                            .find(ref.snapshotId())
                            .orElseThrow(() -> Failure.INVALID.because(
                                    "Cannot set %s to unknown snapshot: %d".formatted(ref.name(), ref.snapshotId()))));
        }
        // Clients refuse to load a table whose refs their own builder would refuse.
        SnapshotRef.Builder checked =
                ref.type().equals("tag") ? SnapshotRef.tagBuilder(1) : SnapshotRef.branchBuilder(1);
        IcebergRefusals.check(
                "ref",
                () -> checked.minSnapshotsToKeep(ref.minSnapshotsToKeep())
                        .maxSnapshotAgeMs(ref.maxSnapshotAgeMs())
                        .maxRefAgeMs(ref.maxRefAgeMs()));
        RefRetention.Builder retention = RefRetention.newBuilder();
        Optional.ofNullable(ref.minSnapshotsToKeep()).ifPresent(retention::setMinSnapshotsToKeep);
        Optional.ofNullable(ref.maxSnapshotAgeMs()).ifPresent(retention::setMaxSnapshotAgeMs);
        Optional.ofNullable(ref.maxRefAgeMs()).ifPresent(retention::setMaxRefAgeMs);
        setRetention(definition, ref.name(), retention.build());
    }

    /** A write does not clear retention: PyIceberg moves "main" without repeating it, and a replacement removes "main". */
    private void setRetention(Definition.Builder definition, String name, RefRetention retention) {
        boolean isWrittenTo = name.equals(SnapshotRef.MAIN_BRANCH) && !snapshots.isEmpty();
        if (!retention.equals(RefRetention.getDefaultInstance())) {
            definition.getViewBuilder().putRefRetention(name, retention);
        } else if (!isWrittenTo && definition.getView().containsRefRetention(name)) {
            definition.getViewBuilder().removeRefRetention(name);
        }
    }
}
