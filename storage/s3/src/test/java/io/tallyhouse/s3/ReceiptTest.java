package io.tallyhouse.s3;

import static io.tallyhouse.model.TableId.BUCKET;
import static io.tallyhouse.s3.Front.KEY;
import static org.assertj.core.api.Assertions.assertThat;
import static software.amazon.awssdk.core.sync.RequestBody.fromString;

import io.tallyhouse.model.store.UploadReceipts;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import software.amazon.awssdk.core.SdkResponse;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.CompletedPart;

class ReceiptTest {
    @AutoClose
    private final Front front = new Front();

    @Test
    void aPutAndItsResendGetTheReceiptOfTheStoredWrite() {
        for (int send = 0; send < 2; send++) {
            assertThat(receiptOf(put(KEY, "rows"))).contains(expected());
        }
        assertThat(receiptOf(put(Front.PREFIX + "data/", ""))).isEmpty();
    }

    @Test
    void aCompletionAndItsResendGetOneAndAPartDoesNot() {
        String id = front.client
                .createMultipartUpload(request -> request.bucket(BUCKET).key(KEY))
                .uploadId();
        var part = front.client.uploadPart(
                request -> request.bucket(BUCKET).key(KEY).uploadId(id).partNumber(1), fromString("rows"));
        assertThat(receiptOf(part)).isEmpty();
        CompletedPart only =
                CompletedPart.builder().partNumber(1).eTag(part.eTag()).build();

        for (int send = 0; send < 2; send++) {
            var reply = front.client.completeMultipartUpload(request ->
                    request.bucket(BUCKET).key(KEY).uploadId(id).multipartUpload(upload -> upload.parts(only)));
            assertThat(receiptOf(reply)).contains(expected());
        }
    }

    @Test
    void theNodeThatServedAnEnginesLoadHearsOfItsUploadsAndOfNoOthers() {
        S3Client engine = front.engineThatLoadedFrom("node2");
        String manifest = Front.PREFIX + "metadata/m.avro";
        put(Front.PREFIX + "data/native.parquet", "rows");

        engine.putObject(request -> request.bucket(BUCKET).key(KEY), fromString("rows"));
        String id = engine.createMultipartUpload(
                        request -> request.bucket(BUCKET).key(manifest))
                .uploadId();
        String tag = engine.uploadPart(
                        request -> request.bucket(BUCKET)
                                .key(manifest)
                                .uploadId(id)
                                .partNumber(1),
                        fromString("entries"))
                .eTag();
        CompletedPart only = CompletedPart.builder().partNumber(1).eTag(tag).build();
        engine.completeMultipartUpload(request ->
                request.bucket(BUCKET).key(manifest).uploadId(id).multipartUpload(upload -> upload.parts(only)));

        assertThat(front.notedUploads)
                .containsExactly(
                        List.of("node2", KEY, expected(), ""),
                        List.of(
                                "node2",
                                manifest,
                                Front.RECEIPTS.issue(front.store.stat(manifest).orElseThrow()),
                                "entries"));
    }

    private SdkResponse put(String key, String content) {
        return front.client.putObject(request -> request.bucket(BUCKET).key(key), fromString(content));
    }

    private String expected() {
        return Front.RECEIPTS.issue(front.store.stat(KEY).orElseThrow());
    }

    private static Optional<String> receiptOf(SdkResponse reply) {
        return reply.sdkHttpResponse().firstMatchingHeader(UploadReceipts.HEADER);
    }
}
