package io.tallyhouse.cli.admin;

import io.tallyhouse.cli.ClientCommand;
import io.tallyhouse.cli.TenantOptions;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "token",
        description = "Print a tenant's bearer token, for curl.",
        footerHeading = ClientCommand.EXAMPLES,
        footer = "  TOKEN=$(tallyhouse token --tenant acme --dir /tmp/warehouse)")
public final class TokenCommand extends ClientCommand {
    @Mixin
    TenantOptions options;

    @Override
    public Integer call() throws IOException, InterruptedException {
        options.asTenant(tenant -> spec.commandLine().getOut().println(tenant.token()));
        return 0;
    }
}
