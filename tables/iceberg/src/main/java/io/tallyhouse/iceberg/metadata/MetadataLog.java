package io.tallyhouse.iceberg.metadata;

import com.google.common.primitives.Ints;
import io.tallyhouse.iceberg.metadata.PackedBlock.Column;
import io.tallyhouse.model.catalog.Definition;
import io.tallyhouse.model.catalog.Definitions;
import io.tallyhouse.model.catalog.EarlierDefinition;
import java.util.ArrayList;
import java.util.List;
import org.apache.iceberg.TableProperties;

/** A table's earlier versions. No commit records them: they follow from the times of snapshots and definitions. */
public final class MetadataLog {
    private static final int MAX_ENTRIES = TableProperties.METADATA_PREVIOUS_VERSIONS_MAX_DEFAULT;

    record Entry(TableVersion version, long timestampMs) {}

    private MetadataLog() {}

    /** Undoes commits one by one. What one commit made shares its time. */
    static List<Entry> of(TableListing listing) {
        List<EarlierDefinition> definitions = Definitions.versionsThrough(listing.definition());
        SnapshotLine line = listing.line();
        int snapshots = line.size();
        long floor = listing.version().floor();
        int limit = limit(listing.definition());
        List<Entry> newestFirst = new ArrayList<>();
        while (newestFirst.size() < limit) {
            long undoneMs = timeMs(definitions, line, snapshots);
            while (!definitions.isEmpty() && definitions.getLast().getCreatedAtMs() >= undoneMs) {
                definitions = definitions.subList(0, definitions.size() - 1);
            }
            while (snapshots > 0 && line.get(Column.TIMESTAMP_MS, snapshots - 1) >= undoneMs) {
                snapshots--;
            }
            if (definitions.isEmpty() || (snapshots == 0 && floor > 1)) {
                break;
            }
            long snapshotId = snapshots == 0 ? 0 : line.get(Column.ID, snapshots - 1);
            newestFirst.add(new Entry(
                    new TableVersion(snapshotId, definitions.getLast().getVersion(), floor),
                    timeMs(definitions, line, snapshots)));
        }
        return newestFirst.reversed();
    }

    private static long timeMs(List<EarlierDefinition> definitions, SnapshotLine line, int snapshots) {
        return Math.max(
                definitions.getLast().getCreatedAtMs(),
                snapshots == 0 ? 0 : line.get(Column.TIMESTAMP_MS, snapshots - 1));
    }

    private static int limit(Definition definition) {
        Integer wanted =
                Ints.tryParse(definition.getPropertiesOrDefault(TableProperties.METADATA_PREVIOUS_VERSIONS_MAX, ""));
        return wanted == null ? MAX_ENTRIES : Math.clamp(wanted, 1, MAX_ENTRIES);
    }
}
