package io.tallyhouse.cli;

import io.tallyhouse.client.Table;
import io.tallyhouse.client.Tallyhouse;
import io.tallyhouse.client.Tenant;
import io.tallyhouse.client.TenantCredentials;
import io.tallyhouse.model.Failure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.apache.iceberg.catalog.TableIdentifier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/** Which tenant a command acts as. */
public final class TenantOptions {
    @Mixin
    public ClusterConnection connection = new ClusterConnection();

    @Option(
            names = "--tenant",
            scope = ScopeType.INHERIT,
            paramLabel = "NAME",
            description = {
                "Or set TALLYHOUSE_TENANT. Signs in with TALLYHOUSE_CLIENT_ID and TALLYHOUSE_CLIENT_SECRET, or else with what `tenant create` saved under --dir."
            })
    @Nullable
    String tenant;

    @Option(
            names = "--credentials",
            scope = ScopeType.INHERIT,
            paramLabel = "F",
            description = "In place of --tenant: a file with the output of `tenant create`.")
    @Nullable
    Path credentialsFile;

    public void asTenant(Action<Tenant> action) throws IOException, InterruptedException {
        try (Tallyhouse house = connection.open()) {
            action.run(house.tenant(credentials()));
        }
    }

    public void onTable(String name, Action<Table> action) throws IOException, InterruptedException {
        TableIdentifier table = DottedNames.table(name);
        asTenant(signedIn -> action.run(signedIn.table(table)));
    }

    public String name() {
        return Optional.ofNullable(tenant)
                .or(() -> ClusterOptions.variable("TENANT"))
                .orElseThrow(() -> Failure.INVALID.because("name a tenant with --tenant or --credentials"));
    }

    private TenantCredentials credentials() throws IOException {
        if (credentialsFile != null) {
            return SavedCredentials.read(credentialsFile);
        }
        String name = name();
        Optional<String> id = ClusterOptions.variable("CLIENT_ID");
        Optional<String> secret = ClusterOptions.variable("CLIENT_SECRET");
        if (id.isPresent() && secret.isPresent()) {
            return new TenantCredentials(name, id.get(), secret.get());
        }
        return SavedCredentials.read(connection
                .cluster
                .directory()
                .map(directory -> SavedCredentials.file(directory, name))
                .filter(Files::exists)
                .orElseThrow(() -> Failure.INVALID.because("no secret is saved for the tenant " + name
                        + "; use --credentials, or set TALLYHOUSE_CLIENT_ID and TALLYHOUSE_CLIENT_SECRET")));
    }
}
