package io.tallyhouse.tests.iceberg;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.util.Random;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.core.util.VersionInfo;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.CompletedPart;

/** The calls that S3FileIO makes, in a process that has only the SDK of Iceberg 1.9. */
record OlderSdkCalls(S3Client s3, String bucket, String prefix) {
    /** The arguments are the endpoint, region and table location. The credentials are in the environment. */
    public static void main(String[] arguments) throws ReflectiveOperationException {
        // The compiler would put in the constant of the SDK that it sees.
        assertThat((String) VersionInfo.class.getField("SDK_VERSION").get(null)).startsWith("2.29.");
        URI location = URI.create(arguments[2]);
        try (S3Client s3 = S3Client.builder()
                .endpointOverride(URI.create(arguments[0]))
                .region(Region.of(arguments[1]))
                .forcePathStyle(true)
                .credentialsProvider(StaticCredentialsProvider.create(AwsSessionCredentials.create(
                        System.getenv("KEY_ID"), System.getenv("KEY_SECRET"), System.getenv("KEY_TOKEN"))))
                .build()) {
            OlderSdkCalls calls =
                    new OlderSdkCalls(s3, location.getHost(), location.getPath().substring(1) + "/data/");
            for (int size : new int[] {0, 5_000, 3_000_000}) {
                calls.putOnceAndAgain(size);
            }
            calls.uploadInPartsThenPutTheSameBytes();
        }
    }

    private void putOnceAndAgain(int size) {
        String key = prefix + size;
        String tag = put(key, size);

        assertThat(put(key, size)).isEqualTo(tag);
        assertThat(s3.headObject(request -> request.bucket(bucket).key(key)).eTag())
                .isEqualTo(tag);
        assertThat(s3.listObjectsV2(request -> request.bucket(bucket).prefix(key))
                        .contents())
                .singleElement()
                .satisfies(listed -> assertThat(listed.eTag()).isEqualTo(tag));
        assertThat(get(key)).isEqualTo(bytes(size));
    }

    /** The object is stored with no MD5, as are those of release 0.1.0 and those that workers write. */
    private void uploadInPartsThenPutTheSameBytes() {
        String key = prefix + "parts";
        String upload = s3.createMultipartUpload(
                        request -> request.bucket(bucket).key(key))
                .uploadId();
        String partTag = s3.uploadPart(
                        request ->
                                request.bucket(bucket).key(key).uploadId(upload).partNumber(1),
                        RequestBody.fromBytes(bytes(7_000)))
                .eTag();
        String tag = s3.completeMultipartUpload(request -> request.bucket(bucket)
                        .key(key)
                        .uploadId(upload)
                        .multipartUpload(parts -> parts.parts(CompletedPart.builder()
                                .partNumber(1)
                                .eTag(partTag)
                                .build())))
                .eTag();

        assertThat(tag).endsWith("-1\"");
        assertThat(get(key)).isEqualTo(bytes(7_000));
        assertThat(put(key, 7_000)).doesNotContain("-");
    }

    /** The SDK throws unless the ETag is the MD5 of what it sent. */
    private String put(String key, int size) {
        return s3.putObject(request -> request.bucket(bucket).key(key), RequestBody.fromBytes(bytes(size)))
                .eTag();
    }

    private byte[] get(String key) {
        return s3.getObjectAsBytes(request -> request.bucket(bucket).key(key)).asByteArray();
    }

    private static byte[] bytes(int size) {
        byte[] bytes = new byte[size];
        new Random(size).nextBytes(bytes);
        return bytes;
    }
}
