package io.tallyhouse.s3;

import com.google.common.base.Suppliers;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.tallyhouse.model.store.HomeGroups;
import io.tallyhouse.model.store.ObjectStore;
import io.tallyhouse.model.store.RenderedObjects;
import io.tallyhouse.model.store.StoredObject;
import io.tallyhouse.model.store.UploadReceipts;
import io.tallyhouse.s3.payload.ChecksumAlgorithm;
import io.tallyhouse.s3.payload.Payload;
import io.tallyhouse.s3.payload.TailStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/** PutObject. */
record ObjectWrites(ObjectStore store, RenderedObjects iceberg, UploadReceipts receipts, long maxObjectBytes) {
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
            TailStream content = new TailStream(new DigestInputStream(payload.content(), digest));
            StoredObject object = store.put(call.key(), content, md5);
            byte[] tail = content.tail();
            if (tail.length == object.size()) {
                iceberg.noteUpload(call.key(), tail);
            }
            giveReceipt(call, receipts.issue(object, tail));
        }
        acknowledge(call, payload, md5.get());
    }

    /** Whether a PUT asks for nothing but to store its body, and so suits {@link #beginPut}. */
    static boolean isPlain(Call call) {
        return !call.key().isEmpty()
                && !ObjectKeys.isDirectoryMarker(call.key())
                && call.parameter("uploadId") == null
                && call.exchange().header(HttpHeaderNames.IF_MATCH) == null
                && call.exchange().header(HttpHeaderNames.IF_NONE_MATCH) == null;
    }

    /** {@link #put} without blocking, for a body that has arrived. */
    CompletableFuture<?> beginPut(Call call, Executor replying) {
        call.grant().checkWrite(call.key());
        Payload payload = call.payload(maxObjectBytes);
        byte[] content;
        try {
            // One more than there is, since only the end of the stream verifies it.
            content = payload.content().readNBytes(Ints.saturatedCast(payload.lengthBytes() + 1));
        } catch (IOException problem) {
            throw new UncheckedIOException(problem);
        }
        ByteString md5 =
                ByteString.copyFrom(ChecksumAlgorithm.messageDigest("MD5").digest(content));
        return store.beginPut(call.key(), content, md5)
                .thenAcceptAsync(
                        object -> {
                            iceberg.noteUpload(call.key(), content);
                            giveReceipt(call, receipts.issue(object, content));
                            acknowledge(call, payload, md5);
                        },
                        replying);
    }

    /** Clients check the MD5, also when the key already held these bytes with none. */
    private void acknowledge(Call call, Payload payload, ByteString md5) {
        HomeGroups home = store.homeGroups();
        if (!home.has(call.key())) {
            call.exchange().replyHeaders().set(HomeGroups.HEADER, home.text());
        }
        payload.repeatChecksums(call.exchange().replyHeaders().set(HttpHeaderNames.ETAG, ETags.of(md5)));
        call.exchange().send(HttpResponseStatus.OK);
    }

    /** A slow reply's headers have gone already, so it has no receipt. */
    static void giveReceipt(Call call, String receipt) {
        if (call.exchange().status() == null) {
            call.exchange().replyHeaders().set(UploadReceipts.HEADER, receipt);
        }
    }

    /** No write replaces another, so {@code If-None-Match: *} only adds a refusal of the same bytes. */
    private void checkConditions(Call call) {
        if (wantsNewKey(call) && store.find(call.key()).isPresent()) {
            throw keyExists();
        }
    }

    static boolean wantsNewKey(Call call) {
        String ifNoneMatch = call.exchange().header(HttpHeaderNames.IF_NONE_MATCH);
        if (call.exchange().header(HttpHeaderNames.IF_MATCH) != null
                || (ifNoneMatch != null && !ifNoneMatch.equals("*"))) {
            throw S3Error.NOT_IMPLEMENTED.because("objects are written once; the only condition is If-None-Match: *");
        }
        return ifNoneMatch != null;
    }

    static S3Exception keyExists() {
        return S3Error.PRECONDITION_FAILED.because("the key exists");
    }

    static S3Exception markerWithContent() {
        return S3Error.INVALID_ARGUMENT.because("a key that ends in '/' marks a directory and cannot have content");
    }
}
