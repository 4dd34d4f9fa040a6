package io.tallyhouse.node.client;

import io.tallyhouse.node.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "new-admin-token",
        description = "Replace a local cluster's admin token while it serves. The new one is in its cluster.json.",
        footerHeading = ClientCommand.EXAMPLES,
        footer = "  tallyhouse new-admin-token --dir /tmp/warehouse")
public final class NewAdminTokenCommand extends ClientCommand {
    /** Nodes read their files every second. */
    private static final Duration FOLLOWED_WITHIN = Duration.ofSeconds(2);

    @Option(names = "--dir", required = true, paramLabel = "D", description = "As given to `up`.")
    Path directory;

    @Override
    public Integer call() throws IOException, InterruptedException {
        LocalCluster.replaceAdminToken(directory);
        Thread.sleep(FOLLOWED_WITHIN);
        return 0;
    }
}
