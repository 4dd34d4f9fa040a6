package io.tallyhouse.iceberg.metadata;

import io.tallyhouse.iceberg.compat.PlainRetry;
import io.tallyhouse.iceberg.compat.SparkGuards;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.Definition;
import io.tallyhouse.model.catalog.IdLine;
import io.tallyhouse.model.catalog.Snapshot;
import io.tallyhouse.model.catalog.TablePaths;
import io.tallyhouse.model.catalog.Totals;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;

/**
 * One version of a table as Iceberg shows it. Using it needs no I/O.
 *
 * @param line the retained snapshots, oldest first
 * @param tagged the tagged snapshots and restore points from before those
 * @param schemas the newest ones and those of the snapshots, as JSON by id
 */
public record TableListing(
        TableId table,
        Definition definition,
        SnapshotLine line,
        List<ListedSnapshot> tagged,
        WrittenBlocks written,
        List<Snapshot> writerMarkers,
        Map<Integer, String> schemas,
        Map<Integer, String> specs,
        Map<Integer, String> sortOrders,
        Optional<String> nameMapping,
        SparkGuards guards) {
    private static final int FIRST_PARTITION_FIELD_ID = 1000;

    public TableListing with(SparkGuards others) {
        return with(tagged, others);
    }

    public TableListing withoutRestorePoints() {
        Set<Long> taggedIds = Set.copyOf(definition.getTagsMap().values());
        return with(
                tagged.stream()
                        .filter(snapshot -> taggedIds.contains(snapshot.id()))
                        .toList(),
                guards);
    }

    private TableListing with(List<ListedSnapshot> older, SparkGuards others) {
        return new TableListing(
                table,
                definition,
                line,
                older,
                written,
                writerMarkers,
                schemas,
                specs,
                sortOrders,
                nameMapping,
                others);
    }

    public TableVersion version() {
        return new TableVersion(snapshotId(), definition.getVersion(), line.firstId());
    }

    /** A client takes no notice of a load that names the file it has, so a {@link PlainRetry} relies on these two names. */
    public String metadataLocation() {
        boolean wasEverPartitioned = definition.getLastPartitionId() >= FIRST_PARTITION_FIELD_ID;
        return TablePaths.uri(
                table,
                guards.coverManifests() && wasEverPartitioned
                        ? version().guardedPath()
                        : version().path());
    }

    public long snapshotId() {
        return line.isEmpty() ? 0 : line.getLast().id();
    }

    public Totals totals() {
        return line.isEmpty()
                ? Totals.getDefaultInstance()
                : line.getLast().parse().getTotals();
    }

    /** The next snapshot's id is one more. */
    public long lastSequenceNumber() {
        return IdLine.of(definition).next(snapshotId()) - 1;
    }

    public Optional<ListedSnapshot> snapshot(long id) {
        return line.withId(id)
                .or(() ->
                        tagged.stream().filter(snapshot -> snapshot.id() == id).findAny());
    }

    public Optional<ListedSnapshot> snapshotShownAs(long shownId) {
        return line.shownAs(shownId)
                .or(() -> tagged.stream()
                        .filter(snapshot -> snapshot.shownId() == shownId)
                        .findFirst());
    }

    /** What "main" or a tag points at. */
    public Optional<ListedSnapshot> ref(String name) {
        return snapshot(name.equals(SnapshotRef.MAIN_BRANCH) ? snapshotId() : definition.getTagsOrDefault(name, 0));
    }

    public void writeMetadata(MetadataText out) {
        MetadataWriter.writeAll(this, out);
    }

    /** With only the snapshots that "main" and tags point at. */
    public void writeReferencedMetadata(MetadataText out) {
        MetadataWriter.writeOnlyReferenced(this, out);
    }

    public String metadataJson() {
        MetadataText out = new MetadataText(false);
        writeMetadata(out);
        return out.finish().toStringUtf8();
    }

    /** The definition alone, for Iceberg's own checks and builder. */
    public TableMetadata parseDefinition() {
        TableListing bare = new TableListing(
                table,
                definition,
                SnapshotLine.EMPTY,
                List.of(),
                written,
                List.of(),
                schemas,
                specs,
                sortOrders,
                Optional.empty(),
                SparkGuards.NONE);
        return TableMetadataParser.fromJson(bare.metadataJson());
    }
}
