package io.tallyhouse.gateway.routes;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.tallyhouse.model.store.UploadReceipts;
import java.util.Map;

/**
 * Tells a resend of a commit from another commit under the same key. Receipts are left out: a writer that has lost them
 * in a crash is resending all the same, and a refusal would tell it that its commit had not landed.
 */
final class CommitFingerprint {
    private CommitFingerprint() {}

    static long of(Fields body) {
        Hasher hasher = Hashing.murmur3_128().newHasher();
        putFields(hasher, body.object(), false);
        return hasher.hash().asLong();
    }

    private static void putFields(Hasher hasher, JsonNode object, boolean isFile) {
        hasher.putChar('{');
        for (Map.Entry<String, JsonNode> field : object.properties()) {
            String name = field.getKey();
            if (!(isFile && name.equals(UploadReceipts.FIELD))) {
                putText(hasher, ':', name);
                put(hasher, field.getValue(), name.equals("add-files"));
            }
        }
        hasher.putChar('}');
    }

    private static void put(Hasher hasher, JsonNode value, boolean inFiles) {
        if (value.isObject()) {
            putFields(hasher, value, inFiles);
        } else if (value.isArray()) {
            hasher.putChar('[');
            value.forEach(item -> put(hasher, item, inFiles));
            hasher.putChar(']');
        } else if (value.isInt() || value.isLong()) {
            hasher.putChar('0').putLong(value.longValue());
        } else {
            putText(hasher, value.isTextual() ? '"' : '=', value.asText());
        }
    }

    private static void putText(Hasher hasher, char kind, String text) {
        hasher.putChar(kind).putInt(text.length()).putUnencodedChars(text);
    }
}
