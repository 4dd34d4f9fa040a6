package io.tallyhouse.node;

import io.tallyhouse.node.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "down", description = "Stop a cluster that `up` started, and keep its data.")
final class DownCommand implements Subcommand {
    @Option(names = "--dir", required = true, paramLabel = "D", description = "The directory given to `up`.")
    Path directory;

    @Override
    public Integer call() throws IOException {
        LocalCluster.stopDetached(directory);
        return 0;
    }
}
