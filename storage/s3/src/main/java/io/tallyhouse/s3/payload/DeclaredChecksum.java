package io.tallyhouse.s3.payload;

import io.tallyhouse.s3.S3Error;
import java.util.Base64;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/**
 * What a client says that some bytes sum to.
 *
 * @param base64 asked for after the last byte, since a trailer comes no sooner
 */
public record DeclaredChecksum(ChecksumAlgorithm algorithm, Supplier<String> base64) {
    /** Headers that start like a checksum's and are not one. */
    private static final Set<String> OPTIONS = Set.of("algorithm", "mode", "type");

    public static DeclaredChecksum of(ChecksumAlgorithm algorithm, byte[] value) {
        return new DeclaredChecksum(algorithm, () -> Base64.getEncoder().encodeToString(value));
    }

    /** Those among headers or XML fields, whose lower-cased names start with {@code prefix}. */
    public static List<DeclaredChecksum> among(Iterable<Map.Entry<String, String>> fields, String prefix) {
        Map<ChecksumAlgorithm, DeclaredChecksum> found = new EnumMap<>(ChecksumAlgorithm.class);
        for (Map.Entry<String, String> field : fields) {
            String name = field.getKey().toLowerCase(Locale.ROOT);
            String value = field.getValue();
            if (name.startsWith(prefix) && !OPTIONS.contains(name.substring(prefix.length()))) {
                ChecksumAlgorithm algorithm = ChecksumAlgorithm.named(name.substring(prefix.length()));
                if (found.put(algorithm, new DeclaredChecksum(algorithm, () -> value)) != null) {
                    throw S3Error.INVALID_REQUEST.because("the " + algorithm + " checksum is given twice");
                }
            }
        }
        return List.copyOf(found.values());
    }

    public void verify(byte[] actual) {
        if (!Base64.getEncoder().encodeToString(actual).equals(base64.get())) {
            throw S3Error.BAD_DIGEST.because("the bytes do not have the declared " + algorithm + " checksum");
        }
    }
}
