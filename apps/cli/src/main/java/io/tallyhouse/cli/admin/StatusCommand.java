package io.tallyhouse.cli.admin;

import io.tallyhouse.cli.ClientCommand;
import io.tallyhouse.cli.ClusterConnection;
import io.tallyhouse.cli.ExitCodes;
import io.tallyhouse.client.Tallyhouse;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "status",
        description = "Show the nodes and shards, with their lag and backlogs. Exits with 1 unless all is well.",
        footerHeading = ClientCommand.EXAMPLES,
        footer = {
            "  tallyhouse status --dir /tmp/warehouse",
            "  tallyhouse cluster --dir /tmp/warehouse   # the same in JSON"
        })
public final class StatusCommand extends ClientCommand {
    @Mixin
    ClusterConnection connection;

    @Option(names = "--all", description = "List every shard, and not only those that are moving or not healthy.")
    boolean all;

    @Override
    public Integer call() throws IOException {
        try (Tallyhouse house = connection.open()) {
            StatusReport report = StatusReport.onceConfirmed(house.admin(connection.cluster.adminToken())::cluster);
            report.lines(all).forEach(spec.commandLine().getOut()::println);
            return report.isWell() ? 0 : ExitCodes.FAILED;
        }
    }
}
