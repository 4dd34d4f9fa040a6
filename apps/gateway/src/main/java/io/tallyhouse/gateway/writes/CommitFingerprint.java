package io.tallyhouse.gateway.writes;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.hash.Hashing;
import io.tallyhouse.gateway.routes.Fields;
import io.tallyhouse.model.store.UploadReceipts;
import java.util.Map;

/**
 * Tells a resend of a commit from another commit under the same key. Receipts are left out: a writer that has lost them
 * in a crash is resending all the same, and a refusal would tell it that its commit had not landed.
 */
final class CommitFingerprint {
    /** Hashing in bulk is several times faster than value by value. Past this length, the text's hash stands for it. */
    private static final int FOLD_CHARS = 16 << 10;

    private final StringBuilder text = new StringBuilder(1536);

    private CommitFingerprint() {}

    static long of(Fields body) {
        return inOrder(CanonicalCommit.of(body.object()));
    }

    /** The fingerprint under which releases up to 0.2.0 kept this commit's key. Their client sent no hex-bounds. */
    static long former(Fields body) {
        ObjectNode former = body.object().deepCopy();
        former.remove(CommitJson.HEX_BOUNDS);
        return inOrder(former);
    }

    private static long inOrder(JsonNode body) {
        CommitFingerprint fingerprint = new CommitFingerprint();
        fingerprint.add(body, false);
        return fingerprint.fold();
    }

    private void add(JsonNode value, boolean isFile) {
        if (value.isTextual()) {
            addText(value.textValue());
        } else if (value.isInt() || value.isLong()) {
            text.append(value.longValue()).append(',');
        } else if (value.isArray()) {
            text.append('[');
            for (JsonNode item : value) {
                add(item, isFile);
            }
            text.append(']');
        } else if (value.isObject()) {
            addFields(value, isFile);
        } else {
            text.append(value.asText()).append(',');
        }
        if (text.length() > FOLD_CHARS) {
            fold();
        }
    }

    private void addFields(JsonNode object, boolean isFile) {
        text.append('{');
        for (Map.Entry<String, JsonNode> field : object.properties()) {
            if (!(isFile && field.getKey().equals(UploadReceipts.FIELD))) {
                addText(field.getKey());
                add(field.getValue(), field.getKey().equals("add-files"));
            }
        }
        text.append('}');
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
