package io.tallyhouse.cli.admin;

import io.tallyhouse.cli.ClientCommand;
import io.tallyhouse.cli.ClusterConnection;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "activity",
        description = "List and end any tenant's queries and pins, as the operator.",
        footerHeading = ClientCommand.EXAMPLES,
        footer = {
            "  tallyhouse activity queries --dir /tmp/warehouse",
            "  tallyhouse activity unpin acme PIN --dir /tmp/warehouse"
        })
public final class ActivityCommand extends ClientCommand {
    @Mixin
    ClusterConnection connection;

    @Command(description = "List every tenant's open queries, or all of one tenant's.")
    void queries(@Parameters(arity = "0..1", paramLabel = "TENANT") @Nullable String tenant)
            throws IOException, InterruptedException {
        connection.asAdmin(
                admin -> (tenant == null ? admin.openQueries() : admin.queries(tenant)).forEach(this::print));
    }

    @Command(description = "Cancel a query.")
    void cancel(@Parameters(paramLabel = "TENANT") String tenant, @Parameters(paramLabel = "QUERY") String id)
            throws IOException, InterruptedException {
        connection.asAdmin(admin -> print(admin.cancelQuery(tenant, id)));
    }

    @Command(description = "List a tenant's pins, and the holds for its Iceberg engines.")
    void pins(@Parameters(paramLabel = "TENANT") String tenant) throws IOException, InterruptedException {
        connection.asAdmin(admin -> admin.pins(tenant).forEach(this::print));
    }

    @Command(description = "End a pin or hold. Whoever is reading with it may then fail.")
    void unpin(@Parameters(paramLabel = "TENANT") String tenant, @Parameters(paramLabel = "PIN") String id)
            throws IOException, InterruptedException {
        connection.asAdmin(admin -> admin.endPin(tenant, id));
    }
}
