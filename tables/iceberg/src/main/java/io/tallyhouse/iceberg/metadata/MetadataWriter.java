package io.tallyhouse.iceberg.metadata;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonGenerator;
import io.tallyhouse.iceberg.compat.SparkGuards;
import io.tallyhouse.iceberg.compat.VoidSpecs;
import io.tallyhouse.model.catalog.Definition;
import io.tallyhouse.model.catalog.ListedStatistics;
import io.tallyhouse.model.catalog.RefRetention;
import io.tallyhouse.model.catalog.TablePaths;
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
import java.util.stream.Stream;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.util.JsonUtil;

/** Writes a table's metadata JSON from pieces that are already encoded, which Iceberg's own writer cannot do. */
record MetadataWriter(TableListing listing, JsonGenerator json, SplicedText out) {
    static void writeAll(TableListing listing, SplicedText out) {
        write(listing, Ancestry.of(listing), out);
    }

    /** The logs stay whole, since a client fetches the other snapshots when it needs them, but not the logs again. */
    static void writeOnlyReferenced(TableListing listing, SplicedText out) {
        Set<Long> referenced = Stream.concat(
                        Stream.of(SnapshotRef.MAIN_BRANCH), listing.definition().getTagsMap().keySet().stream())
                .flatMap(name -> listing.ref(name).stream())
                .map(ListedSnapshot::shownId)
                .collect(Collectors.toSet());
        write(
                listing,
                Ancestry.of(listing).stream()
                        .filter(snapshot -> referenced.contains(snapshot.shownId()))
                        .toList(),
                out);
    }

    private static void write(TableListing listing, List<ListedSnapshot> snapshots, SplicedText out) {
        try (JsonGenerator json = JsonUtil.factory().createGenerator(out)) {
            new MetadataWriter(listing, json, out).write(snapshots);
        } catch (IOException problem) {
            throw new UncheckedIOException(problem);
        }
    }

    private void write(List<ListedSnapshot> snapshots) throws IOException {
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
        writeSnapshotLog(listing.line());
        writeMetadataLog();
        json.writeEndObject();
    }

    private void writeEncoded(String field, Collection<String> values) throws IOException {
        json.writeArrayFieldStart(field);
        for (String value : values) {
            nextElement().write(value.getBytes(UTF_8));
        }
        json.writeEndArray();
    }

    /** Lets the generator write a comma if one is due. What follows is written past it. */
    private SplicedText nextElement() throws IOException {
        json.writeRawValue("");
        json.flush();
        return out;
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

    private void writeSnapshots(List<ListedSnapshot> snapshots) throws IOException {
        boolean isGuarded = listing.guards().coverManifests();
        SnapshotBlock.Opener opener = new SnapshotBlock.Opener();
        json.writeArrayFieldStart("snapshots");
        int index = 0;
        while (index < snapshots.size()) {
            SnapshotBlock block = SnapshotBlock.wholeAt(snapshots, index);
            if (block != null) {
                nextElement().splice(block.json(isGuarded));
                index += SnapshotBlock.SIZE;
            } else {
                nextElement()
                        .write(opener.loose(snapshots.get(index))
                                .json(isGuarded)
                                .getBytes(UTF_8));
                index++;
            }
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

    private void writeSnapshotLog(List<ListedSnapshot> line) throws IOException {
        json.writeArrayFieldStart("snapshot-log");
        int index = 0;
        while (index < line.size()) {
            SnapshotBlock block = SnapshotBlock.wholeAt(line, index);
            if (block != null && ListedSnapshot.isLastOfItsTime(line, index + SnapshotBlock.SIZE - 1)) {
                nextElement().splice(block.log());
                index += SnapshotBlock.SIZE;
            } else {
                if (ListedSnapshot.isLastOfItsTime(line, index)) {
                    nextElement().write(line.get(index).logEntry().getBytes(UTF_8));
                }
                index++;
            }
        }
        json.writeEndArray();
    }

    private void writeMetadataLog() throws IOException {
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
