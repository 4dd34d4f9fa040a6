package io.tallyhouse.transport;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.netty.buffer.ByteBuf;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.transport.wire.CallFailure;
import java.nio.ByteBuffer;

/** The unit on the wire: payload length (4 bytes), kind (1), call id (8), payload. */
record Frame(Kind kind, long callId, ByteString payload) {
    static final int HEADER_BYTES = Integer.BYTES + 1 + Long.BYTES;
    static final Frame HEARTBEAT = new Frame(Kind.HEARTBEAT, 0, ByteString.EMPTY);

    enum Kind {
        HANDSHAKE(1),
        HEARTBEAT(2),
        MESSAGE(3),
        CALL(4),
        REPLY(5),
        FAILURE(6),
        /** These two carry a {@code Relayed}. */
        RELAYED_MESSAGE(7),
        RELAYED_CALL(8);

        final int wireId;

        Kind(int wireId) {
            this.wireId = wireId;
        }

        boolean isCall() {
            return this == CALL || this == RELAYED_CALL;
        }
    }

    static Frame failure(long callId, RequestException problem) {
        CallFailure failure = CallFailure.newBuilder()
                .setFailure(problem.failure().name())
                .setMessage(problem.getMessage())
                .build();
        return new Frame(Kind.FAILURE, callId, failure.toByteString());
    }

    RequestException asFailure() throws InvalidProtocolBufferException {
        CallFailure failure = CallFailure.parseFrom(payload);
        return Failure.valueOf(failure.getFailure()).because(failure.getMessage());
    }

    int wireBytes() {
        return HEADER_BYTES + payload.size();
    }

    ByteBuf writeTo(ByteBuf out) {
        return writePayload(writeHeader(out, payload.size()));
    }

    ByteBuf writeHeader(ByteBuf out, int length) {
        return out.writeInt(length).writeByte(kind.wireId).writeLong(callId);
    }

    ByteBuf writePayload(ByteBuf out) {
        for (ByteBuffer piece : payload.asReadOnlyByteBufferList()) {
            out.writeBytes(piece);
        }
        return out;
    }
}
