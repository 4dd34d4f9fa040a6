package io.tallyhouse.replication.export;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.tallyhouse.replication.platform.Messages;

/** Tells the commands and queries that a group serves itself from those for its state machine. */
public final class ExportMessages {
    /** The reply to a command that a group did not apply, because it is importing rows. */
    public static final ByteString REFUSED = ByteString.fromHex("ff6e6f");

    public static final String REFUSAL = "the cluster is being restored from a backup";

    /** No Protocol Buffers message starts like this. */
    private static final ByteString PREFIX = ByteString.fromHex("ff6578");

    private ExportMessages() {}

    static ByteString address(MessageLite.Builder request) {
        return PREFIX.concat(request.build().toByteString());
    }

    public static boolean isOurs(ByteString request) {
        return !request.isEmpty() && request.byteAt(0) == PREFIX.byteAt(0) && request.startsWith(PREFIX);
    }

    static <T> T parse(Parser<T> parser, ByteString addressed) {
        return Messages.parse(parser, addressed.substring(PREFIX.size()));
    }
}
