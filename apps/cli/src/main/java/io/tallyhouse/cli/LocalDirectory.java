package io.tallyhouse.cli;

import java.nio.file.Path;
import java.util.Optional;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The directory of a command that acts only on a local cluster. */
public final class LocalDirectory {
    @Spec(Spec.Target.MIXEE)
    CommandSpec command;

    @Option(
            names = "--dir",
            paramLabel = "D",
            description = "Holds the cluster's data, logs and cluster.json. Or set TALLYHOUSE_DIR.")
    Optional<Path> given = Optional.empty();

    public Path path() {
        return given.or(() -> ClusterOptions.variable("DIR").map(Path::of))
                .orElseThrow(() -> new ParameterException(command.commandLine(), "Give --dir, or set TALLYHOUSE_DIR."));
    }
}
