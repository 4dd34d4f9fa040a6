package io.tallyhouse.store.bucket;

import java.net.URI;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;

/** A bucket, and a prefix in it that is empty or ends in a slash. */
public record BucketAddress(String bucket, String prefix) {
    private static final Pattern FORM = Pattern.compile("s3://([^/]+)/*(.*?)/*");

    public static BucketAddress parse(String url) {
        Matcher parts = FORM.matcher(url);
        if (!parts.matches()) {
            throw new IllegalArgumentException("expected the form s3://bucket/prefix");
        }
        return new BucketAddress(parts.group(1), parts.group(2).isEmpty() ? "" : parts.group(2) + "/");
    }

    public static URI requireEndpoint(URI endpoint) {
        if (endpoint.getHost() == null
                || !("http".equals(endpoint.getScheme()) || "https".equals(endpoint.getScheme()))) {
            throw new IllegalArgumentException(endpoint + " is not an endpoint, such as https://s3.example.com");
        }
        return endpoint;
    }

    /**
     * The SDK finds the keys, in its usual places.
     *
     * @param endpoint of a server other than Amazon's, to which the region is us-east-1 unless one is given
     */
    public static S3ClientBuilder client(Optional<URI> endpoint, Optional<String> region) {
        // Every file has checksums of ours, and many servers refuse the SDK's newer ones.
        S3ClientBuilder client = S3Client.builder()
                .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
                .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED);
        endpoint.ifPresent(url -> client.endpointOverride(requireEndpoint(url))
                .forcePathStyle(true)
                .region(Region.US_EAST_1));
        region.map(Region::of).ifPresent(client::region);
        return client;
    }

    @Override
    public String toString() {
        return "s3://" + bucket + "/" + prefix;
    }
}
