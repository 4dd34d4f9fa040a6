package io.tallyhouse.cli.tables;

import io.tallyhouse.cli.ClientCommand;
import io.tallyhouse.cli.DottedNames;
import io.tallyhouse.cli.TenantOptions;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "namespace",
        description = "Create, list and drop a tenant's namespaces.",
        footerHeading = ClientCommand.EXAMPLES,
        footer = "  tallyhouse namespace create web --tenant acme --dir /tmp/warehouse")
public final class NamespaceCommand extends ClientCommand {
    @Mixin
    TenantOptions options;

    @Command(description = "Create a namespace.")
    void create(@Parameters(paramLabel = "NAMESPACE") String name) throws IOException, InterruptedException {
        options.asTenant(tenant -> tenant.createNamespace(DottedNames.namespace(name)));
    }

    @Command(description = "List the namespaces at the top, or under a parent.")
    void list(@Parameters(paramLabel = "PARENT", defaultValue = "") String parent)
            throws IOException, InterruptedException {
        options.asTenant(
                tenant -> tenant.namespaces(DottedNames.namespace(parent)).forEach(this::print));
    }

    @Command(description = "Drop an empty namespace.")
    void drop(@Parameters(paramLabel = "NAMESPACE") String name) throws IOException, InterruptedException {
        options.asTenant(tenant -> tenant.dropNamespace(DottedNames.namespace(name)));
    }
}
