package io.tallyhouse.http;

import io.netty.buffer.ByteBuf;

/** Takes a request's body on the event loop, as it arrives. */
public interface BodyReceiver {
    /** The buffer is released after the call. */
    void piece(ByteBuf content);

    void ended();

    /** The body is malformed, or the connection closed before its end. */
    void broken();
}
