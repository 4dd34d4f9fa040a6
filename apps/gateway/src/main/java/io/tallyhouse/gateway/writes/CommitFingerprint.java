package io.tallyhouse.gateway.writes;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.hash.Hashing;
import io.tallyhouse.gateway.http.Json;
import io.tallyhouse.gateway.routes.Fields;
import io.tallyhouse.model.store.UploadReceipts;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;

/**
 * Tells a resend of a commit from another commit under the same key. Receipts are left out: a writer that has lost them
 * in a crash is resending all the same, and a refusal would tell it that its commit had not landed. So are the orders
 * of fields, files and columns, which a writer that rebuilds the body from maps and sets cannot keep.
 */
final class CommitFingerprint {
    /** Hashing in bulk is several times faster than value by value. Past this length, the text's hash stands for it. */
    private static final int FOLD_CHARS = 16 << 10;

    private final StringBuilder text = new StringBuilder(1536);

    /** A file's statistics mostly all have the same columns, which are then sorted once. */
    private JsonNode lastKeys = MissingNode.getInstance();

    private final Map<String, Integer> positionsOfLastKeys = new TreeMap<>();

    private CommitFingerprint() {}

    static long of(Fields body) {
        ObjectNode sorted = Json.object().setAll((ObjectNode) body.object());
        sortList(sorted, "add-files", file -> file.path("file-path").asText());
        sortList(sorted, "remove-files", JsonNode::asText);
        return hash(sorted, true);
    }

    /** The fingerprint under which releases up to 0.2.0 kept this commit's key. Their client sent no hex-bounds. */
    static long former(Fields body) {
        ObjectNode former = body.object().deepCopy();
        former.remove(CommitJson.HEX_BOUNDS);
        return hash(former, false);
    }

    static long hash(JsonNode body, boolean sortsFields) {
        CommitFingerprint fingerprint = new CommitFingerprint();
        fingerprint.add(body, false, sortsFields);
        return fingerprint.fold();
    }

    private static void sortList(ObjectNode body, String field, Function<JsonNode, String> key) {
        if (body.get(field) instanceof ArrayNode list && list.size() > 1) {
            body.putArray(field)
                    .addAll(list.valueStream().sorted(Comparator.comparing(key)).toList());
        }
    }

    private void add(JsonNode value, boolean isFile, boolean sortsFields) {
        if (value.isTextual()) {
            addText(value.textValue());
        } else if (value.isInt() || value.isLong()) {
            text.append(value.longValue()).append(',');
        } else if (value.isArray()) {
            text.append('[');
            for (JsonNode item : value) {
                add(item, isFile, sortsFields);
            }
            text.append(']');
        } else if (value.isObject()) {
            text.append('{');
            addFields(value, isFile, sortsFields);
            text.append('}');
        } else {
            text.append(value.asText()).append(',');
        }
        if (text.length() > FOLD_CHARS) {
            fold();
        }
    }

    private void addFields(JsonNode object, boolean isFile, boolean sortsFields) {
        // Iceberg writes a file's statistics as two lists.
        if (sortsFields
                && object.size() == 2
                && object.get("keys") instanceof ArrayNode keys
                && object.get("values") instanceof ArrayNode values
                && keys.size() == values.size()) {
            positionsOf(keys).forEach((key, position) -> addField(key, values.get(position), isFile, false));
            return;
        }
        List<Map.Entry<String, JsonNode>> fields = new ArrayList<>(object.properties());
        if (sortsFields) {
            fields.sort(Map.Entry.comparingByKey());
        }
        fields.forEach(field -> addField(field.getKey(), field.getValue(), isFile, sortsFields));
    }

    private Map<String, Integer> positionsOf(ArrayNode keys) {
        if (!keys.equals(lastKeys)) {
            lastKeys = keys;
            positionsOfLastKeys.clear();
            for (int position = 0; position < keys.size(); position++) {
                positionsOfLastKeys.put(keys.get(position).asText(), position);
            }
        }
        return positionsOfLastKeys;
    }

    private void addField(String name, JsonNode value, boolean isOfFile, boolean sortsFields) {
        if (!(isOfFile && name.equals(UploadReceipts.FIELD))) {
            addText(name);
            add(value, name.equals("add-files"), sortsFields);
        }
    }

    private void addText(String value) {
        text.append(value.length()).append('"').append(value);
    }

    private long fold() {
        long hash = Hashing.farmHashFingerprint64().hashString(text, UTF_8).asLong();
        text.setLength(0);
        text.append(hash).append('#');
        return hash;
    }
}
