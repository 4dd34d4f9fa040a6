package io.tallyhouse.s3;

import com.google.common.hash.Hashing;
import com.google.common.hash.HashingInputStream;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.store.ObjectStore;
import io.tallyhouse.model.store.StoredObject;
import io.tallyhouse.s3.http.SlowReply;
import io.tallyhouse.s3.payload.Payload;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.random.RandomGenerator;

/** The four multipart calls. Parts are ordinary objects in a reserved directory, so any node can take any call. */
record MultipartUploads(ObjectStore store, ObjectWrites writes, RandomGenerator random, long maxObjectBytes) {
    private static final int DELETE_BATCH = 1000;

    void create(Call call) {
        Upload upload = open(call, Upload.newId(random));
        call.exchange()
                .send(
                        HttpResponseStatus.OK,
                        result("InitiateMultipartUploadResult", upload).add("UploadId", upload.id()));
    }

    void uploadPart(Call call) {
        Upload upload = resume(call);
        int number = Upload.partNumber(call.parameter("partNumber"));
        Payload payload = call.payload(maxObjectBytes);
        long attempt = random.nextLong();
        HashingInputStream content = new HashingInputStream(Hashing.sha256(), payload.content());
        StoredObject part = store.put(upload.partKey(number, attempt), content);
        String tag = new PartTag(attempt, part.size(), content.hash()).text();
        payload.repeatChecksums(call.exchange().replyHeaders().set(HttpHeaderNames.ETAG, tag));
        call.exchange().send(HttpResponseStatus.OK);
    }

    void complete(Call call) throws IOException {
        Upload upload = resume(call);
        Completion completion = Completion.read(call, upload);
        Payload.checkSize(completion.size(), maxObjectBytes);
        Assembly assembly = new Assembly(store, completion, ObjectWrites.wantsNewKey(call));
        SlowReply.send(call.exchange(), assembly::run, joined -> {
            writes.announce(call, joined.object(), joined.tail().toByteArray());
            return result("CompleteMultipartUploadResult", upload).add("ETag", ETags.of(joined.object()));
        });
    }

    void abort(Call call) {
        String directory = resume(call).directory();
        List<StoredObject> parts = store.list(directory, "", DELETE_BATCH);
        while (!parts.isEmpty()) {
            store.deleteAll(parts.stream().map(StoredObject::version).toList());
            parts = store.list(directory, parts.getLast().key(), DELETE_BATCH);
        }
        call.exchange().send(HttpResponseStatus.NO_CONTENT);
    }

    private static Upload resume(Call call) {
        return open(call, Objects.requireNonNull(call.parameter("uploadId")));
    }

    private static Upload open(Call call, String id) {
        call.grant().checkWrite(call.key());
        return new Upload(call.grant().table(), call.key(), id);
    }

    private static Xml result(String name, Upload upload) {
        return Xml.result(name).add("Bucket", TableId.BUCKET).add("Key", upload.key());
    }
}
