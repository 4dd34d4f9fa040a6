package io.tallyhouse.store.s3;

import com.google.common.base.Suppliers;
import com.google.protobuf.ByteString;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.tallyhouse.model.store.ObjectStore;
import io.tallyhouse.model.store.StoredObject;
import io.tallyhouse.model.store.UploadReceipts;
import java.io.IOException;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.util.function.Supplier;

/** PutObject. */
record ObjectWrites(ObjectStore store, UploadReceipts receipts, long maxObjectBytes) {
    void put(Call call) throws IOException {
        call.grant().checkWrite(call.key());
        Payload payload = call.payload(maxObjectBytes);
        MessageDigest digest = ChecksumAlgorithm.messageDigest("MD5");
        Supplier<ByteString> md5 = Suppliers.memoize(() -> ByteString.copyFrom(digest.digest()));
        if (ObjectKeys.isDirectoryMarker(call.key())) {
            if (payload.content().read() >= 0) {
                throw markerWithContent();
            }
        } else {
            checkConditions(call);
            giveReceipt(call, store.put(call.key(), new DigestInputStream(payload.content(), digest), md5));
        }
        // Clients check it, also when the key already held these bytes with no MD5.
        payload.repeatChecksums(call.exchange().replyHeaders().set(HttpHeaderNames.ETAG, ETags.of(md5.get())));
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
