package io.tallyhouse.replication;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import org.jspecify.annotations.Nullable;

/** A row's value on the heap: its bytes, the message that they encode, both, or neither if there is no such row. */
@SuppressWarnings("ArrayRecordComponent")
record RowValue(byte @Nullable [] bytes, @Nullable MessageLite message, int size) {
    static final RowValue ABSENT = new RowValue(null, null, 0);

    private static final int OVERHEAD_BYTES = 160;

    /** About what the objects of a table's row take beyond its encoding. */
    private static final int MESSAGE_BYTES = 1_200;

    static RowValue of(byte[] bytes) {
        return new RowValue(bytes, null, bytes.length);
    }

    static RowValue of(MessageLite message) {
        return new RowValue(null, message, message.getSerializedSize());
    }

    /** We wrote the row ourselves, so a failure means damage. */
    static <T> @Nullable T parse(byte @Nullable [] encoded, Parser<T> parser) {
        try {
            return encoded == null ? null : parser.parseFrom(encoded);
        } catch (InvalidProtocolBufferException damage) {
            throw new IllegalStateException("a stored row is damaged", damage);
        }
    }

    boolean isAbsent() {
        return bytes == null && message == null;
    }

    byte @Nullable [] encoded() {
        return bytes != null || message == null ? bytes : message.toByteArray();
    }

    RowValue withBytes() {
        return bytes != null || message == null ? this : new RowValue(message.toByteArray(), message, size);
    }

    /** Null unless it is already a message of the parser's type. */
    @SuppressWarnings({"unchecked", "ReferenceEquality"})
    <T> @Nullable T parsedBy(Parser<T> parser) {
        return message != null && message.getParserForType() == parser ? (T) message : null;
    }

    long heapBytes() {
        return (long) size + OVERHEAD_BYTES + (message == null ? 0 : MESSAGE_BYTES);
    }
}
