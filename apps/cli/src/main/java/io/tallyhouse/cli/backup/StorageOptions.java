package io.tallyhouse.cli.backup;

import io.tallyhouse.backup.CopyProgress;
import io.tallyhouse.backup.repository.FileStorage;
import io.tallyhouse.cli.PlaceOptions;
import io.tallyhouse.model.Failure;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/** How the place of the backups is reached, and how fast. */
final class StorageOptions {
    static final String PLACE = "A directory, or s3://BUCKET/PREFIX.";

    @Mixin
    PlaceOptions places = new PlaceOptions();

    @Option(
            names = "--rate",
            scope = ScopeType.INHERIT,
            paramLabel = "MIB",
            description = "The most MiB to copy in a second, in this command or in each node (default: 400).")
    double mibPerSecond = 400;

    FileStorage open(String place) {
        return places.open(place);
    }

    /** Progress goes to standard error, and the result to standard output. */
    CopyProgress progress(CommandSpec command) {
        long bytesPerSecond = (long) (mibPerSecond * (1 << 20));
        if (bytesPerSecond <= 0) {
            throw Failure.INVALID.because("--rate must be above 0");
        }
        return new CopyProgress(bytesPerSecond, command.commandLine().getErr()::println);
    }
}
