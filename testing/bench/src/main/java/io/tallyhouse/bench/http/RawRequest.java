package io.tallyhouse.bench.http;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.net.URI;

/** An HTTP/1.1 request, written out by hand because the generator's own time counts against the server. */
public final class RawRequest {
    private final StringBuilder head = new StringBuilder(512);

    public RawRequest(String method, String path) {
        head.append(method).append(' ').append(path).append(" HTTP/1.1\r\n");
    }

    public RawRequest header(String name, Object value) {
        head.append(name).append(": ").append(value).append("\r\n");
        return this;
    }

    public RawRequest to(URI node, String bearerToken) {
        return header("Host", node.getRawAuthority()).header("Authorization", "Bearer " + bearerToken);
    }

    public ByteBuf body(byte[] body) {
        header("Content-Length", body.length);
        return Unpooled.wrappedBuffer(head.append("\r\n").toString().getBytes(US_ASCII), body);
    }
}
