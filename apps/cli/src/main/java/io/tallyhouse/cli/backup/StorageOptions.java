package io.tallyhouse.cli.backup;

import com.google.common.base.Strings;
import io.tallyhouse.backup.CopyProgress;
import io.tallyhouse.backup.repository.BucketStorage;
import io.tallyhouse.backup.repository.DirectoryStorage;
import io.tallyhouse.backup.repository.FileStorage;
import io.tallyhouse.model.Failure;
import java.net.URI;
import java.nio.file.Path;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/** How the place of the backups is reached, and how fast. */
final class StorageOptions {
    static final String PLACE = "A directory, or s3://BUCKET/PREFIX.";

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

    @Option(
            names = "--rate",
            scope = ScopeType.INHERIT,
            paramLabel = "MIB",
            description = "The most MiB to copy in a second (default: 400).")
    double mibPerSecond = 400;

    FileStorage open(String place) {
        if (place.isEmpty()) {
            throw Failure.INVALID.because("name a directory, or s3://BUCKET/PREFIX");
        }
        if (!place.contains("://")) {
            return new DirectoryStorage(Path.of(place).toAbsolutePath());
        }
        return new BucketStorage(
                place,
                Optional.ofNullable(endpoint)
                        .or(() -> variable("AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL")
                                .map(URI::create)),
                Optional.ofNullable(region).or(() -> variable("AWS_REGION", "AWS_DEFAULT_REGION")));
    }

    /** Progress goes to standard error, and the result to standard output. */
    CopyProgress progress(CommandSpec command) {
        long bytesPerSecond = (long) (mibPerSecond * (1 << 20));
        if (bytesPerSecond <= 0) {
            throw Failure.INVALID.because("--rate must be above 0");
        }
        return new CopyProgress(bytesPerSecond, command.commandLine().getErr()::println);
    }

    private static Optional<String> variable(String... names) {
        return Stream.of(names)
                .map(name -> Strings.nullToEmpty(System.getenv(name)))
                .filter(value -> !value.isEmpty())
                .findFirst();
    }
}
