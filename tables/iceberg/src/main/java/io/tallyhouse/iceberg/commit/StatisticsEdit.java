package io.tallyhouse.iceberg.commit;

import io.tallyhouse.iceberg.metadata.TableListing;
import io.tallyhouse.iceberg.render.Renderings;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.catalog.Definition;
import io.tallyhouse.model.catalog.ListedStatistics;
import io.tallyhouse.model.catalog.Rendering;
import io.tallyhouse.model.catalog.RenderingDraft;
import io.tallyhouse.model.catalog.TablePaths;
import io.tallyhouse.model.store.ObjectStore;
import io.tallyhouse.model.store.StoredObject;
import java.util.ArrayList;
import java.util.List;
import org.apache.iceberg.MetadataUpdate;
import org.apache.iceberg.MetadataUpdate.RemovePartitionStatistics;
import org.apache.iceberg.MetadataUpdate.RemoveStatistics;
import org.apache.iceberg.MetadataUpdate.SetPartitionStatistics;
import org.apache.iceberg.MetadataUpdate.SetStatistics;
import org.apache.iceberg.PartitionStatisticsFileParser;
import org.apache.iceberg.StatisticsFileParser;

/** A commit's changes to engines' statistics files. Each lasts as long as the snapshot that it describes. */
final class StatisticsEdit {
    /** Some engines add a file with every commit. They use only the newest, so older ones give way. */
    private static final int MAX_LISTED_BYTES = 256 << 10;

    private final TableListing listing;
    private final NewSnapshots snapshots;
    private final ObjectStore store;
    private final List<ListedStatistics> files;
    private final List<RenderingDraft> drafts = new ArrayList<>();

    StatisticsEdit(TableListing listing, NewSnapshots snapshots, ObjectStore store) {
        this.listing = listing;
        this.snapshots = snapshots;
        this.store = store;
        this.files = new ArrayList<>(listing.definition().getView().getStatisticsList());
    }

    /** Returns the renderings that keep the new files. */
    List<RenderingDraft> apply(CommitRequest request, Definition.Builder definition) {
        for (MetadataUpdate update : request.updates()) {
            switch (update) {
                case SetStatistics set ->
                    put(
                            set.snapshotId(),
                            false,
                            set.statisticsFile().path(),
                            StatisticsFileParser.toJson(set.statisticsFile()));
                case SetPartitionStatistics set ->
                    put(
                            set.snapshotId(),
                            true,
                            set.partitionStatisticsFile().path(),
                            PartitionStatisticsFileParser.toJson(set.partitionStatisticsFile()));
                case RemoveStatistics removal ->
                    snapshots.find(removal.snapshotId()).ifPresent(id -> remove(id, false));
                case RemovePartitionStatistics removal ->
                    snapshots.find(removal.snapshotId()).ifPresent(id -> remove(id, true));
                default -> {}
            }
        }
        if (!files.equals(definition.getView().getStatisticsList())) {
            files.removeIf(this::hasExpired);
            long bytes = files.stream()
                    .mapToLong(ListedStatistics::getSerializedSize)
                    .sum();
            while (bytes > MAX_LISTED_BYTES && files.size() > 1) {
                bytes -= files.removeFirst().getSerializedSize();
            }
            definition.getViewBuilder().clearStatistics().addAllStatistics(files);
        }
        return drafts;
    }

    private void put(long shownId, boolean ofPartitions, String location, String json) {
        long snapshotId = snapshots
                .find(shownId)
                .orElseThrow(() -> Failure.INVALID.because("cannot set statistics of the unknown snapshot " + shownId));
        String path = TablePaths.committable(listing.table(), location);
        RenderingDraft.Builder draft = RenderingDraft.newBuilder()
                .setRendering(Rendering.newBuilder().setSnapshotId(snapshotId).setName("statistics/" + path));
        List<ListedStatistics> uses = files.stream()
                .filter(file -> file.getPath().equals(path) && !hasExpired(file))
                .toList();
        if (uses.isEmpty()) {
            StoredObject object = store.stat(TablePaths.key(listing.table(), path))
                    .orElseThrow(
                            () -> Failure.INVALID.because("statistics file '%s' does not exist".formatted(location)));
            drafts.add(draft.addNewObjects(Renderings.metadataObject(object)).build());
        } else if (uses.stream().noneMatch(file -> file.getSnapshotId() == snapshotId)) {
            drafts.add(draft.addReusedPaths(path).build());
        }
        remove(snapshotId, ofPartitions);
        files.add(ListedStatistics.newBuilder()
                .setSnapshotId(snapshotId)
                .setOfPartitions(ofPartitions)
                .setPath(path)
                .setJson(json)
                .build());
    }

    private void remove(long snapshotId, boolean ofPartitions) {
        files.removeIf(file -> file.getSnapshotId() == snapshotId && file.getOfPartitions() == ofPartitions);
    }

    private boolean hasExpired(ListedStatistics file) {
        return file.getSnapshotId() <= listing.snapshotId()
                && listing.snapshot(file.getSnapshotId()).isEmpty();
    }
}
