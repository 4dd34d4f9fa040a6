package io.tallyhouse.cli.admin;

import io.tallyhouse.cli.ClientCommand;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

@Command(
        name = "audit-log",
        description = "Print an audit log, oldest entry first.",
        footerHeading = ClientCommand.EXAMPLES,
        footer = {
            "  tallyhouse audit-log ddl --tenant acme --after 120 --dir /tmp/warehouse",
            "  tallyhouse audit-log operator --dir /tmp/warehouse"
        })
public final class AuditLogCommand extends ClientCommand {
    @Mixin
    AccessOptions options;

    @Option(
            names = "--after",
            scope = ScopeType.INHERIT,
            paramLabel = "N",
            description = "Start after the entry with this sequence number.")
    long after;

    @Command(description = "Changes to a tenant's credentials, suspension and retention.")
    void admin() throws IOException, InterruptedException {
        options.run(access -> access.adminLog(after).forEach(this::print));
    }

    @Command(description = "Changes to a tenant's namespaces, tables, views and tags.")
    void ddl() throws IOException, InterruptedException {
        options.run(access -> access.ddlLog(after).forEach(this::print));
    }

    @Command(description = "Every change that the operator has asked for.")
    void operator() throws IOException, InterruptedException {
        options.tenant.connection.asAdmin(admin -> admin.auditLog(after).forEach(this::print));
    }
}
