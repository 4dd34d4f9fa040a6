package io.tallyhouse.model.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.tallyhouse.model.Failure;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Type.TypeID;
import org.apache.iceberg.types.Types;

/** A table's rule that of the events with one id, only one lands within a window. See journal/design/duplicate-events.md. */
public record Deduplication(Types.NestedField key, Duration window) {
    public static final String KEY = "dedupe.key";
    public static final String WINDOW = "dedupe.window-seconds";

    private static final Duration DEFAULT_WINDOW = Duration.ofDays(1);
    private static final Duration LONGEST_WINDOW = Duration.ofDays(90);
    private static final int DIGEST_BYTES = 16;
    private static final Set<TypeID> TYPES = Set.of(TypeID.STRING, TypeID.UUID, TypeID.INTEGER, TypeID.LONG);

    /** Empty if the table has none. Properties that do not fit its columns are {@code INVALID}. */
    public static Optional<Deduplication> of(Map<String, String> properties, Schema schema) {
        String name = properties.get(KEY);
        if (name == null) {
            return Optional.empty();
        }
        Types.NestedField key = schema.asStruct().field(name);
        key = key == null ? schema.asStruct().caseInsensitiveField(name) : key;
        if (key == null || !TYPES.contains(key.type().typeId())) {
            throw Failure.INVALID.because(
                    "property %s must name a top-level column of text, integers or UUIDs, and '%s' is none"
                            .formatted(KEY, name));
        }
        String text = properties.getOrDefault(WINDOW, Long.toString(DEFAULT_WINDOW.toSeconds()));
        Long seconds = Longs.tryParse(text.strip());
        if (seconds == null || seconds < 1 || seconds > LONGEST_WINDOW.toSeconds()) {
            throw Failure.INVALID.because("property %s must be a whole number from 1 to %d, not '%s'"
                    .formatted(WINDOW, LONGEST_WINDOW.toSeconds(), text));
        }
        return Optional.of(new Deduplication(key, Duration.ofSeconds(seconds)));
    }

    /**
     * Half of a SHA-256, so that nobody can make an id collide with another's. A value counts as its text, which it keeps
     * when its column gets another type.
     *
     * @param id as in a row to be written, where text is in bytes
     */
    public ByteString digest(Object id) {
        Hasher hasher = Hashing.sha256().newHasher().putInt(key.fieldId());
        if (id instanceof ByteBuffer text) {
            hasher.putBytes(text.duplicate());
        } else {
            hasher.putString(id.toString(), UTF_8);
        }
        return ByteString.copyFrom(hasher.hash().asBytes(), 0, DIGEST_BYTES);
    }
}
