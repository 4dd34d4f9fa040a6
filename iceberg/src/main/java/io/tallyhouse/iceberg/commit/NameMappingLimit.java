package io.tallyhouse.iceberg.commit;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import io.tallyhouse.model.Failure;
import org.apache.iceberg.util.JsonUtil;

/**
 * Bounds a table's name mapping, which workers parse. Iceberg indexes every combination of a field's names with its
 * parents', so a few hundred bytes could otherwise fill a node's memory.
 */
final class NameMappingLimit {
    private static final int MAX_INDEX_BYTES = 16 << 20;

    /** What the index takes for a name, besides its text. */
    private static final int ENTRY_BYTES = 100;

    private NameMappingLimit() {}

    static void check(String mapping) {
        double bytes;
        try {
            bytes = indexBytes(JsonUtil.mapper().readTree(mapping), 1, 0);
        } catch (JsonProcessingException malformed) {
            throw Failure.INVALID.because("the name mapping is malformed JSON: " + malformed.getOriginalMessage());
        }
        if (!(bytes <= MAX_INDEX_BYTES)) {
            throw Failure.INVALID.because("the name mapping is too large: its fields' full names may take 16 MiB");
        }
    }

    /** For fields whose parent has this many spellings, of this many characters in all. */
    private static double indexBytes(JsonNode fields, double spellings, double characters) {
        double bytes = 0;
        for (JsonNode field : fields) {
            JsonNode names = field.path("names");
            int count = Math.max(1, names.size());
            double own = names.valueStream()
                    .mapToDouble(name -> name.asText().length() + 1.0)
                    .sum();
            double full = characters * count + spellings * own;
            bytes += full + spellings * count * ENTRY_BYTES + indexBytes(field.path("fields"), spellings * count, full);
        }
        return bytes;
    }
}
