package io.tallyhouse.cli.admin;

import io.tallyhouse.cli.ClientCommand;
import io.tallyhouse.cli.ClusterConnection;
import java.io.IOException;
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
        connection.asAdmin(admin -> print(admin.upgradeStatus()));
    }

    @Command(
            name = "finalize",
            description = "Make the newest level active. After this, no node can go back to the earlier release.")
    void finish() throws IOException, InterruptedException {
        connection.asAdmin(admin -> print(admin.finalizeUpgrade()));
    }
}
