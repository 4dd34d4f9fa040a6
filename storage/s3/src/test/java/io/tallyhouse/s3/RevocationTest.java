package io.tallyhouse.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallyhouse.model.Failure;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.access.CredentialIssuer.Access;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.services.s3.S3Client;

class RevocationTest {
    private static final int PIECE_BYTES = 1 << 20;

    private final Front front = new Front();

    @AfterEach
    void stop() {
        front.close();
    }

    @Test
    void credentialsEndWithTheirSecretAndOnlyReadObjectsWhileThatIsInDoubt() {
        front.seed(Front.KEY);
        S3Client once = front.client(
                Front.credentials(Front.TABLE, Access.READ_WRITE),
                options ->
                        options.overrideConfiguration(more -> more.retryStrategy(retries -> retries.maxAttempts(1))));
        Runnable read = () ->
                once.getObjectAsBytes(request -> request.bucket(TableId.BUCKET).key(Front.KEY));
        read.run();

        front.permit.refuseWith(Failure.UNAVAILABLE);
        read.run();
        Front.assertRefused(
                503,
                "SlowDown",
                () -> once.listObjectsV2(
                        request -> request.bucket(TableId.BUCKET).prefix(Front.KEY)));
        Front.assertRefused(
                503,
                "SlowDown",
                () -> once.deleteObject(
                        request -> request.bucket(TableId.BUCKET).key(Front.KEY)));
        front.permit.refuseWith(Failure.UNAUTHENTICATED);
        Front.assertRefused(403, "AccessDenied", read);
    }

    @Test
    void aDownloadThatIsUnderWayIsCut() throws IOException {
        front.put(Front.KEY, new byte[64 * PIECE_BYTES]);
        try (InputStream content =
                front.client.getObject(request -> request.bucket(TableId.BUCKET).key(Front.KEY))) {
            content.skipNBytes(PIECE_BYTES);

            front.permit.refuseWith(Failure.UNAUTHENTICATED);

            assertThatThrownBy(content::readAllBytes).isInstanceOf(IOException.class);
        }
    }

    @Test
    void anUploadThatIsUnderWayStoresNothing() throws IOException {
        WireRequest upload = WireRequest.sign(SdkHttpMethod.PUT, Front.KEY, new byte[64 * PIECE_BYTES], _ -> {});
        try (Socket socket = front.connect()) {
            socket.getOutputStream().write(upload.headBytes());
            int most = upload.body().length - 10;
            socket.getOutputStream().write(upload.body(), 0, most);

            front.permit.refuseWith(Failure.UNAUTHENTICATED);
            socket.getOutputStream().write(upload.body(), most, 10);

            assertThat(new String(socket.getInputStream().readNBytes(12), UTF_8))
                    .isNotEqualTo("HTTP/1.1 200");
        }
        assertThat(front.storedKeys()).isEmpty();
    }
}
