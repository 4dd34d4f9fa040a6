package io.tallyhouse.s3;

import static io.tallyhouse.model.TableId.BUCKET;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.primitives.Bytes;
import io.tallyhouse.model.access.CredentialIssuer.Access;
import io.tallyhouse.model.store.StorageCredentials;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.util.function.Consumer;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.http.ContentStreamProvider;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.http.auth.aws.signer.AwsV4HttpSigner;
import software.amazon.awssdk.http.auth.spi.signer.SignRequest;
import software.amazon.awssdk.http.auth.spi.signer.SignedRequest;

/** A request signed by the SDK's own signer, as bytes that a test can send slowly, in part or altered. */
public record WireRequest(String head, byte[] body) {
    public static WireRequest get(String key) {
        return sign(SdkHttpMethod.GET, key, new byte[0], _ -> {});
    }

    public static WireRequest put(String key, byte[] content) {
        return sign(SdkHttpMethod.PUT, key, content, _ -> {});
    }

    public static WireRequest sign(
            SdkHttpMethod method,
            String key,
            byte[] content,
            Consumer<SignRequest.Builder<AwsSessionCredentials>> options) {
        SignRequest.Builder<AwsSessionCredentials> request = SignRequest.builder(
                        Front.credentials(Front.TABLE, Access.READ_WRITE))
                .request(SdkHttpRequest.builder()
                        .method(method)
                        .uri(URI.create("https://127.0.0.1/" + BUCKET + "/" + key))
                        .putHeader("Content-Length", Integer.toString(content.length))
                        .build())
                .payload(ContentStreamProvider.fromByteArray(content))
                .putProperty(AwsV4HttpSigner.SERVICE_SIGNING_NAME, "s3")
                .putProperty(AwsV4HttpSigner.REGION_NAME, StorageCredentials.REGION)
                .putProperty(AwsV4HttpSigner.DOUBLE_URL_ENCODE, false);
        options.accept(request);
        SignedRequest signed = AwsV4HttpSigner.create().sign(request.build());
        StringBuilder head = new StringBuilder(method + " " + signed.request().encodedPath() + " HTTP/1.1\r\n");
        signed.request().forEachHeader((name, values) -> head.append(name + ": " + String.join(",", values) + "\r\n"));
        try {
            return new WireRequest(
                    head + "\r\n", signed.payload().orElseThrow().newStream().readAllBytes());
        } catch (IOException impossible) {
            throw new UncheckedIOException(impossible);
        }
    }

    public WireRequest with(String headerLine) {
        return new WireRequest(head.replaceFirst("\r\n", "\r\n" + headerLine + "\r\n"), body);
    }

    public byte[] headBytes() {
        return head.getBytes(ISO_8859_1);
    }

    public byte[] bytes() {
        return Bytes.concat(headBytes(), body);
    }
}
