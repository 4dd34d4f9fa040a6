package io.tallyhouse.cli.admin;

import io.tallyhouse.cli.ClientCommand;
import io.tallyhouse.cli.ClusterConnection;
import io.tallyhouse.client.ClusterStatus;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;

@Command(
        name = "shards",
        description = "Add catalog shards until there are this many, or split one, as the operator.",
        footerHeading = ClientCommand.EXAMPLES,
        footer = {
            "  tallyhouse shards 72 --wait --dir /tmp/warehouse",
            "  tallyhouse shards split 7 --dir /tmp/warehouse"
        })
public final class ShardsCommand extends ClientCommand {
    @Mixin
    ClusterConnection connection;

    @Mixin
    WaitOptions waiting;

    @Parameters(paramLabel = "COUNT", arity = "0..1", description = "Only new tables go to the shards that this adds.")
    @Nullable
    Integer wanted;

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (wanted == null) {
            throw new ParameterException(spec.commandLine(), "Missing required parameter: 'COUNT'");
        }
        int count = wanted;
        connection.asAdmin(admin -> {
            admin.setShardCount(count);
            waiting.untilDone(
                    admin,
                    status -> status.shards().size() >= count && (status.settled() || restsOnFewerNodes(status)));
        });
        return 0;
    }

    @Command(description = "Divide a shard's tables between it and a new shard, and return when both serve.")
    void split(@Parameters(paramLabel = "SHARD") int shard) throws IOException, InterruptedException {
        connection.asAdmin(admin -> {
            int child = admin.splitShard(shard);
            WaitOptions.until(
                    () -> admin.cluster().shards().stream().anyMatch(found -> found.id() == child && !found.filling()));
            waiting.until(admin, _ -> true);
            print(new Split(shard, child));
        });
    }

    record Split(int shard, int newShard) {}

    /** A cluster does not settle while a node is down, but its shards can have no more to wait for. */
    private static boolean restsOnFewerNodes(ClusterStatus status) {
        return status.nodes().stream().anyMatch(node -> node.takesWork() && !node.reachable())
                && status.shards().stream()
                        .allMatch(shard ->
                                shard.leader() != null && shard.movingTo().isEmpty());
    }
}
