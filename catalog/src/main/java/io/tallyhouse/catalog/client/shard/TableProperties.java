package io.tallyhouse.catalog.client.shard;

import com.google.common.primitives.Longs;
import io.tallyhouse.catalog.protocol.Retentions;
import io.tallyhouse.catalog.protocol.tables.TableOptions;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.catalog.Deduplication;
import io.tallyhouse.model.catalog.Definition;
import io.tallyhouse.model.catalog.DefinitionChange;
import io.tallyhouse.model.catalog.DefinitionPart;
import io.tallyhouse.model.catalog.Definitions;
import io.tallyhouse.model.catalog.DropProtection;
import io.tallyhouse.model.catalog.Retention;
import io.tallyhouse.model.catalog.RowExpiry;
import io.tallyhouse.model.catalog.TableLayout;
import io.tallyhouse.model.upgrade.Change;
import io.tallyhouse.model.upgrade.Gate;
import java.util.Map;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SchemaParser;

/** Reads the table properties that the catalog acts on, so that the state machine never parses users' text. */
public final class TableProperties {
    private static final String MAX_AGE_MS = "history.expire.max-snapshot-age-ms";
    private static final String MIN_SNAPSHOTS = "history.expire.min-snapshots-to-keep";
    private static final String MAX_SNAPSHOTS = "history.expire.max-snapshots-to-keep";
    private static final String COMPACTION = "compaction.enabled";

    private static final int MAX_DEFINITION_BYTES = 1 << 20;
    private static final int MAX_TAGS = 1_000;

    private TableProperties() {}

    /** Nodes of the last release would ignore these properties. */
    public static void requireLevel(DefinitionChange change, Gate gate) {
        if (change.getNext().containsProperties(Deduplication.KEY)) {
            gate.require(Change.EVENT_IDS);
        }
        if (change.getNext().containsProperties(RowExpiry.COLUMN)) {
            gate.require(Change.ROW_EXPIRY);
        }
    }

    public static TableOptions options(DefinitionChange change) {
        Definition next = change.getNext();
        if (next.getSerializedSize() - next.getNames().getSerializedSize() > MAX_DEFINITION_BYTES
                || next.getTagsCount() > MAX_TAGS) {
            throw Failure.TOO_LARGE.because("a table has at most 1 MB of properties and " + MAX_TAGS + " tags");
        }
        Map<String, String> properties = next.getPropertiesMap();
        // Only the Iceberg view acts on it, but a misspelt value is refused here with the others.
        var _ = flag(properties, Definitions.BLIND_APPENDS);
        TableOptions.Builder options = TableOptions.newBuilder()
                .setRetention(Retentions.capped(Retention.newBuilder()
                        .setMaxAgeMs(number(properties, MAX_AGE_MS, 0))
                        .setMinSnapshots(number(properties, MIN_SNAPSHOTS, 1))
                        .setMaxSnapshots(number(properties, MAX_SNAPSHOTS, 1))
                        .build()))
                .setRowsExpire(properties.containsKey(RowExpiry.COLUMN))
                .setDropDisabled(!flag(properties, DropProtection.PROPERTY))
                .setCompactionDisabled(!flag(properties, COMPACTION));
        for (DefinitionPart part : change.getAddedPartsList()) {
            if (part.getKind() == DefinitionPart.Kind.SCHEMA && part.getId() == next.getCurrentSchemaId()) {
                Schema schema = SchemaParser.fromJson(part.getJson());
                options.addAllMeasuredColumns(
                        TableLayout.measuredColumns(schema).keySet());
            }
        }
        return options.build();
    }

    /** Zero if the property is not set, and otherwise at least one. */
    private static long number(Map<String, String> properties, String name, long least) {
        String text = properties.get(name);
        if (text == null) {
            return 0;
        }
        Long value = Longs.tryParse(text.strip());
        if (value == null || value < least) {
            throw Failure.INVALID.because(
                    "property %s must be a whole number of at least %d, not '%s'".formatted(name, least, text));
        }
        return Math.max(1, value);
    }

    private static boolean flag(Map<String, String> properties, String name) {
        String text = properties.getOrDefault(name, "true").strip();
        if (!text.equalsIgnoreCase("true") && !text.equalsIgnoreCase("false")) {
            throw Failure.INVALID.because("property %s must be true or false, not '%s'".formatted(name, text));
        }
        return Boolean.parseBoolean(text);
    }
}
