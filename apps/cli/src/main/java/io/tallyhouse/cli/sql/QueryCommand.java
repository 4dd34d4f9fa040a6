package io.tallyhouse.cli.sql;

import io.tallyhouse.cli.ClientCommand;
import io.tallyhouse.cli.TenantOptions;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "query",
        description = "List, follow and cancel a tenant's queries.",
        footerHeading = ClientCommand.EXAMPLES,
        footer = {"  tallyhouse query list --tenant acme", "  tallyhouse query rows ID --format csv --tenant acme"})
public final class QueryCommand extends ClientCommand {
    @Mixin
    TenantOptions options;

    @Command(description = "List the queries, newest first.")
    void list() throws IOException, InterruptedException {
        options.asTenant(tenant -> tenant.queries().list().forEach(this::print));
    }

    @Command(description = "Show a query's state.")
    void show(@Parameters(paramLabel = "ID") String id) throws IOException, InterruptedException {
        options.asTenant(tenant -> print(tenant.queries().byId(id).status()));
    }

    @Command(description = "Wait for a query's end, and print its rows. Ctrl-C leaves it running.")
    void rows(@Parameters(paramLabel = "ID") String id, @Mixin QueryOutput output)
            throws IOException, InterruptedException {
        options.asTenant(tenant -> output.show(tenant.queries().byId(id), spec.commandLine()));
    }

    @Command(description = "Cancel a query.")
    void cancel(@Parameters(paramLabel = "ID") String id) throws IOException, InterruptedException {
        options.asTenant(tenant -> print(tenant.queries().byId(id).cancel()));
    }
}
