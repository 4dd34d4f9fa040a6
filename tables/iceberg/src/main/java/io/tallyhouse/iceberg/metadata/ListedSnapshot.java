package io.tallyhouse.iceberg.metadata;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.io.SerializedString;
import com.fasterxml.jackson.databind.JsonNode;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.Snapshot;
import io.tallyhouse.model.catalog.Summaries;
import io.tallyhouse.model.catalog.TablePaths;
import java.io.IOException;
import java.util.Map;
import org.apache.iceberg.util.JsonUtil;
import org.jspecify.annotations.Nullable;

/**
 * A snapshot as Iceberg lists it, encoded once.
 *
 * @param id ours, and Iceberg's sequence number
 * @param fields its JSON from a leading comma on, without the ids, which the {@link Ancestry} may change. It breaks off before
 *     the suffix of its manifest list, which depends on the client
 */
public record ListedSnapshot(
        long id,
        long shownId,
        @Nullable Long shownParentId,
        long timestampMs,
        int schemaId,
        Lineage lineage,
        boolean hasEqualityDeletes,
        SerializedString fields) {
    private static final int OVERHEAD_BYTES = 192;
    private static final String END = PromisedNames.SUFFIX + "\"";
    private static final String GUARDED_END = PromisedNames.GUARDED_SUFFIX + "\"";

    public static ListedSnapshot of(TableId table, Snapshot snapshot, int edition) {
        return of(table, snapshot, PromisedNames.list(snapshot.getId(), edition));
    }

    static ListedSnapshot of(TableId table, Snapshot snapshot, String listPath) {
        Map<String, String> summary = Summaries.of(snapshot);
        summary.put("operation", Lineage.shownOperation(snapshot));
        String object = JsonUtil.generate(
                json -> {
                    json.writeStartObject();
                    json.writeNumberField("sequence-number", snapshot.getId());
                    json.writeNumberField("timestamp-ms", snapshot.getTimestampMs());
                    JsonUtil.writeStringMap("summary", summary, json);
                    json.writeNumberField("schema-id", snapshot.getSchemaId());
                    json.writeStringField("manifest-list", TablePaths.uri(table, listPath));
                    json.writeEndObject();
                },
                false);
        return new ListedSnapshot(
                snapshot.getId(),
                SnapshotIds.shown(snapshot),
                SnapshotIds.shownParent(snapshot),
                snapshot.getTimestampMs(),
                snapshot.getSchemaId(),
                Lineage.of(snapshot),
                snapshot.getTotals().getEqualityDeletes() > 0,
                fieldsOf(object));
    }

    ListedSnapshot withIds(long newShownId, @Nullable Long newParentId) {
        return new ListedSnapshot(
                id, newShownId, newParentId, timestampMs, schemaId, lineage, hasEqualityDeletes, fields);
    }

    ListedSnapshot withParent(@Nullable Long newParentId) {
        return withIds(shownId, newParentId);
    }

    /** A streaming writer must not take a commit that a restore has undone for its last. */
    ListedSnapshot undone() {
        if (!lineage.hasWriterMarker()) {
            return this;
        }
        JsonNode object = JsonUtil.parse("{" + fields.getValue().substring(1) + END + "}", node -> node);
        object.required("summary").properties().removeIf(property -> WriterKeys.isOne(property.getKey()));
        return new ListedSnapshot(
                id,
                shownId,
                shownParentId,
                timestampMs,
                schemaId,
                lineage,
                hasEqualityDeletes,
                fieldsOf(object.toString()));
    }

    private static SerializedString fieldsOf(String object) {
        return new SerializedString("," + object.substring(1, object.length() - END.length() - 1));
    }

    /** The text is kept both as characters and as UTF-8. */
    int weightBytes() {
        return OVERHEAD_BYTES + 2 * fields.charLength();
    }

    void writeTo(JsonGenerator json, boolean isGuarded) throws IOException {
        json.writeStartObject();
        json.writeNumberField("snapshot-id", shownId);
        if (shownParentId != null) {
            json.writeNumberField("parent-snapshot-id", shownParentId);
        }
        json.writeRaw(fields);
        json.writeRaw(isGuarded ? GUARDED_END : END);
        json.writeEndObject();
    }
}
