package io.tallyhouse.cli;

import com.google.common.base.Strings;
import io.tallyhouse.backup.repository.BucketStorage;
import io.tallyhouse.backup.repository.DirectoryStorage;
import io.tallyhouse.backup.repository.FileStorage;
import io.tallyhouse.model.Failure;
import java.net.URI;
import java.nio.file.Path;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/** How a directory, or a bucket outside the cluster, is reached. */
public final class PlaceOptions {
    @Option(
            names = "--endpoint",
            scope = ScopeType.INHERIT,
            paramLabel = "URL",
            description = "The S3 server, if it is not Amazon's. Or set AWS_ENDPOINT_URL.")
    @Nullable
    URI endpoint;

    @Option(
            names = "--region",
            scope = ScopeType.INHERIT,
            paramLabel = "REGION",
            description = "The bucket's region. Or set AWS_REGION.")
    @Nullable
    String region;

    public FileStorage open(String place) {
        if (place.isEmpty()) {
            throw Failure.INVALID.because("name a directory, or s3://BUCKET/PREFIX");
        }
        if (!place.contains("://")) {
            return new DirectoryStorage(Path.of(place).toAbsolutePath());
        }
        return bucket(place);
    }

    public BucketStorage bucket(String place) {
        return new BucketStorage(
                place,
                Optional.ofNullable(endpoint)
                        .or(() -> variable("AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL")
                                .map(URI::create)),
                Optional.ofNullable(region).or(() -> variable("AWS_REGION", "AWS_DEFAULT_REGION")));
    }

    private static Optional<String> variable(String... names) {
        return Stream.of(names)
                .map(name -> Strings.nullToEmpty(System.getenv(name)))
                .filter(value -> !value.isEmpty())
                .findFirst();
    }
}
