package io.tallyhouse.store.bucket;

import java.net.URI;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.ContainerCredentialsProvider;
import software.amazon.awssdk.auth.credentials.ProfileCredentialsProvider;
import software.amazon.awssdk.auth.credentials.WebIdentityTokenFileCredentialsProvider;
import software.amazon.awssdk.core.SdkSystemSetting;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.profiles.Profile;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.profiles.ProfileFileSystemSetting;
import software.amazon.awssdk.profiles.ProfileProperty;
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
        namedRole().ifPresent(client::credentialsProvider);
        endpoint.ifPresent(url -> client.endpointOverride(requireEndpoint(url))
                .forcePathStyle(true)
                .region(Region.US_EAST_1));
        region.map(Region::of).ifPresent(client::region);
        return client;
    }

    /**
     * The SDK's chain would hide why a role's keys could not be had, so that an outage passed for a wrong setting. It would
     * also go on to the machine's own role, and keep that. The order is the chain's.
     */
    private static Optional<AwsCredentialsProvider> namedRole() {
        if (isSet(SdkSystemSetting.AWS_ACCESS_KEY_ID)) {
            return Optional.empty();
        } else if (isSet(SdkSystemSetting.AWS_WEB_IDENTITY_TOKEN_FILE) && isSet(SdkSystemSetting.AWS_ROLE_ARN)) {
            return Optional.of(WebIdentityTokenFileCredentialsProvider.create());
        }
        Map<String, String> profile = ProfileFile.defaultProfileFile()
                .profile(ProfileFileSystemSetting.AWS_PROFILE.getStringValueOrThrow())
                .map(Profile::properties)
                .orElse(Map.of());
        if (profile.containsKey(ProfileProperty.ROLE_ARN)) {
            return Optional.of(ProfileCredentialsProvider.create());
        }
        boolean isInContainer = isSet(SdkSystemSetting.AWS_CONTAINER_CREDENTIALS_FULL_URI)
                || isSet(SdkSystemSetting.AWS_CONTAINER_CREDENTIALS_RELATIVE_URI);
        return isInContainer && profile.isEmpty()
                ? Optional.of(ContainerCredentialsProvider.builder().build())
                : Optional.empty();
    }

    private static boolean isSet(SdkSystemSetting setting) {
        return setting.getStringValue().filter(value -> !value.isBlank()).isPresent();
    }

    @Override
    public String toString() {
        return "s3://" + bucket + "/" + prefix;
    }
}
