package io.tallyhouse.cli.admin;

import io.tallyhouse.cli.Action;
import io.tallyhouse.cli.TenantOptions;
import io.tallyhouse.client.Access;
import java.io.IOException;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/** Whose credentials or audit log a command is about, and who asks: the tenant's admin or the operator. */
final class AccessOptions {
    @Mixin
    TenantOptions tenant = new TenantOptions();

    @Option(
            names = "--as-operator",
            scope = ScopeType.INHERIT,
            description = "Use the admin token, in place of a credential of the tenant.")
    boolean asOperator;

    void run(Action<Access> action) throws IOException, InterruptedException {
        if (asOperator) {
            tenant.connection.asAdmin(admin -> action.run(admin.access(tenant.name())));
        } else {
            tenant.asTenant(signedIn -> action.run(signedIn.access()));
        }
    }
}
