package io.tallyhouse.cli;

import io.tallyhouse.cli.local.LocalCluster;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "down", description = "Stop a cluster that `up` started, and keep its data.")
final class DownCommand implements Subcommand {
    @Mixin
    LocalDirectory directory;

    @Override
    public Integer call() throws IOException {
        LocalCluster.stopDetached(directory.path());
        return 0;
    }
}
