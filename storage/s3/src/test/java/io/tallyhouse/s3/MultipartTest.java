package io.tallyhouse.s3;

import static io.tallyhouse.model.TableId.BUCKET;
import static io.tallyhouse.s3.Front.KEY;
import static io.tallyhouse.s3.Front.PREFIX;
import static io.tallyhouse.s3.Front.assertRefused;
import static io.tallyhouse.s3.Front.randomBytes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static software.amazon.awssdk.core.sync.RequestBody.fromBytes;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import com.google.common.util.concurrent.Uninterruptibles;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.access.CredentialIssuer.Access;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.CompletedPart;

class MultipartTest {
    private static final byte[] FIRST = randomBytes(400_000);
    private static final byte[] SECOND = randomBytes(100);
    private static final byte[] WHOLE = Bytes.concat(FIRST, SECOND);

    private final WatchedStore store = new WatchedStore();

    @AutoClose
    private final Front front = new Front(store, Map.of());

    @AutoClose
    private final Front otherNode = new Front(store, Map.of());

    private final String uploadId = create();

    private String create() {
        return front.client
                .createMultipartUpload(request -> request.bucket(BUCKET).key(KEY))
                .uploadId();
    }

    private static CompletedPart upload(Front node, String id, int number, byte[] content) {
        var reply = node.client.uploadPart(
                request -> request.bucket(BUCKET).key(KEY).uploadId(id).partNumber(number), fromBytes(content));
        return CompletedPart.builder()
                .partNumber(number)
                .eTag(reply.eTag())
                .checksumCRC32(reply.checksumCRC32())
                .build();
    }

    private List<CompletedPart> uploadBoth() {
        CompletedPart second = upload(otherNode, uploadId, 7, SECOND);
        return List.of(upload(front, uploadId, 1, FIRST), second);
    }

    private static String complete(S3Client client, String id, List<CompletedPart> parts) {
        return client.completeMultipartUpload(request ->
                        request.bucket(BUCKET).key(KEY).uploadId(id).multipartUpload(upload -> upload.parts(parts)))
                .eTag();
    }

    private static byte[] crc32(byte[] bytes) {
        return Ints.toByteArray(Hashing.crc32().hashBytes(bytes).asInt());
    }

    @Test
    void anyNodeTakesAnyCallAndThePartsGo() {
        List<CompletedPart> parts = uploadBoth();
        assertThat(front.client
                        .listObjectsV2(request -> request.bucket(BUCKET).prefix(PREFIX))
                        .contents())
                .isEmpty();

        complete(otherNode.client, uploadId, parts);

        assertThat(front.get(KEY)).isEqualTo(WHOLE);
        assertThat(front.storedKeys()).containsExactly(KEY);
    }

    @Test
    void aResentCompletionGetsTheFirstAnswer() {
        List<CompletedPart> parts = uploadBoth();

        assertThat(complete(front.client, uploadId, parts)).isEqualTo(complete(otherNode.client, uploadId, parts));
    }

    @Test
    void soDoesOneThatAsksForANewKey() {
        List<CompletedPart> parts = uploadBoth();

        assertThat(completeIfNew(front, parts)).isEqualTo(completeIfNew(otherNode, parts));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void otherBytesFailThatCondition(int longerBy) {
        List<CompletedPart> parts = uploadBoth();
        front.put(KEY, new byte[WHOLE.length + longerBy]);

        assertRefused(412, "PreconditionFailed", () -> completeIfNew(front, parts));
    }

    private String completeIfNew(Front node, List<CompletedPart> parts) {
        return node.client
                .completeMultipartUpload(request -> request.bucket(BUCKET)
                        .key(KEY)
                        .uploadId(uploadId)
                        .ifNoneMatch("*")
                        .multipartUpload(upload -> upload.parts(parts)))
                .eTag();
    }

    @Test
    void aCompletionThatIsOvertakenByItsResendSucceedsToo() {
        List<CompletedPart> parts = uploadBoth();
        AtomicReference<String> resent = new AtomicReference<>();
        store.beforePut = () -> {
            store.beforePut = () -> {};
            resent.set(complete(otherNode.client, uploadId, parts));
        };

        assertThat(complete(front.client, uploadId, parts)).isEqualTo(resent.get());
        assertThat(front.get(KEY)).isEqualTo(WHOLE);
    }

    @Test
    void aLongCompletionOutlastsTheClientsReadTimeout() {
        List<CompletedPart> parts = uploadBoth();
        AtomicInteger attempts = new AtomicInteger();
        store.beforePut = () -> {
            attempts.incrementAndGet();
            Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(4));
        };
        S3Client impatient = front.client(
                Front.credentials(Front.TABLE, Access.READ_WRITE),
                builder -> builder.httpClientBuilder(Apache5HttpClient.builder().socketTimeout(Duration.ofSeconds(3))));

        complete(impatient, uploadId, parts);

        assertThat(attempts).hasValue(1);
        assertThat(front.get(KEY)).isEqualTo(WHOLE);
    }

