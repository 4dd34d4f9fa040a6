package io.tallyhouse.cli.admin;

import io.tallyhouse.cli.ClientCommand;
import io.tallyhouse.cli.LocalDirectory;
import io.tallyhouse.cli.local.LocalCluster;
import java.io.IOException;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "new-admin-token",
        description = "Replace a local cluster's admin token while it serves. The new one is in its cluster.json.",
        footerHeading = ClientCommand.EXAMPLES,
        footer = "  tallyhouse new-admin-token --dir /tmp/warehouse")
public final class NewAdminTokenCommand extends ClientCommand {
    /** Nodes read their files every second. */
    private static final Duration FOLLOWED_WITHIN = Duration.ofSeconds(2);

    @Mixin
    LocalDirectory directory;

    @Override
    public Integer call() throws IOException, InterruptedException {
        LocalCluster.replaceAdminToken(directory.path());
        Thread.sleep(FOLLOWED_WITHIN);
        return 0;
    }
}
