package io.tallyhouse.s3;

import com.google.common.io.ByteStreams;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.store.BucketException;
import io.tallyhouse.model.store.FoundObject;
import io.tallyhouse.model.store.ObjectStore;
import io.tallyhouse.model.store.RenderedObjects;
import io.tallyhouse.model.store.StoredObject;
import io.tallyhouse.s3.http.S3Exchange;
import java.io.IOException;
import java.io.InputStream;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;

/** GetObject and HeadObject. */
record ObjectReads(ObjectStore store, RenderedObjects rendered) {
    private static final int PIECE_BYTES = 256 * 1024;
    private static final DateTimeFormatter HTTP_DATE = DateTimeFormatter.ofPattern(
                    "EEE, dd MMM uuuu HH:mm:ss 'GMT'", Locale.US)
            .withZone(ZoneOffset.UTC);

    void get(Call call, boolean withContent) throws IOException {
        FoundObject found = find(call, withContent).orElseThrow(S3Exception::noSuchKey);
        StoredObject object = found.object();
        S3Exchange exchange = call.exchange();
        String ifMatch = exchange.header(HttpHeaderNames.IF_MATCH);
        if (ifMatch != null && !ETags.matches(ifMatch, object)) {
            throw S3Error.PRECONDITION_FAILED.because("the object does not have the ETag in If-Match");
        }
        HttpHeaders reply = exchange.replyHeaders()
                .set(HttpHeaderNames.ETAG, ETags.of(object))
                .set(HttpHeaderNames.LAST_MODIFIED, HTTP_DATE.format(Instant.ofEpochMilli(object.writtenAtMs())));
        String ifNoneMatch = exchange.header(HttpHeaderNames.IF_NONE_MATCH);
        if (ifNoneMatch != null && ETags.matches(ifNoneMatch, object)) {
            exchange.send(HttpResponseStatus.NOT_MODIFIED);
            return;
        }
        Optional<ByteRange> asked = ByteRange.parse(exchange.header(HttpHeaderNames.RANGE), object.size());
        ByteRange range = asked.orElse(new ByteRange(0, object.size()));
        asked.ifPresent(_ -> reply.set(HttpHeaderNames.CONTENT_RANGE, range.contentRange(object.size())));
        reply.set(HttpHeaderNames.CONTENT_LENGTH, range.length())
                .set(HttpHeaderNames.CONTENT_TYPE, HttpHeaderValues.APPLICATION_OCTET_STREAM)
                .set(HttpHeaderNames.ACCEPT_RANGES, HttpHeaderValues.BYTES);
        HttpResponseStatus status = asked.isPresent() ? HttpResponseStatus.PARTIAL_CONTENT : HttpResponseStatus.OK;
        if (!withContent || range.length() == 0) {
            exchange.send(status);
            return;
        }
        boolean hurried = found.bytes() == null && exchange.header(BucketException.HURRY_HEADER) != null;
        try (InputStream content = hurried
                ? store.readHurriedly(object, range.offset(), range.length())
                : found.read(store, range.offset(), range.length())) {
            stream(content, range.length(), exchange, status);
        } catch (RequestException failed) {
            throw hurried && BucketException.isCauseOf(failed)
                    ? S3Error.BUCKET_UNAVAILABLE.because(failed.getMessage())
                    : failed;
        }
    }

    private Optional<FoundObject> find(Call call, boolean withContent) {
        String path = call.grant().readablePath(call.key());
        if (path.isEmpty() || ObjectKeys.isDirectoryMarker(path)) {
            return Optional.empty();
        }
        if (path.startsWith(RenderedObjects.DIRECTORY)) {
            String userAgent = Objects.requireNonNullElse(call.exchange().header(HttpHeaderNames.USER_AGENT), "");
            return call.exchange()
                    .whileClientStays()
                    .call(() -> rendered.on(call.grant().visitNode())
                            .resolve(call.grant().table(), path, userAgent));
        }
        return withContent
                ? store.findToRead(call.key())
                : store.find(call.key()).map(FoundObject::stored);
    }

    /** The first piece is read before the reply begins, so that most failures can still be told by status. */
    private static void stream(InputStream content, long lengthBytes, S3Exchange exchange, HttpResponseStatus status)
            throws IOException {
        byte[] piece = new byte[(int) Math.min(lengthBytes, PIECE_BYTES)];
        ByteStreams.readFully(content, piece);
        if (piece.length == lengthBytes) {
            exchange.send(status, piece);
            return;
        }
        exchange.begin(status);
        exchange.write(piece, piece.length);
        for (long sentBytes = piece.length; sentBytes < lengthBytes; sentBytes += piece.length) {
            int count = (int) Math.min(piece.length, lengthBytes - sentBytes);
            ByteStreams.readFully(content, piece, 0, count);
            exchange.write(piece, count);
        }
        exchange.end();
    }
}
