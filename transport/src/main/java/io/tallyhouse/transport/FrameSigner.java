package io.tallyhouse.transport;

import io.netty.buffer.ByteBuf;
import java.net.ProtocolException;

/** Signs or checks the frames that go one way on one connection. For one thread at a time. */
interface FrameSigner {
    int SIGNATURE_BYTES = 16;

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
    };

    void writeSigned(Frame frame, ByteBuf out);

    /** The frame without its signature. After an exception the connection is beyond repair. */
    Frame check(Frame signed) throws ProtocolException;
}
