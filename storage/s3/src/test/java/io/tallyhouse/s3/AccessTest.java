package io.tallyhouse.s3;

import static io.tallyhouse.model.TableId.BUCKET;
import static io.tallyhouse.s3.Front.KEY;
import static io.tallyhouse.s3.Front.PREFIX;
import static io.tallyhouse.s3.Front.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;
import static software.amazon.awssdk.core.sync.RequestBody.fromBytes;

import io.tallyhouse.model.ClusterSecret;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.access.CredentialIssuer.Access;
import io.tallyhouse.model.store.StorageCredentials;
import io.tallyhouse.s3.auth.SignedCredentials;
import java.time.Instant;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.awscore.exception.AwsServiceException;
import software.amazon.awssdk.services.s3.S3Client;

class AccessTest {
    private static final String UPLOAD_ID = "0".repeat(32);

    @AutoClose
    private final Front front = new Front();

    /** A new operation does not compile until it is listed here. Null for those that name no key. */
    private static Runnable call(Operation operation, S3Client client, String key) {
        return switch (operation) {
            case GET_OBJECT ->
                () -> client.getObjectAsBytes(request -> request.bucket(BUCKET).key(key));
            case HEAD_OBJECT ->
                () -> client.headObject(request -> request.bucket(BUCKET).key(key));
            case PUT_OBJECT ->
                () -> client.putObject(request -> request.bucket(BUCKET).key(key), fromBytes(new byte[1]));
            case DELETE_OBJECT ->
                () -> client.deleteObject(request -> request.bucket(BUCKET).key(key));
            case LIST_OBJECTS_V2 ->
                () -> client.listObjectsV2(request -> request.bucket(BUCKET).prefix(key));
            case CREATE_MULTIPART_UPLOAD ->
                () -> client.createMultipartUpload(
                        request -> request.bucket(BUCKET).key(key));
            case UPLOAD_PART ->
                () -> client.uploadPart(
                        request -> request.bucket(BUCKET)
                                .key(key)
                                .uploadId(UPLOAD_ID)
                                .partNumber(1),
                        fromBytes(new byte[1]));
            case COMPLETE_MULTIPART_UPLOAD ->
                () -> client.completeMultipartUpload(
                        request -> request.bucket(BUCKET).key(key).uploadId(UPLOAD_ID));
            case ABORT_MULTIPART_UPLOAD ->
                () -> client.abortMultipartUpload(
                        request -> request.bucket(BUCKET).key(key).uploadId(UPLOAD_ID));
            case HEAD_BUCKET, GET_BUCKET_LOCATION, DELETE_OBJECTS -> null;
        };
    }

    private static String refusal(Runnable call) {
        AwsServiceException refused = catchThrowableOfType(AwsServiceException.class, call::run);
        assertThat(refused).isNotNull();
        return refused.statusCode() + " " + refused.awsErrorDetails().errorMessage();
    }

    @ParameterizedTest
    @EnumSource(
            mode = EnumSource.Mode.EXCLUDE,
            names = {"HEAD_BUCKET", "GET_BUCKET_LOCATION", "DELETE_OBJECTS"})
    void whatLiesOutsideTheGrantIsRefusedAlikeWhetherOrNotItExists(Operation operation) {
        List<String> directories = List.of(
                Front.OTHER_TENANTS_TABLE.keyPrefix(),
                new TableId(1, 2, 4).keyPrefix(),
                Front.TABLE + "x/",
                PREFIX + "uploads/");
        directories.forEach(directory -> front.seed(directory + "present"));
        List<String> before = front.storedKeys();

        for (String directory : directories) {
            assertThat(refusal(call(operation, front.client, directory + "present")))
                    .startsWith("403")
                    .isEqualTo(refusal(call(operation, front.client, directory + "absent")));
        }
        assertThat(front.storedKeys()).isEqualTo(before);
    }

    @ParameterizedTest
    @EnumSource(
            names = {
                "PUT_OBJECT",
                "DELETE_OBJECT",
                "CREATE_MULTIPART_UPLOAD",
                "UPLOAD_PART",
                "COMPLETE_MULTIPART_UPLOAD",
                "ABORT_MULTIPART_UPLOAD"
            })
    void readOnlyCredentialsReadAndChangeNothing(Operation operation) {
        front.seed(KEY);
        S3Client reader = front.client(Front.credentials(Front.TABLE, Access.READ), _ -> {});

        call(Operation.GET_OBJECT, reader, KEY).run();
        assertRefused(403, "AccessDenied", call(operation, reader, KEY + "2"));
        assertThat(front.storedKeys()).containsExactly(KEY);
    }

    @Test
    void aListingMustStayInsideTheTable() {
        assertRefused(403, "AccessDenied", call(Operation.LIST_OBJECTS_V2, front.client, ""));
        assertRefused(403, "AccessDenied", call(Operation.LIST_OBJECTS_V2, front.client, PREFIX.substring(0, 8)));
    }

    @Test
    void expiredCredentialsAreRefused() {
        StorageCredentials expired = Front.ISSUER.issue(
                Front.HOLDER, Front.TABLE, Access.READ_WRITE, Instant.now().minusSeconds(1));
        S3Client client = front.client(Front.forSdk(expired), _ -> {});

        assertRefused(400, "ExpiredToken", call(Operation.PUT_OBJECT, client, KEY));
    }

    @Test
    void credentialsCannotBeMixedOrBroughtFromAnotherCluster() {
        AwsSessionCredentials own = Front.credentials(Front.OTHER_TENANTS_TABLE, Access.READ_WRITE);
        AwsSessionCredentials wanted = Front.credentials(Front.TABLE, Access.READ_WRITE);
        AwsSessionCredentials elsewhere = Front.forSdk(new SignedCredentials(new ClusterSecret("t".repeat(32)))
                .issue(
                        Front.HOLDER,
                        Front.TABLE,
                        Access.READ_WRITE,
                        Instant.now().plusSeconds(60)));
        Function<AwsSessionCredentials, Runnable> put =
                credentials -> call(Operation.PUT_OBJECT, front.client(credentials, _ -> {}), KEY);

        assertRefused(403, "InvalidAccessKeyId", put.apply(elsewhere));
        assertRefused(
                403, "InvalidAccessKeyId", put.apply(own.copy(mixed -> mixed.sessionToken(wanted.sessionToken()))));
        assertRefused(
                403,
                "SignatureDoesNotMatch",
                put.apply(wanted.copy(mixed -> mixed.secretAccessKey(own.secretAccessKey()))));
        assertThat(front.storedKeys()).isEmpty();
    }
}
