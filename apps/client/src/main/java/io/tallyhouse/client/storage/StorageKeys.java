package io.tallyhouse.client.storage;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Splitter;
import io.tallyhouse.model.store.StorageCredentials;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.http.auth.aws.signer.AwsV4FamilyHttpSigner;
import software.amazon.awssdk.http.auth.aws.signer.AwsV4HttpSigner;
import software.amazon.awssdk.http.auth.spi.signer.HttpSigner;
import software.amazon.awssdk.identity.spi.AwsSessionCredentialsIdentity;

/** Vended credentials for one table's location, and the S3 fronts that take them. */
public record StorageKeys(StorageCredentials credentials, String region, List<URI> endpoints) {
    private static final AwsV4HttpSigner SIGNER = AwsV4HttpSigner.create();
    private static final Duration SHORTEST_LIFE = Duration.ofSeconds(1);

    /** Reads a reply that has {@code storage-credentials}. */
    public static StorageKeys parse(JsonNode reply) {
        JsonNode config = reply.required("storage-credentials").required(0).required("config");
        String endpoints = config.required("tallyhouse.s3-endpoints").asText();
        return new StorageKeys(
                new StorageCredentials(
                        config.required("s3.access-key-id").asText(),
                        config.required("s3.secret-access-key").asText(),
                        config.required("s3.session-token").asText(),
                        Instant.ofEpochMilli(config.required("s3.session-token-expires-at-ms")
                                .asLong())),
                config.required("s3.region").asText(),
                Splitter.on(',').splitToStream(endpoints).map(URI::create).toList());
    }

    public Duration remainingLife() {
        Duration remaining = Duration.between(Instant.now(), credentials.expiresAt());
        return remaining.compareTo(SHORTEST_LIFE) < 0 ? SHORTEST_LIFE : remaining;
    }

    /** The headers that sign a request, {@code Host} among them. */
    public Map<String, List<String>> sign(String method, URI object, Map<String, String> headers) {
        return sign(method, object, headers, InstantSource.system());
    }

    Map<String, List<String>> sign(String method, URI object, Map<String, String> headers, InstantSource clock) {
        SdkHttpRequest.Builder request =
                SdkHttpRequest.builder().method(SdkHttpMethod.fromValue(method)).uri(object);
        headers.forEach(request::putHeader);
        return SIGNER.sign(sign -> sign.identity(AwsSessionCredentialsIdentity.create(
                                credentials.accessKeyId(), credentials.secretAccessKey(), credentials.sessionToken()))
                        .request(request.build())
                        .putProperty(AwsV4FamilyHttpSigner.SERVICE_SIGNING_NAME, "s3")
                        .putProperty(AwsV4HttpSigner.REGION_NAME, region)
                        .putProperty(HttpSigner.SIGNING_CLOCK, clock.withZone(ZoneOffset.UTC))
                        .putProperty(AwsV4FamilyHttpSigner.DOUBLE_URL_ENCODE, false)
                        .putProperty(AwsV4FamilyHttpSigner.NORMALIZE_PATH, false)
                        .putProperty(AwsV4FamilyHttpSigner.PAYLOAD_SIGNING_ENABLED, false))
                .request()
                .headers();
    }
}
