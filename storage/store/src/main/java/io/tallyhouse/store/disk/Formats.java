package io.tallyhouse.store.disk;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import com.google.protobuf.UnsafeByteOperations;
import java.io.UncheckedIOException;

/** Parses what the store wrote itself, so a failure means damage. */
public final class Formats {
    private Formats() {}

    public static <T> T parse(Parser<T> parser, ByteString bytes) {
        try {
            return parser.parseFrom(bytes);
        } catch (InvalidProtocolBufferException damage) {
            throw new UncheckedIOException(damage);
        }
    }

    /** Copies no field of bytes, so each keeps all of the message from being freed. */
    public static <T> T parseInPlace(Parser<T> parser, ByteString bytes) {
        CodedInputStream input = bytes.newCodedInput();
        input.enableAliasing(true);
        try {
            return parser.parseFrom(input);
        } catch (InvalidProtocolBufferException damage) {
            throw new UncheckedIOException(damage);
        }
    }

    static <T> T parse(Parser<T> parser, byte[] bytes) {
        return parse(parser, UnsafeByteOperations.unsafeWrap(bytes));
    }
}
