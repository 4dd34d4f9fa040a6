package io.tallyhouse.iceberg.metadata;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import com.fasterxml.jackson.databind.JsonNode;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.Snapshot;
import io.tallyhouse.model.catalog.Summaries;
import io.tallyhouse.model.catalog.TablePaths;
import java.util.List;
import java.util.Objects;
import org.apache.iceberg.util.JsonUtil;
import org.jspecify.annotations.Nullable;

/**
 * A snapshot as Iceberg lists it, encoded once.
 *
 * @param id ours, and Iceberg's sequence number
 * @param isUndone whether it is shown without a streaming writer's keys
 * @param textLength in characters
 */
public record ListedSnapshot(
        long id,
        long shownId,
        @Nullable Long shownParentId,
        long timestampMs,
        int schemaId,
        Lineage lineage,
        boolean hasEqualityDeletes,
        boolean isUndone,
        int textLength,
        Text text) {
    static final String END = PromisedNames.SUFFIX + "\"}";
    private static final String GUARDED_END = PromisedNames.GUARDED_SUFFIX + "\"}";
    private static final int OVERHEAD_BYTES = 104;
    private static final int USUAL_CHARS = 640;

    /** About what a load shows of a snapshot besides its text. */
    private static final int SHOWN_BESIDE_TEXT = 96;

    /**
     * Holds a snapshot's JSON from a leading comma on, without the ids, which the {@link Ancestry} may change. It breaks off
     * before the suffix of the manifest list, which depends on the client.
     */
    public sealed interface Text permits Loose, SnapshotBlock {
        /** The memory that it takes for one snapshot. */
        int weightBytes();
    }

    /** The text of a snapshot that is in no block. */
    record Loose(String fields, int weightBytes) implements Text {
        private static final int HEADER_BYTES = 56;

        /** One character outside ASCII may double a string's size. */
        Loose(String fields) {
            this(fields, HEADER_BYTES + fields.length() * (fields.getBytes(UTF_8).length == fields.length() ? 1 : 2));
        }
    }

    public static ListedSnapshot of(TableId table, Snapshot snapshot, int edition) {
        return of(table, snapshot, PromisedNames.list(snapshot.getId(), edition));
    }

    static ListedSnapshot of(TableId table, Snapshot snapshot, String listPath) {
        String fields = fields(snapshot, TablePaths.uri(table, listPath));
        return new ListedSnapshot(
                snapshot.getId(),
                SnapshotIds.shown(snapshot),
                SnapshotIds.shownParent(snapshot),
                snapshot.getTimestampMs(),
                snapshot.getSchemaId(),
                Lineage.of(snapshot),
                snapshot.getTotals().getEqualityDeletes() > 0,
                false,
                fields.length(),
                new Loose(fields));
    }

    /** A commit's snapshots share a time, and Iceberg's time travel takes the first of equals, so only the last is logged. */
    static boolean isLastOfItsTime(List<ListedSnapshot> line, int index) {
        return index + 1 == line.size() || line.get(index + 1).timestampMs != line.get(index).timestampMs;
    }

    ListedSnapshot withIds(long newShownId, @Nullable Long newParentId) {
        return with(newShownId, newParentId, isUndone, text);
    }

    ListedSnapshot withParent(@Nullable Long newParentId) {
        return Objects.equals(newParentId, shownParentId) ? this : withIds(shownId, newParentId);
    }

    ListedSnapshot withText(Text sameText) {
        return with(shownId, shownParentId, isUndone, sameText);
    }

    /** A streaming writer must not take a commit that a restore has undone for its last. */
    ListedSnapshot undone() {
        return lineage.hasWriterMarker() ? with(shownId, shownParentId, true, text) : this;
    }

    int weightBytes() {
        return OVERHEAD_BYTES + text.weightBytes();
    }

    int shownBytes() {
        return SHOWN_BESIDE_TEXT + textLength;
    }

    /** What comes before the text in its JSON. */
    String opening() {
        return "{\"snapshot-id\":" + shownId
                + (shownParentId == null ? "" : ",\"parent-snapshot-id\":" + shownParentId);
    }

    /** One that may be in a block must come from a {@link SnapshotBlock.Opener}. */
    String json(boolean isGuarded) {
        String fields = ((Loose) text).fields();
        return opening() + (isUndone ? withoutWriterKeys(fields) : fields) + (isGuarded ? GUARDED_END : END);
    }

    String logEntry() {
        return "{\"timestamp-ms\":" + timestampMs + ",\"snapshot-id\":" + shownId + "}";
    }

    private ListedSnapshot with(long newShownId, @Nullable Long newParentId, boolean undone, Text newText) {
        return new ListedSnapshot(
                id,
                newShownId,
                newParentId,
                timestampMs,
                schemaId,
                lineage,
                hasEqualityDeletes,
                undone,
                textLength,
                newText);
    }

    /** A node that meets a table writes a thousand of these, and a JSON generator for each costs several times as much. */
    private static String fields(Snapshot snapshot, String listLocation) {
        StringBuilder json = new StringBuilder(USUAL_CHARS);
        json.append(",\"sequence-number\":").append(snapshot.getId());
        json.append(",\"timestamp-ms\":").append(snapshot.getTimestampMs());
        json.append(",\"summary\":{\"");
        snapshot.getSummaryMap().forEach((key, value) -> {
            if (!Summaries.isCount(key) && !key.equals("operation")) {
                json.append(escaped(key)).append("\":\"").append(escaped(value)).append("\",\"");
            }
        });
        Summaries.forEachCount(
                snapshot,
                (key, count) -> json.append(key).append("\":\"").append(count).append("\",\""));
        json.append("operation\":\"").append(Lineage.shownOperation(snapshot));
        json.append("\"},\"schema-id\":").append(snapshot.getSchemaId());
        json.append(",\"manifest-list\":\"").append(listLocation);
        return json.substring(0, json.length() - PromisedNames.SUFFIX.length());
    }

    private static String escaped(String text) {
        for (int index = 0; index < text.length(); index++) {
            char next = text.charAt(index);
            if (next < ' ' || next == '"' || next == '\\') {
                return new String(JsonStringEncoder.getInstance().quoteAsString(text));
            }
        }
        return text;
    }

    private static String withoutWriterKeys(String fields) {
        JsonNode object = JsonUtil.parse("{" + fields.substring(1) + END, node -> node);
        object.required("summary").properties().removeIf(property -> WriterKeys.isOne(property.getKey()));
        return fieldsOf(object.toString());
    }

    private static String fieldsOf(String object) {
        return "," + object.substring(1, object.length() - END.length());
    }
}
