package io.tallyhouse.s3;

import com.google.common.base.Suppliers;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.util.AsciiString;
import io.tallyhouse.admission.Pass;
import io.tallyhouse.model.Futures;
import io.tallyhouse.model.store.HomeGroups;
import io.tallyhouse.model.store.ObjectStore;
import io.tallyhouse.model.store.RenderedObjects;
import io.tallyhouse.model.store.StoredObject;
import io.tallyhouse.model.store.UploadReceipts;
import io.tallyhouse.s3.digest.Digests;
import io.tallyhouse.s3.payload.Payload;
import io.tallyhouse.s3.payload.TailStream;
import java.io.IOException;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/** PutObject. */
record ObjectWrites(ObjectStore store, RenderedObjects iceberg, UploadReceipts receipts, long maxObjectBytes) {
    private static final AsciiString RECEIPT = AsciiString.cached(UploadReceipts.HEADER);

    @SuppressWarnings("ArrayRecordComponent")
    private record SmallBody(Payload payload, byte[] content, ByteString md5) {}

    void put(Call call) throws IOException {
        call.grant().checkWrite(call.key());
        Payload payload = call.payload(maxObjectBytes);
        MessageDigest digest = Digests.MD5.start();
        Supplier<ByteString> md5 = Suppliers.memoize(() -> ByteString.copyFrom(digest.digest()));
        if (ObjectKeys.isDirectoryMarker(call.key())) {
            if (payload.content().read() >= 0) {
                throw markerWithContent();
            }
        } else {
            checkConditions(call);
            TailStream content = new TailStream(new DigestInputStream(payload.content(), digest));
            StoredObject object = store.put(call.key(), content, md5);
            announce(call, object, content.tail());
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
    CompletableFuture<Void> beginPut(Call call, Executor replying) {
        SmallBody body = readSmall(call);
        return store.beginPut(call.key(), body.content(), body.md5())
                .thenAcceptAsync(object -> acknowledgeSmall(call, body, object), replying);
    }

    /** The same for a body that may be on its way. It waits for its turn only once it no longer waits for its client. */
    void putSmall(Call call, Pass pass) {
        SmallBody body = readSmall(call);
        Futures.await(pass.turn());
        call.exchange().requireClient();
        acknowledgeSmall(call, body, Futures.await(store.beginPut(call.key(), body.content(), body.md5())));
    }

    private SmallBody readSmall(Call call) {
        call.grant().checkWrite(call.key());
        Payload payload = call.payload(maxObjectBytes);
        byte[] content =
                payload.readAll(HttpUtil.getContentLength(call.exchange().request(), 0));
        return new SmallBody(
                payload,
                content,
                UnsafeByteOperations.unsafeWrap(Digests.MD5.start().digest(content)));
    }

    private void acknowledgeSmall(Call call, SmallBody body, StoredObject object) {
        announce(call, object, body.content());
        acknowledge(call, body.payload(), body.md5());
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

    /**
     * Gives the writer its receipt. An engine would not pass that on, so the node that will get its commit is told.
     *
     * @param tail some of the object's last bytes, which must not change
     */
    void announce(Call call, StoredObject object, byte[] tail) {
        String receipt = receipts.issue(object, tail);
        String visitNode = call.grant().visitNode();
        if (!visitNode.isEmpty()) {
            boolean mayBeManifest = tail.length == object.size() && call.key().endsWith(".avro");
            iceberg.on(visitNode)
                    .noteUpload(
                            call.key(),
                            receipt,
                            mayBeManifest ? UnsafeByteOperations.unsafeWrap(tail) : ByteString.EMPTY);
        }
        // A slow reply's headers have gone already.
        if (call.exchange().status() == null) {
            call.exchange().replyHeaders().set(RECEIPT, new AsciiString(receipt));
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
