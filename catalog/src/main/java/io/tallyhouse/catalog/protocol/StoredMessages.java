package io.tallyhouse.catalog.protocol;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import com.google.protobuf.UnsafeByteOperations;
import com.google.protobuf.WireFormat;
import io.tallyhouse.catalog.protocol.tables.TableReply;
import io.tallyhouse.model.catalog.Snapshot;
import java.io.IOException;
import java.util.List;

/** Parses what we wrote ourselves, where a failure means damage and never bad input. */
public final class StoredMessages {
    private StoredMessages() {}

    public static <T> T parse(Parser<T> parser, ByteString bytes) {
        try {
            return parser.parseFrom(bytes);
        } catch (InvalidProtocolBufferException damage) {
            throw damaged(damage);
        }
    }

    public static <T> T parse(Parser<T> parser, byte[] bytes) {
        return parse(parser, UnsafeByteOperations.unsafeWrap(bytes));
    }

    /** The message's fields of bytes are not copied, so whoever keeps one keeps all of {@code bytes}. */
    public static <T> T parseInPlace(Parser<T> parser, ByteString bytes) {
        CodedInputStream input = bytes.newCodedInput();
        input.enableAliasing(true);
        try {
            return parser.parseFrom(input);
        } catch (InvalidProtocolBufferException damage) {
            throw damaged(damage);
        }
    }

    /** The number of the field that a message starts with. */
    public static int firstField(ByteString bytes) {
        try {
            return WireFormat.getTagFieldNumber(bytes.newCodedInput().readTag());
        } catch (IOException damage) {
            throw damaged(damage);
        }
    }

    /** A nested message that is always set, neither parsed nor copied. */
    public static ByteString field(ByteString message, int number) {
        CodedInputStream input = message.newCodedInput();
        input.enableAliasing(true);
        try {
            for (int tag = input.readTag(); WireFormat.getTagFieldNumber(tag) != number; tag = input.readTag()) {
                input.skipField(tag);
            }
            return input.readBytes();
        } catch (IOException damage) {
            throw damaged(damage);
        }
    }

    public static List<Snapshot> snapshots(TableReply reply) {
        return reply.getSnapshotsList().stream()
                .map(encoded -> parse(Snapshot.parser(), encoded))
                .toList();
    }

    private static IllegalStateException damaged(IOException damage) {
        return new IllegalStateException("a catalog message is damaged", damage);
    }
}
