package io.tallyhouse.iceberg.metadata;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonGenerator;
import io.tallyhouse.iceberg.compat.SparkGuards;
import io.tallyhouse.iceberg.compat.VoidSpecs;
import io.tallyhouse.model.catalog.Definition;
import io.tallyhouse.model.catalog.ListedStatistics;
import io.tallyhouse.model.catalog.RefRetention;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.util.JsonUtil;

/** Writes a table's metadata JSON from pieces that are already encoded, which Iceberg's own writer cannot do. */
record MetadataWriter(TableListing listing, JsonGenerator json, MetadataText out) {
    static void writeAll(TableListing listing, MetadataText out) {
        write(listing, Ancestry.of(listing), out);
    }

    /** The logs stay whole, since a client fetches the other snapshots when it needs them, but not the logs again. */
    static void writeOnlyReferenced(TableListing listing, MetadataText out) {
        Set<Long> referenced = Stream.concat(
                        Stream.of(SnapshotRef.MAIN_BRANCH), listing.definition().getTagsMap().keySet().stream())
                .flatMap(name -> listing.ref(name).stream())
                .map(ListedSnapshot::shownId)
                .collect(Collectors.toSet());
        List<Stretch> shown = Ancestry.of(listing).stream()
                .flatMap(stretch -> IntStream.range(0, stretch.snapshots().size())
                        .filter(index -> referenced.contains(stretch.shownId(index)))
                        .mapToObj(
                                index -> new Stretch(List.of(stretch.snapshots().get(index)))))
                .toList();
        write(listing, shown, out);
    }

    private static void write(TableListing listing, List<Stretch> snapshots, MetadataText out) {
        try (JsonGenerator json = JsonUtil.factory().createGenerator(out)) {
            new MetadataWriter(listing, json, out).write(snapshots);
        } catch (IOException problem) {
            throw new UncheckedIOException(problem);
        }
    }

    private void write(List<Stretch> snapshots) throws IOException {
        Definition definition = listing.definition();
        Optional<ListedSnapshot> current = listing.ref(SnapshotRef.MAIN_BRANCH);
        json.writeStartObject();
        json.writeNumberField("format-version", 2);
        json.writeStringField("table-uuid", listing.table().toString());
        json.writeStringField("location", listing.table().location());
        json.writeNumberField("last-sequence-number", listing.lastSequenceNumber());
        json.writeNumberField(
                "last-updated-ms",
                Math.max(
                        definition.getCreatedAtMs(),
                        current.map(ListedSnapshot::timestampMs).orElse(0L)));
        json.writeNumberField("last-column-id", definition.getLastColumnId());
        json.writeNumberField("current-schema-id", definition.getCurrentSchemaId());
        writeArray("schemas", () -> SchemaTexts.write(listing.schemas().values(), out));
        json.writeNumberField("default-spec-id", definition.getDefaultSpecId());
        Collection<String> specs = listing.specs().values();
        writeEncoded("partition-specs", listing.guards() == SparkGuards.NONE ? specs : VoidSpecs.addedTo(specs));
        json.writeNumberField("last-partition-id", definition.getLastPartitionId());
        json.writeNumberField("default-sort-order-id", definition.getDefaultSortOrderId());
        writeEncoded("sort-orders", listing.sortOrders().values());
        Map<String, String> properties = new TreeMap<>(definition.getPropertiesMap());
        listing.nameMapping().ifPresent(mapping -> properties.put(TableProperties.DEFAULT_NAME_MAPPING, mapping));
        JsonUtil.writeStringMap("properties", properties, json);
        json.writeNumberField(
                "current-snapshot-id", current.map(ListedSnapshot::shownId).orElse(-1L));
        writeRefs();
        HistoryWriter history = new HistoryWriter(listing, out);
        writeArray("snapshots", () -> history.writeSnapshots(snapshots));
        writeEncoded("statistics", statistics(false));
        writeEncoded("partition-statistics", statistics(true));
        writeArray("snapshot-log", () -> history.writeSnapshotLog(listing.line()));
        writeArray("metadata-log", () -> history.writeMetadataLog(MetadataLog.of(listing)));
        json.writeEndObject();
    }

    private void writeEncoded(String field, Collection<String> values) throws IOException {
        writeArray(field, () -> out.write(String.join(",", values).getBytes(UTF_8)));
    }

    private void writeRefs() throws IOException {
        json.writeObjectFieldStart("refs");
        writeRef(SnapshotRef.MAIN_BRANCH, "branch");
        for (String tag : new TreeSet<>(listing.definition().getTagsMap().keySet())) {
            writeRef(tag, "tag");
        }
        json.writeEndObject();
    }

    private void writeRef(String name, String type) throws IOException {
        Optional<ListedSnapshot> snapshot = listing.ref(name);
        if (snapshot.isEmpty()) {
            return;
        }
        RefRetention retention =
                listing.definition().getView().getRefRetentionOrDefault(name, RefRetention.getDefaultInstance());
        json.writeObjectFieldStart(name);
        json.writeNumberField("snapshot-id", snapshot.get().shownId());
        json.writeStringField("type", type);
        JsonUtil.writeIntegerFieldIf(
                retention.hasMinSnapshotsToKeep(), "min-snapshots-to-keep", retention.getMinSnapshotsToKeep(), json);
        JsonUtil.writeLongFieldIf(
                retention.hasMaxSnapshotAgeMs(), "max-snapshot-age-ms", retention.getMaxSnapshotAgeMs(), json);
        JsonUtil.writeLongFieldIf(retention.hasMaxRefAgeMs(), "max-ref-age-ms", retention.getMaxRefAgeMs(), json);
        json.writeEndObject();
    }

    /** The elements are written past the generator. */
    private void writeArray(String field, Runnable elements) throws IOException {
        json.writeArrayFieldStart(field);
        json.flush();
        elements.run();
        json.writeEndArray();
    }

    private List<String> statistics(boolean ofPartitions) {
        return listing.definition().getView().getStatisticsList().stream()
                .filter(file -> file.getOfPartitions() == ofPartitions)
                .filter(file -> listing.snapshot(file.getSnapshotId()).isPresent())
                .map(ListedStatistics::getJson)
                .toList();
    }
}
