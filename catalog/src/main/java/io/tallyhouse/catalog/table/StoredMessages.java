package io.tallyhouse.catalog.table;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import com.google.protobuf.UnsafeByteOperations;

/** Parses what we wrote ourselves, where a failure means damage and never bad input. */
public final class StoredMessages {
    private StoredMessages() {}

    public static <T> T parse(Parser<T> parser, ByteString bytes) {
        try {
            return parser.parseFrom(bytes);
        } catch (InvalidProtocolBufferException damage) {
            throw new IllegalStateException("a catalog message is damaged", damage);
        }
    }

    public static <T> T parse(Parser<T> parser, byte[] bytes) {
        return parse(parser, UnsafeByteOperations.unsafeWrap(bytes));
    }
}
