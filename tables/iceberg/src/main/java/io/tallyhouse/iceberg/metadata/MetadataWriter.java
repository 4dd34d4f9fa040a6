package io.tallyhouse.iceberg.metadata;

import com.fasterxml.jackson.core.JsonGenerator;
import com.google.common.collect.Iterables;
import io.tallyhouse.iceberg.compat.SparkGuards;
import io.tallyhouse.iceberg.compat.VoidSpecs;
import io.tallyhouse.model.catalog.Definition;
import io.tallyhouse.model.catalog.ListedStatistics;
import io.tallyhouse.model.catalog.RefRetention;
import io.tallyhouse.model.catalog.TablePaths;
import java.io.IOException;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.util.JsonUtil;

/** Writes a table's metadata JSON from pieces that are already encoded, which Iceberg's own writer cannot do. */
record MetadataWriter(TableListing listing, JsonGenerator json) {
    void write() throws IOException {
        write(Ancestry.of(listing));
    }

    /** The logs stay whole, since a client fetches the other snapshots when it needs them, but not the logs again. */
    void writeOnlyReferenced() throws IOException {
        Set<Long> referenced = Stream.concat(
                        Stream.of(SnapshotRef.MAIN_BRANCH), listing.definition().getTagsMap().keySet().stream())
                .flatMap(name -> listing.ref(name).stream())
                .map(ListedSnapshot::shownId)
                .collect(Collectors.toSet());
        write(Iterables.filter(Ancestry.of(listing), snapshot -> referenced.contains(snapshot.shownId())));
    }

    private void write(Iterable<ListedSnapshot> snapshots) throws IOException {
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
        writeEncoded("schemas", listing.schemas().values());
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
        writeSnapshots(snapshots);
        writeEncoded("statistics", statistics(false));
        writeEncoded("partition-statistics", statistics(true));
        writeLogs();
        json.writeEndObject();
    }

    private void writeEncoded(String field, Collection<String> values) throws IOException {
        json.writeArrayFieldStart(field);
        for (String value : values) {
            json.writeRawValue(value);
        }
        json.writeEndArray();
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

    private void writeSnapshots(Iterable<ListedSnapshot> snapshots) throws IOException {
        json.writeArrayFieldStart("snapshots");
        for (ListedSnapshot snapshot : snapshots) {
            snapshot.writeTo(json, listing.guards().coverManifests());
        }
        json.writeEndArray();
    }

    private List<String> statistics(boolean ofPartitions) {
        return listing.definition().getView().getStatisticsList().stream()
                .filter(file -> file.getOfPartitions() == ofPartitions)
                .filter(file -> listing.snapshot(file.getSnapshotId()).isPresent())
                .map(ListedStatistics::getJson)
                .toList();
    }

    /** A commit's snapshots share a time, and Iceberg's time travel takes the first of equals. */
    private Collection<ListedSnapshot> lastOfEachTime() {
        Map<Long, ListedSnapshot> byTime = new LinkedHashMap<>();
        listing.line().forEach(snapshot -> byTime.put(snapshot.timestampMs(), snapshot));
        return byTime.values();
    }

    private void writeLogs() throws IOException {
        json.writeArrayFieldStart("snapshot-log");
        for (ListedSnapshot snapshot : lastOfEachTime()) {
            json.writeStartObject();
            json.writeNumberField("timestamp-ms", snapshot.timestampMs());
            json.writeNumberField("snapshot-id", snapshot.shownId());
            json.writeEndObject();
        }
        json.writeEndArray();
        String location = TablePaths.uri(listing.table(), "");
        json.writeArrayFieldStart("metadata-log");
        for (MetadataLog.Entry entry : MetadataLog.of(listing)) {
            json.writeStartObject();
            json.writeNumberField("timestamp-ms", entry.timestampMs());
            json.writeStringField("metadata-file", location + entry.version().path());
            json.writeEndObject();
        }
        json.writeEndArray();
    }
}
