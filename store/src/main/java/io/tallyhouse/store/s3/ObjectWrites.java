package io.tallyhouse.store.s3;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.tallyhouse.model.store.ObjectStore;
import io.tallyhouse.model.store.StoredObject;
import io.tallyhouse.model.store.UploadReceipts;
import java.io.IOException;

/** PutObject. */
record ObjectWrites(ObjectStore store, UploadReceipts receipts, long maxObjectBytes) {
    private static final String MARKER_ETAG = "\"d41d8cd98f00b204e9800998ecf8427e\"";

    void put(Call call) throws IOException {
        call.grant().checkWrite(call.key());
        Payload payload = call.payload(maxObjectBytes);
        String tag;
        if (ObjectKeys.isDirectoryMarker(call.key())) {
            if (payload.content().read() >= 0) {
                throw markerWithContent();
            }
            tag = MARKER_ETAG;
        } else {
            checkConditions(call);
            StoredObject object = store.put(call.key(), payload.content());
            giveReceipt(call, object);
            tag = ETags.of(object);
        }
        payload.repeatChecksums(call.exchange().replyHeaders().set(HttpHeaderNames.ETAG, tag));
        call.exchange().send(HttpResponseStatus.OK);
    }

    /** A slow reply's headers have gone already, so it has no receipt. */
    void giveReceipt(Call call, StoredObject object) {
        if (call.exchange().status() == null) {
            call.exchange().replyHeaders().set(UploadReceipts.HEADER, receipts.issue(object));
        }
    }

    /** No write replaces another, so {@code If-None-Match: *} only adds a refusal of the same bytes. */
    void checkConditions(Call call) {
        String ifNoneMatch = call.exchange().header(HttpHeaderNames.IF_NONE_MATCH);
        if (call.exchange().header(HttpHeaderNames.IF_MATCH) != null
                || (ifNoneMatch != null && !ifNoneMatch.equals("*"))) {
            throw S3Error.NOT_IMPLEMENTED.because("objects are written once; the only condition is If-None-Match: *");
        }
        if (ifNoneMatch != null && store.stat(call.key()).isPresent()) {
            throw S3Error.PRECONDITION_FAILED.because("the key exists");
        }
    }

    static S3Exception markerWithContent() {
        return S3Error.INVALID_ARGUMENT.because("a key that ends in '/' marks a directory and cannot have content");
    }
}
