package io.tallyhouse.s3;

import static io.tallyhouse.model.TableId.BUCKET;
import static io.tallyhouse.s3.Front.KEY;
import static io.tallyhouse.s3.Front.PREFIX;
import static io.tallyhouse.s3.Front.assertRefused;
import static io.tallyhouse.s3.Front.randomBytes;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static software.amazon.awssdk.core.sync.RequestBody.fromBytes;

import com.google.common.io.ByteStreams;
import com.google.common.primitives.Longs;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.access.CredentialIssuer.Access;
import java.io.IOException;
import java.util.Arrays;
import java.util.Base64;
import java.util.HexFormat;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.DeleteObjectsResponse;
import software.amazon.awssdk.services.s3.model.ObjectIdentifier;
import software.amazon.awssdk.utils.Md5Utils;

class ObjectCallsTest {
    private final WatchedStore store = new WatchedStore();

    @AutoClose
    private final Front front = new Front(store, Map.of("s3.max-object-bytes", "4000000"));

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 5_000, 256 * 1024, 256 * 1024 + 1, 3_000_000})
    void returnsWhatWasPut(int size) {
        String tag = front.put(KEY, randomBytes(size));

        assertThat(front.get(KEY)).isEqualTo(randomBytes(size));
        var head = front.client.headObject(request -> request.bucket(BUCKET).key(KEY));
        assertThat(head.contentLength()).isEqualTo(size);
        assertThat(head.eTag())
                .isEqualTo(tag)
                .isEqualTo('"' + HexFormat.of().formatHex(Md5Utils.computeMD5Hash(randomBytes(size))) + '"');
        assertThat(head.lastModified().getEpochSecond())
                .isEqualTo(store.stat(KEY).orElseThrow().writtenAtMs() / 1000);
    }

    @ParameterizedTest
    @CsvSource({"CRC32,true", "CRC32C,true", "SHA1,true", "SHA256,true", "CRC32,false", "SHA256,false"})
    void acceptsChecksumsInTrailersAndHeaders(String algorithm, boolean chunked) {
        S3Client client = front.client(
                Front.credentials(Front.TABLE, Access.READ_WRITE),
                builder -> builder.serviceConfiguration(options -> options.chunkedEncodingEnabled(chunked)));
        client.putObject(
                request -> request.bucket(BUCKET).key(KEY).checksumAlgorithm(algorithm),
                fromBytes(randomBytes(300_000)));

        assertThat(front.get(KEY)).isEqualTo(randomBytes(300_000));
    }

    @Test
    void acceptsSignedChunksWithoutATrailer() {
        S3Client client = front.client(
                Front.credentials(Front.TABLE, Access.READ_WRITE),
                builder -> builder.requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED));
        client.putObject(request -> request.bucket(BUCKET).key(KEY), fromBytes(randomBytes(300_000)));

        assertThat(front.get(KEY)).isEqualTo(randomBytes(300_000));
    }

    @Test
    void verifiesCrc64AgainstItsPublishedCheckValue() {
        String check = Base64.getEncoder().encodeToString(Longs.toByteArray(0xAE8B14860A799888L));
        Consumer<String> put = text -> front.client.putObject(
                request -> request.bucket(BUCKET).key(KEY).checksumCRC64NVME(check), fromBytes(text.getBytes(UTF_8)));

        assertThatThrownBy(() -> put.accept("123456780")).hasMessageContaining("CRC64NVME");
        assertThat(front.storedKeys()).isEmpty();
        put.accept("123456789");
        assertThat(front.storedKeys()).containsExactly(KEY);
    }

    @Test
    void aWrongMd5StoresNothing() {
        assertThatThrownBy(() -> front.client.putObject(
                        request -> request.bucket(BUCKET).key(KEY).contentMD5("1B2M2Y8AsgTpgAmY7PhCfg=="),
                        fromBytes(randomBytes(9))))
                .hasMessageContaining("MD5");
        assertThat(front.storedKeys()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({
        "bytes=0-0,0,1",
        "bytes=10-19,10,20",
        "bytes=90-,90,100",
        "bytes=-8,92,100",
        "bytes=-500,0,100",
        "bytes=99-99999999999999999999,99,100"
    })
    void servesRanges(String range, int from, int to) {
        front.put(KEY, randomBytes(100));

        var reply = front.client.getObjectAsBytes(
                request -> request.bucket(BUCKET).key(KEY).range(range));

        assertThat(reply.asByteArray()).isEqualTo(Arrays.copyOfRange(randomBytes(100), from, to));
        assertThat(reply.response().contentRange()).isEqualTo("bytes %d-%d/100", from, to - 1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"bytes=100-", "bytes=-0", "bytes=200-300"})
    void refusesRangesOutsideTheObject(String range) {
        front.put(KEY, randomBytes(100));

        assertRefused(
                416,
                "InvalidRange",
                () -> front.client.getObjectAsBytes(
                        request -> request.bucket(BUCKET).key(KEY).range(range)));
    }

    @Test
    void honoursConditions() {
        String tag = front.put(KEY, randomBytes(10));

        assertThat(front.client
                        .getObjectAsBytes(
                                request -> request.bucket(BUCKET).key(KEY).ifMatch(tag))
                        .asByteArray())
                .hasSize(10);
        assertRefused(
                412,
                "PreconditionFailed",
                () -> front.client.getObjectAsBytes(
                        request -> request.bucket(BUCKET).key(KEY).ifMatch("\"other\"")));
        assertRefused(
                304,
                null,
                () -> front.client.getObjectAsBytes(
                        request -> request.bucket(BUCKET).key(KEY).ifNoneMatch(tag)));
        assertRefused(
                412,
                "PreconditionFailed",
                () -> front.client.putObject(
                        request -> request.bucket(BUCKET).key(KEY).ifNoneMatch("*"), fromBytes(randomBytes(10))));
    }

    @Test
    void aKeyIsWrittenOnceAndAResendSucceeds() {
        String tag = front.put(KEY, randomBytes(10));

        assertThat(front.put(KEY, randomBytes(10))).isEqualTo(tag);
        assertRefused(409, "ObjectAlreadyExists", () -> front.put(KEY, new byte[10]));
        assertThat(front.get(KEY)).isEqualTo(randomBytes(10));
    }

    @Test
    void deletesSucceedAndDeleteNothing() {
        front.put(KEY, randomBytes(10));
        String foreign = Front.OTHER_TENANTS_TABLE.keyPrefix() + "<a&b>";

        front.client.deleteObject(request -> request.bucket(BUCKET).key(KEY));
        DeleteObjectsResponse reply = front.client.deleteObjects(request -> request.bucket(BUCKET)
                .delete(delete -> delete.objects(
                        ObjectIdentifier.builder().key(KEY).build(),
                        ObjectIdentifier.builder().key(foreign).build())));

        assertThat(reply.deleted()).extracting(deleted -> deleted.key()).containsExactly(KEY);
        assertThat(reply.errors())
                .extracting(error -> error.code() + " " + error.key())
                .containsExactly("AccessDenied " + foreign);
        assertThat(front.get(KEY)).hasSize(10);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "day=2027-01-05/a b+c.parquet",
                "city=S%C3%A3o/é😀",
                "a&b<c>\"'?#;:@*~\\",
                "...",
                "uploads",
                "data/uploads/x"
            })
    void keepsOddKeysAsTheyAre(String path) {
        front.put(PREFIX + path, randomBytes(10));

        assertThat(front.storedKeys()).containsExactly(PREFIX + path);
        assertThat(front.get(PREFIX + path)).hasSize(10);
    }

    @ParameterizedTest
    @ValueSource(strings = {"/a", "a//b", "./a", "a/../b", "a/..", "a//", "a\nb", "a\u0000", "a\u007f", "a\uffff"})
    void refusesSecondSpellings(String path) {
        assertRefused(400, "InvalidArgument", () -> front.put(PREFIX + path, new byte[0]));
        assertThat(front.storedKeys()).isEmpty();
    }

    @Test
    void refusesWhatIsPastALimit() {
        assertRefused(400, "InvalidArgument", () -> front.put(PREFIX + "é".repeat(500), new byte[1]));
        assertRefused(400, "EntityTooLarge", () -> front.put(KEY, new byte[4_000_001]));
    }

    @Test
    void directoryMarkersAreAcceptedAndNotStored() {
        front.put(PREFIX, new byte[0]);
        front.put(PREFIX + "data/", new byte[0]);

        assertRefused(400, "InvalidArgument", () -> front.put(PREFIX + "data/", new byte[1]));
        assertRefused(404, "NoSuchKey", () -> front.get(PREFIX + "data/"));
        assertThat(front.storedKeys()).isEmpty();
    }

    @Test
    void unsupportedCallsAreNotTakenForUploads() {
        front.seed(KEY);

        assertRefused(
                501,
                "NotImplemented",
                () -> front.client.copyObject(request -> request.sourceBucket(BUCKET)
                        .sourceKey(KEY)
                        .destinationBucket(BUCKET)
                        .destinationKey(KEY + "2")));
        assertRefused(
                501,
                "NotImplemented",
                () -> front.client.putObjectAcl(
                        request -> request.bucket(BUCKET).key(KEY + "2").acl("private")));
        assertRefused(
                404,
                "NoSuchBucket",
                () -> front.client.getObjectAsBytes(
                        request -> request.bucket("other").key(KEY)));
        assertThat(front.storedKeys()).containsExactly(KEY);
    }

    @Test
    void renderedFilesAreReadThroughTheHookAndCannotBeWritten() {
        String name = PREFIX + "rendered/snap-1.avro";
        front.seed(PREFIX + "rendered/stored-under-this");
        front.renderings.put(name, PREFIX + "rendered/stored-under-this");

        assertThat(front.get(name)).asString(UTF_8).endsWith("stored-under-this");
        assertRefused(404, "NoSuchKey", () -> front.get(PREFIX + "rendered/stored-under-this"));
        assertRefused(403, "AccessDenied", () -> front.put(PREFIX + "rendered/snap-2.avro", new byte[1]));
        assertRefused(
                403,
                "AccessDenied",
                () -> front.client.createMultipartUpload(
                        request -> request.bucket(BUCKET).key(name)));
    }

    @Test
    void theSdkResendsWhenTheStoreIsUnavailable() {
        AtomicInteger attempts = new AtomicInteger();
        store.beforePut = () -> {
            if (attempts.incrementAndGet() == 1) {
                throw Failure.UNAVAILABLE.because("too few nodes");
            }
        };

        front.put(KEY, randomBytes(3_000_000));

        assertThat(attempts).hasValue(2);
        assertThat(front.get(KEY)).isEqualTo(randomBytes(3_000_000));
    }

    @Test
    void aReadThatFailsMidwayIsNeverTakenForWhole() {
        front.put(KEY, randomBytes(1_000_000));
        store.onRead = content -> ByteStreams.limit(content, 600_000);

        assertThatThrownBy(() -> front.client
                        .getObject(request -> request.bucket(BUCKET).key(KEY))
                        .readAllBytes())
                .isInstanceOf(IOException.class);
    }
}
