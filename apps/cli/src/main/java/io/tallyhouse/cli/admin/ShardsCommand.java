package io.tallyhouse.cli.admin;

import io.tallyhouse.cli.ClientCommand;
import io.tallyhouse.cli.ClusterConnection;
import io.tallyhouse.client.ClusterStatus;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "shards",
        description = "Add catalog shards until there are this many, as the operator. New tables go to them.",
        footerHeading = ClientCommand.EXAMPLES,
        footer = "  tallyhouse shards 72 --wait --dir /tmp/warehouse")
public final class ShardsCommand extends ClientCommand {
    @Mixin
    ClusterConnection connection;

    @Mixin
    WaitOptions waiting;

    @Parameters(paramLabel = "COUNT")
    int count;

    @Override
    public Integer call() throws IOException, InterruptedException {
        connection.asAdmin(admin -> {
            admin.setShardCount(count);
            waiting.untilDone(
                    admin,
                    status -> status.shards().size() >= count && (status.settled() || restsOnFewerNodes(status)));
        });
        return 0;
    }

    /** A cluster does not settle while a node is down, but its shards can have no more to wait for. */
    private static boolean restsOnFewerNodes(ClusterStatus status) {
        return status.nodes().stream().anyMatch(node -> node.takesWork() && !node.reachable())
                && status.shards().stream()
                        .allMatch(shard ->
                                shard.leader() != null && shard.movingTo().isEmpty());
    }
}
