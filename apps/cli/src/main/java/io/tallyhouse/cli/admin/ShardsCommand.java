package io.tallyhouse.cli.admin;

import io.tallyhouse.cli.ClientCommand;
import io.tallyhouse.cli.ClusterConnection;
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
            waiting.until(admin, status -> status.shards().size() >= count);
        });
        return 0;
    }
}
