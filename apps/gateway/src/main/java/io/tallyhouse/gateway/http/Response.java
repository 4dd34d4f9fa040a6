package io.tallyhouse.gateway.http;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Ascii;
import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.tallyhouse.admission.OverLimit;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import java.nio.ByteBuffer;
import java.util.function.LongConsumer;

/** A handler's answer. */
public final class Response {
    private static final int MAX_MESSAGE_CHARS = 2000;

    /** Hears how many bytes of this thread's reply have been written, and may refuse it. */
    static final ScopedValue<LongConsumer> PROGRESS = ScopedValue.newInstance();

    private final FullHttpResponse message;
    private String cause = "";
    private int tenant;

    private Response(int status, ByteBuf body) {
        message = new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.valueOf(status), body);
    }

    public static Response of(int status, String contentType, byte[] body) {
        return of(status, contentType, Unpooled.wrappedBuffer(body));
    }

    private static Response of(int status, String contentType, ByteBuf body) {
        Response response = new Response(status, body);
        response.message.headers().set(HttpHeaderNames.CONTENT_TYPE, contentType);
        response.message.headers().setInt(HttpHeaderNames.CONTENT_LENGTH, body.readableBytes());
        return response;
    }

    public static Response json(byte[] encoded) {
        return of(200, "application/json", encoded);
    }

    /** Its parts are not joined. */
    public static Response json(ByteString encoded) {
        return of(
                200,
                "application/json",
                Unpooled.wrappedBuffer(encoded.asReadOnlyByteBufferList().toArray(ByteBuffer[]::new)));
    }

    public static Response json(JsonNode tree) {
        return streamed(json -> json.writeTree(tree));
    }

    /** Encodes a reply without building its tree. */
    public static Response streamed(Json.Writer writer) {
        return json(Json.write(writer, PROGRESS.orElse(_ -> {})));
    }

    public static Response noContent() {
        return new Response(204, Unpooled.EMPTY_BUFFER);
    }

    public static Response notModified() {
        return new Response(304, Unpooled.EMPTY_BUFFER);
    }

    public static Response error(RequestException refusal) {
        Failure failure = refusal.failure();
        Response response = error(failure.httpStatus(), failure.errorType(), refusal.getMessage());
        return switch (failure) {
            case UNAVAILABLE -> response.header("Retry-After", Long.toString(OverLimit.retryAfterSeconds(refusal)));
            case UNAUTHENTICATED -> response.header("WWW-Authenticate", "Bearer");
            default -> response;
        };
    }

    /** Iceberg's error body. Messages may quote the request, so a long one is cut. */
    public static Response error(int status, String type, String message) {
        ObjectNode body = Json.object();
        body.putObject("error")
                .put("message", Ascii.truncate(message, MAX_MESSAGE_CHARS, "..."))
                .put("type", type)
                .put("code", status);
        return json(body).status(status).because(message);
    }

    /** Gives a failure the cause that its tenant's list of refusals shows. */
    public Response because(String reason) {
        cause = reason;
        return this;
    }

    /** For a route that learns whose request it is only from the body. */
    public Response toTenant(int id) {
        tenant = id;
        return this;
    }

    public Response status(int status) {
        message.setStatus(HttpResponseStatus.valueOf(status));
        return this;
    }

    public Response header(String name, String value) {
        message.headers().set(name, value);
        return this;
    }

    public Response cookie(String setCookie) {
        message.headers().add(HttpHeaderNames.SET_COOKIE, setCookie);
        return this;
    }

    String cause() {
        return cause;
    }

    /** Zero unless it was given. */
    int tenant() {
        return tenant;
    }

    FullHttpResponse message() {
        return message;
    }
}
