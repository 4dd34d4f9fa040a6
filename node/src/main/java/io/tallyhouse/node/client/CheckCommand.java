package io.tallyhouse.node.client;

import io.tallyhouse.client.CheckTotals;
import io.tallyhouse.client.Tallyhouse;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "check",
        description = "Audit the catalog against the store while it serves. Exits with 1 if it finds a problem.",
        footerHeading = ClientCommand.EXAMPLES,
        footer = "  tallyhouse check --dir /tmp/warehouse")
public final class CheckCommand extends ClientCommand {
    @Mixin
    Connection connection;

    @Override
    public Integer call() throws IOException {
        try (Tallyhouse house = connection.open()) {
            CheckTotals totals = house.admin(connection.cluster.adminToken()).check(this::print);
            print(totals);
            return totals.problemCount() == 0 ? 0 : ExitCodes.FAILED;
        }
    }
}