    @Test
    void aFailureAfterTheReplyHasBegunIsSeenAndResent() {
        List<CompletedPart> parts = uploadBoth();
        store.beforePut = () -> {
            store.beforePut = () -> {};
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(1500));
            throw Failure.UNAVAILABLE.because("too few nodes");
        };

        complete(front.client, uploadId, parts);

        assertThat(front.get(KEY)).isEqualTo(WHOLE);
    }

    @Test
    void aPartCanBeReplaced() {
        upload(front, uploadId, 1, FIRST);

        complete(front.client, uploadId, List.of(upload(front, uploadId, 1, SECOND)));

        assertThat(front.get(KEY)).isEqualTo(SECOND);
    }

    @Test
    void otherBytesAreRefusedWithOrWithoutTheirParts() {
        front.put(KEY, new byte[WHOLE.length]);
        List<CompletedPart> parts = uploadBoth();

        assertRefused(409, "ObjectAlreadyExists", () -> complete(front.client, uploadId, parts));
        front.client.abortMultipartUpload(
                request -> request.bucket(BUCKET).key(KEY).uploadId(uploadId));
        assertThat(front.storedKeys()).containsExactly(KEY);
        assertRefused(409, "ObjectAlreadyExists", () -> complete(front.client, uploadId, parts));
    }

    @Test
    void otherBytesOfTheSameSizeAndCrcDoNotPassForAResend() {
        byte[] other = {(byte) 0xF1, 0x76, (byte) 0xEC, 0x05, 0x01};
        assertThat(Hashing.crc32c().hashBytes(other)).isEqualTo(Hashing.crc32c().hashBytes(new byte[5]));
        front.put(KEY, new byte[5]);
        String tag = upload(front, uploadId, 1, other).eTag();
        front.client.abortMultipartUpload(
                request -> request.bucket(BUCKET).key(KEY).uploadId(uploadId));

        List<CompletedPart> parts =
                List.of(CompletedPart.builder().partNumber(1).eTag(tag).build());
        assertRefused(409, "ObjectAlreadyExists", () -> complete(front.client, uploadId, parts));
    }

    @Test
    void wrongPartListsStoreNothingAndCanBeCorrected() {
        List<CompletedPart> parts = uploadBoth();
        CompletedPart first = parts.getFirst();

        assertRefused(400, "InvalidPartOrder", () -> complete(front.client, uploadId, parts.reversed()));
        assertRefused(400, "MalformedXML", () -> complete(front.client, uploadId, List.of()));
        assertRefused(400, "InvalidPart", () -> complete(front.client, create(), parts));
        assertRefused(
                400,
                "InvalidPart",
                () -> complete(front.client, uploadId, List.of(first.copy(part -> part.partNumber(2)))));
        assertRefused(
                400,
                "InvalidPart",
                () -> complete(front.client, uploadId, List.of(first.copy(part -> part.eTag("x")))));
        assertRefused(404, "NoSuchUpload", () -> complete(front.client, "../x", parts));
        assertThatThrownBy(() ->
                        complete(front.client, uploadId, List.of(first.copy(part -> part.checksumCRC32("AAAAAA==")))))
                .hasMessageContaining("CRC32");
        assertThat(store.stat(KEY)).isEmpty();

        complete(front.client, uploadId, parts);
        assertThat(front.get(KEY)).isEqualTo(WHOLE);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void theObjectsChecksumIsVerified(boolean composite) {
        List<CompletedPart> parts = uploadBoth();
        Consumer<byte[]> completeAs = sum -> front.client.completeMultipartUpload(request -> request.bucket(BUCKET)
                .key(KEY)
                .uploadId(uploadId)
                .multipartUpload(upload -> upload.parts(parts))
                .checksumCRC32(Base64.getEncoder().encodeToString(sum) + (composite ? "-2" : "")));

        assertThatThrownBy(() -> completeAs.accept(new byte[4])).hasMessageContaining("CRC32");
        assertThat(store.stat(KEY)).isEmpty();
        completeAs.accept(crc32(composite ? Bytes.concat(crc32(FIRST), crc32(SECOND)) : WHOLE));
        assertThat(front.get(KEY)).isEqualTo(WHOLE);
    }
}
