package io.tallyhouse.data.pruning;

import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.UUID;
import org.apache.iceberg.types.Comparators;
import org.apache.iceberg.types.Type;

/** How the values of a type sort, in Iceberg's internal types. NaN has no place in the order. */
final class ValueOrder {
    private static final Comparator<UUID> UUIDS = Comparator.comparing(
                    UUID::getMostSignificantBits, Long::compareUnsigned)
            .thenComparing(UUID::getLeastSignificantBits, Long::compareUnsigned);

    private ValueOrder() {}

    static Comparator<Object> of(Type type) {
        return switch (type.typeId()) {
            case INTEGER, LONG, DATE, TIME, TIMESTAMP ->
                Comparator.comparingLong(value -> ((Number) value).longValue());
            // Adding zero makes a negative zero positive.
            case FLOAT, DOUBLE -> Comparator.comparingDouble(value -> ((Number) value).doubleValue() + 0.0);
            case UUID -> Comparator.comparing(UUID.class::cast, UUIDS);
            default -> Comparators.forType(type.asPrimitiveType());
        };
    }

    static boolean isZero(Object value) {
        return (value instanceof Double || value instanceof Float) && ((Number) value).doubleValue() == 0;
    }

    /** Of strings or of bytes. */
    static boolean startsWith(Object value, Object prefix) {
        if (value instanceof ByteBuffer bytes) {
            int length = ((ByteBuffer) prefix).remaining();
            return bytes.remaining() >= length
                    && bytes.slice(bytes.position(), length).equals(prefix);
        }
        return value.toString().startsWith(prefix.toString());
    }
}
