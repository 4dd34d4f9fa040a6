package io.tallyhouse.iceberg.metadata;

import com.google.common.primitives.Ints;
import io.tallyhouse.model.catalog.Definition;
import io.tallyhouse.model.catalog.Definitions;
import io.tallyhouse.model.catalog.EarlierDefinition;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;
import org.apache.iceberg.TableProperties;

/** A table's earlier versions. No commit records them: they follow from the times of snapshots and definitions. */
public final class MetadataLog {
    private static final int MAX_ENTRIES = TableProperties.METADATA_PREVIOUS_VERSIONS_MAX_DEFAULT;

    record Entry(TableVersion version, long timestampMs) {}

    private MetadataLog() {}

    /** Undoes commits one by one. What one commit made shares its time. */
    static List<Entry> of(TableListing listing) {
        List<EarlierDefinition> definitions = Definitions.versionsThrough(listing.definition());
        List<ListedSnapshot> line = listing.line();
        long floor = listing.version().floor();
        int limit = limit(listing.definition());
        List<Entry> newestFirst = new ArrayList<>();
        while (newestFirst.size() < limit) {
            long undoneMs = timeMs(definitions, line);
            definitions = before(undoneMs, definitions, EarlierDefinition::getCreatedAtMs);
            line = before(undoneMs, line, ListedSnapshot::timestampMs);
            if (definitions.isEmpty() || (line.isEmpty() && floor > 1)) {
                break;
            }
            long snapshotId = line.isEmpty() ? 0 : line.getLast().id();
            newestFirst.add(new Entry(
                    new TableVersion(snapshotId, definitions.getLast().getVersion(), floor),
                    timeMs(definitions, line)));
        }
        return newestFirst.reversed();
    }

    private static long timeMs(List<EarlierDefinition> definitions, List<ListedSnapshot> line) {
        return Math.max(
                definitions.getLast().getCreatedAtMs(),
                line.isEmpty() ? 0 : line.getLast().timestampMs());
    }

    private static <T> List<T> before(long timeMs, List<T> events, ToLongFunction<T> timeOf) {
        int count = events.size();
        while (count > 0 && timeOf.applyAsLong(events.get(count - 1)) >= timeMs) {
            count--;
        }
        return events.subList(0, count);
    }

    private static int limit(Definition definition) {
        Integer wanted =
                Ints.tryParse(definition.getPropertiesOrDefault(TableProperties.METADATA_PREVIOUS_VERSIONS_MAX, ""));
        return wanted == null ? MAX_ENTRIES : Math.clamp(wanted, 1, MAX_ENTRIES);
    }
}
