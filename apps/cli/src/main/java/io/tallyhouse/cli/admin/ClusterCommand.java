package io.tallyhouse.cli.admin;

import io.tallyhouse.cli.ClientCommand;
import io.tallyhouse.cli.ClusterConnection;
import io.tallyhouse.cli.ExitCodes;
import io.tallyhouse.client.ClusterStatus;
import io.tallyhouse.client.Tallyhouse;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "cluster",
        description = "Show the nodes and shards. Exits with 1 if a shard is not healthy.",
        footerHeading = ClientCommand.EXAMPLES,
        footer = "  tallyhouse cluster --dir /tmp/warehouse")
public final class ClusterCommand extends ClientCommand {
    @Mixin
    ClusterConnection connection;

    @Override
    public Integer call() throws IOException {
        try (Tallyhouse house = connection.open()) {
            ClusterStatus status = house.admin(connection.cluster.adminToken()).cluster();
            print(status);
            return status.allHealthy() ? 0 : ExitCodes.FAILED;
        }
    }
}
