package io.tallyhouse.iceberg.metadata;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import io.tallyhouse.iceberg.metadata.ListedSnapshot.Guise;
import io.tallyhouse.iceberg.metadata.MetadataText.Place;
import io.tallyhouse.iceberg.metadata.PackedBlock.Column;
import io.tallyhouse.iceberg.metadata.WrittenBlocks.Form;
import io.tallyhouse.model.catalog.Definitions;
import io.tallyhouse.model.catalog.Operation;
import io.tallyhouse.model.catalog.Summaries;
import io.tallyhouse.model.catalog.TablePaths;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/** Writes the elements of a document's three long arrays, straight from the catalog's bytes. See journal/design/history-blocks.md. */
final class HistoryWriter {
    private static final Summaries.Count[] COUNTS = Summaries.COUNTS.toArray(Summaries.Count[]::new);
    private static final byte[][] COUNT_LABELS = Stream.of(COUNTS)
            .map(count -> utf8("\",\"" + count.key() + "\":\""))
            .toArray(byte[][]::new);
    private static final byte[][] OPERATIONS = Stream.of(Operation.values())
            .map(operation -> utf8(operation.name().toLowerCase(Locale.ROOT)))
            .toArray(byte[][]::new);
    private static final byte[] BEFORE_KEY = utf8("\",\"");
    private static final byte[] BEFORE_VALUE = utf8("\":\"");

    private static final int PROPERTY_PLACES = 32;

    private final MetadataText out;
    private final WrittenBlocks written;
    private final Form form;
    private final int edition;
    private final String location;
    private final byte[] afterListId;
    private final byte[] emptyList;
    private final SnapshotCursor cursor = new SnapshotCursor();

    private final Place snapshotId = new Place("{\"snapshot-id\":");
    private final Place parentId = new Place(",\"parent-snapshot-id\":");
    private final Place sequenceNumber = new Place(",\"sequence-number\":");
    private final Place timestamp = new Place(",\"timestamp-ms\":");
    private final Place operation = new Place(",\"summary\":{\"operation\":\"");
    private final Place schemaId = new Place("\"},\"schema-id\":");
    private final Place listId;
    private final Place unreadableListId;
    private final Place[] counts = Stream.of(COUNT_LABELS).map(Place::new).toArray(Place[]::new);
    private final Place[] properties = new Place[PROPERTY_PLACES];

    HistoryWriter(TableListing listing, MetadataText out) {
        this.out = out;
        location = TablePaths.uri(listing.table(), "");
        boolean isGuarded = listing.guards().coverManifests();
        written = listing.written();
        form = isGuarded ? Form.GUARDED : Form.PLAIN;
        edition = Definitions.edition(listing.definition());
        String beforePath = ",\"manifest-list\":\"" + location;
        listId = new Place(beforePath + PromisedNames.LIST_PREFIX);
        unreadableListId = new Place(beforePath + PromisedNames.UNREADABLE_PREFIX);
        afterListId = utf8(PromisedNames.listSuffix(edition, isGuarded) + "\"");
        emptyList = utf8(beforePath + PromisedNames.emptyList(isGuarded) + "\"");
        Arrays.setAll(properties, _ -> new Place(BEFORE_KEY));
    }

    void writeSnapshots(List<Stretch> stretches) {
        int left = stretches.size();
        for (Stretch stretch : stretches) {
            boolean isLast = --left == 0;
            written.write(out, form, edition, stretch, () -> {
                List<ListedSnapshot> snapshots = stretch.snapshots();
                for (int index = 0; index < snapshots.size(); index++) {
                    write(snapshots.get(index));
                    endElement(isLast && index + 1 == snapshots.size());
                }
            });
        }
    }

    /** A commit's snapshots share a time, and Iceberg's time travel takes the first of equals, so only the last is logged. */
    void writeSnapshotLog(SnapshotLine line) {
        Place time = new Place("{\"timestamp-ms\":");
        Place id = new Place(",\"snapshot-id\":");
        int done = 0;
        for (Stretch stretch : line.stretches()) {
            int from = done;
            int to = from + stretch.snapshots().size();
            written.write(out, Form.LOG, edition, stretch, () -> {
                for (int index = from; index < to; index++) {
                    long timeMs = line.get(Column.TIMESTAMP_MS, index);
                    boolean isLast = index + 1 == line.size();
                    if (isLast || line.get(Column.TIMESTAMP_MS, index + 1) != timeMs) {
                        out.write(time, timeMs);
                        out.write(id, line.get(Column.SHOWN_ID, index));
                        endElement(isLast);
                    }
                }
            });
            done = to;
        }
    }

    void writeMetadataLog(List<MetadataLog.Entry> entries) {
        Place time = new Place("{\"timestamp-ms\":");
        Place file = new Place(",\"metadata-file\":\"" + location);
        int left = entries.size();
        for (MetadataLog.Entry entry : entries) {
            out.write(time, entry.timestampMs());
            out.write(file);
            out.write(utf8(entry.version().path()));
            out.write('"');
            endElement(--left == 0);
        }
    }

    private void endElement(boolean isLast) {
        out.write('}');
        if (!isLast) {
            out.write(',');
        }
        out.endRecord();
    }

    private void write(ListedSnapshot snapshot) {
        out.write(snapshotId, snapshot.shownId());
        if (snapshot.shownParent() != 0) {
            out.write(parentId, snapshot.shownParent());
        }
        out.write(sequenceNumber, snapshot.id());
        out.write(timestamp, snapshot.timestampMs());
        out.write(operation);
        out.write(OPERATIONS[snapshot.lineage().shownOperation().getNumber()]);
        cursor.moveTo(snapshot.bytes(), snapshot.offset(), snapshot.length());
        writeProperties(snapshot);
        writeCounts();
        out.write(schemaId, snapshot.schemaId());
        if (snapshot.guise() == Guise.STAND_IN) {
            out.write(emptyList);
        } else if (snapshot.guise() == Guise.UNREADABLE) {
            out.write(unreadableListId, snapshot.id() + 1);
            out.write(afterListId);
        } else {
            out.write(listId, snapshot.id());
            out.write(afterListId);
        }
    }

    private void writeProperties(ListedSnapshot snapshot) {
        for (int index = 0; index < cursor.propertyCount(); index++) {
            SnapshotCursor.Property property = cursor.property(index);
            if (!property.isCatalogs && !(property.isWriters && snapshot.guise() == Guise.UNDONE)) {
                out.write(properties[index % PROPERTY_PLACES]);
                writeText(property.key, 0, property.key.length, snapshot.needsEscapes());
                out.write(BEFORE_VALUE);
                writeText(snapshot.bytes(), property.valueFrom, property.valueLength, snapshot.needsEscapes());
            }
        }
    }

    private void writeCounts() {
        for (int index = 0; index < COUNTS.length; index++) {
            long value = cursor.count(COUNTS[index].field(), COUNTS[index].totalsField());
            if (COUNTS[index].shows(value)) {
                out.write(counts[index], value);
            }
        }
    }

    private void writeText(byte[] bytes, int from, int length, boolean needsEscapes) {
        if (needsEscapes) {
            out.write(JsonStringEncoder.getInstance().quoteAsUTF8(new String(bytes, from, length, UTF_8)));
        } else {
            out.write(bytes, from, length);
        }
    }

    private static byte[] utf8(String text) {
        return text.getBytes(UTF_8);
    }
}
