package io.tallyhouse.replication.platform;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import io.tallyhouse.model.Failure;

/** Parses messages without copying the commands inside them. */
public final class Messages {
    private Messages() {}

    public static <T> T parse(Parser<T> parser, ByteString bytes) {
        CodedInputStream input = bytes.newCodedInput();
        input.enableAliasing(true);
        try {
            return parser.parseFrom(input);
        } catch (InvalidProtocolBufferException problem) {
            throw Failure.INVALID.because("a replication message is malformed", problem);
        }
    }
}
