package io.tallyhouse.transport;

import com.google.protobuf.UnsafeByteOperations;
import io.netty.buffer.ByteBuf;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Cuts a byte stream into frames, copying each payload once, straight into the array that its handler gets. */
final class FrameParser {
    private static final Frame.Kind[] KINDS = Frame.Kind.values();

    private final ByteBuffer header = ByteBuffer.allocate(Frame.HEADER_BYTES);
    private byte @Nullable [] payload;
    private int payloadFilled;

    /** The next whole frame, or null once {@code in} is used up. After an exception the stream is beyond repair. */
    @Nullable
    Frame next(ByteBuf in, int maxPayloadBytes) throws ProtocolException {
        if (payload == null) {
            int count = Math.min(header.remaining(), in.readableBytes());
            in.readBytes(header.array(), header.position(), count);
            if (header.position(header.position() + count).hasRemaining()) {
                return null;
            }
            int length = header.getInt(0);
            if (length < 0 || length > maxPayloadBytes) {
                throw new ProtocolException("a frame of %d bytes is not allowed here".formatted(length));
            }
            payload = new byte[length];
            payloadFilled = 0;
        }
        int count = Math.min(payload.length - payloadFilled, in.readableBytes());
        in.readBytes(payload, payloadFilled, count);
        payloadFilled += count;
        if (payloadFilled < payload.length) {
            return null;
        }
        Frame frame = new Frame(kind(), header.getLong(Integer.BYTES + 1), UnsafeByteOperations.unsafeWrap(payload));
        payload = null;
        header.clear();
        return frame;
    }

    /** What has come of an unfinished frame's payload. Its capacity is the length that the header gave. */
    ByteBuffer unfinished() {
        return payload == null ? ByteBuffer.allocate(0) : ByteBuffer.wrap(payload, 0, payloadFilled);
    }

    private Frame.Kind kind() throws ProtocolException {
        int wireId = header.get(Integer.BYTES);
        for (Frame.Kind kind : KINDS) {
            if (kind.wireId == wireId) {
                return kind;
            }
        }
        throw new ProtocolException("unknown frame kind " + wireId);
    }
}
