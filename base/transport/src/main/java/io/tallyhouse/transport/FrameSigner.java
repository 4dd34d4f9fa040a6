package io.tallyhouse.transport;

import io.netty.buffer.ByteBuf;
import java.net.ProtocolException;
import java.nio.ByteBuffer;

/** Signs or checks the frames that go one way on one connection. For one thread at a time. */
interface FrameSigner {
    int SIGNATURE_BYTES = 16;

    /** The signature, and the length again. Both are counted as payload. */
    int ADDED_BYTES = SIGNATURE_BYTES + Integer.BYTES;

    /** TLS protects the bytes by itself. */
    FrameSigner UNDER_TLS = new FrameSigner() {
        @Override
        public void writeSigned(Frame frame, ByteBuf out) {
            frame.writeTo(out);
        }

        @Override
        public Frame check(Frame signed) {
            return signed;
        }

        @Override
        public void checkLength(ByteBuffer start) {}
    };

    void writeSigned(Frame frame, ByteBuf out);

    /** The frame without its signature. After an exception the connection is beyond repair. */
    Frame check(Frame signed) throws ProtocolException;

    /** Takes the start of a payload, since the signature of a frame whose length was raised may never come. */
    void checkLength(ByteBuffer start) throws ProtocolException;
}
