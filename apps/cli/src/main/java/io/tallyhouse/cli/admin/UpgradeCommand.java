package io.tallyhouse.cli.admin;

import io.tallyhouse.cli.ClientCommand;
import io.tallyhouse.cli.ClusterConnection;
import io.tallyhouse.client.Admin;
import java.io.IOException;
import java.util.function.Function;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "upgrade",
        description = "Follow and end an upgrade, as the operator.",
        footerHeading = ClientCommand.EXAMPLES,
        footer = {
            "  tallyhouse up --roll --dir /tmp/warehouse",
            "  tallyhouse upgrade status --dir /tmp/warehouse",
            "  tallyhouse upgrade finalize --dir /tmp/warehouse"
        })
public final class UpgradeCommand extends ClientCommand {
    @Mixin
    ClusterConnection connection;

    @Command(description = "Show each node's release, the active level, and what blocks finalizing.")
    void status() throws IOException, InterruptedException {
        show(Admin::upgradeStatus);
    }

    @Command(
            name = "finalize",
            description = "Make the newest level active. After this, no node can go back to the earlier release.")
    void finish() throws IOException, InterruptedException {
        show(Admin::finalizeUpgrade);
    }

    private void show(Function<Admin, ?> call) throws IOException, InterruptedException {
        print(new NewerNodes(connection)
                .ask(call)
                .orElseThrow(() -> new IOException(
                        "every node that answered runs release 0.5.0, at level 5; restart one on this release first")));
    }
}
