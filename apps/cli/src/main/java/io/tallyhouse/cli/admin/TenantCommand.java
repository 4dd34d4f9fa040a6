package io.tallyhouse.cli.admin;

import com.google.common.base.Splitter;
import com.google.common.collect.Maps;
import io.tallyhouse.cli.ClientCommand;
import io.tallyhouse.cli.ClusterConnection;
import io.tallyhouse.cli.SavedCredentials;
import io.tallyhouse.client.Access;
import io.tallyhouse.client.Admin;
import io.tallyhouse.client.TenantCredentials;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;

@Command(
        name = "tenant",
        description = "Create, list and delete tenants, as the operator.",
        footerHeading = ClientCommand.EXAMPLES,
        footer = {
            "  tallyhouse tenant create acme --dir /tmp/warehouse",
            "  tallyhouse tenant retention acme --max-snapshots 100 --dir /tmp/warehouse",
            "  tallyhouse tenant limits acme commits=2000 ddl=0 --dir /tmp/warehouse",
            "  tallyhouse tenant delete acme --wait --dir /tmp/warehouse"
        })
public final class TenantCommand extends ClientCommand {

    @Mixin
    ClusterConnection connection;

    @Command(description = "Create a tenant and print its secret, this once. With --dir, also save it there.")
    void create(@Parameters(paramLabel = "NAME") String name) throws IOException, InterruptedException {
        connection.asAdmin(admin -> handOver(admin.createTenant(name)));
    }

    @Command(description = "List the tenants.")
    void list() throws IOException, InterruptedException {
        connection.asAdmin(admin -> admin.tenants().forEach(this::print));
    }

    @Command(name = "new-secret", description = "Replace the secret of a tenant's first credential, at once.")
    void newSecret(@Parameters(paramLabel = "NAME") String name) throws IOException, InterruptedException {
        connection.asAdmin(admin -> handOver(admin.replaceSecret(name)));
    }

    @Command(
            description =
                    "Show a tenant's retention, after changing any limits that are given. Zero means the default.")
    void retention(
            @Parameters(paramLabel = "NAME") String name,
            @Option(names = "--max-age-ms", paramLabel = "MS") @Nullable Long maxAgeMs,
            @Option(names = "--min-snapshots", paramLabel = "N") @Nullable Long minSnapshots,
            @Option(names = "--max-snapshots", paramLabel = "N") @Nullable Long maxSnapshots)
            throws IOException, InterruptedException {
        boolean onlyLooks = maxAgeMs == null && minSnapshots == null && maxSnapshots == null;
        connection.asAdmin(admin -> print(
                onlyLooks
                        ? admin.retention(name)
                        : admin.setRetention(name, new Admin.Retention(maxAgeMs, minSnapshots, maxSnapshots))));
    }

    @Command(description = "Show a tenant's limits, after changing any that are given. Zero means the default.")
    void limits(
            @Parameters(index = "0", paramLabel = "NAME") String name,
            @Parameters(index = "1..*", arity = "0..*", paramLabel = "LIMIT=VALUE") @Nullable
                    Map<String, String> changes)
            throws IOException, InterruptedException {
        Map<String, Object> values = new HashMap<>();
        if (changes != null) {
            changes.forEach((limit, text) -> values.put(limit, limitValue(limit, text)));
        }
        connection.asAdmin(admin -> print(values.isEmpty() ? admin.limits(name) : admin.changeLimits(name, values)));
    }

    private Object limitValue(String limit, String text) {
        if (limit.equals("pool")) {
            return text;
        }
        int power = text.isEmpty() ? 0 : "KMGTP".indexOf(text.charAt(text.length() - 1)) + 1;
        try {
            return Math.multiplyExact(
                    Long.parseLong(power == 0 ? text : text.substring(0, text.length() - 1)), 1L << (10 * power));
        } catch (NumberFormatException | ArithmeticException malformed) {
            throw new ParameterException(
                    spec.commandLine(),
                    "%s must be a whole number, perhaps with K, M, G, T or P for a power of 1024".formatted(limit),
                    malformed);
        }
    }

    @Command(description = "Let an identity provider's users sign in to a tenant, and print the client id for that.")
    void trust(
            @Parameters(paramLabel = "NAME") String name,
            @Option(
                            names = "--issuer",
                            required = true,
                            paramLabel = "URL",
                            description = "One that oidc.issuers lists.")
                    String issuer,
            @Option(
                            names = "--audience",
                            required = true,
                            paramLabel = "A",
                            description = "What its tokens must be for.")
                    String audience,
            @Option(
                            names = "--group",
                            required = true,
                            paramLabel = "G=GRANTS",
                            description = "A role, or grants with commas between. It can be repeated.")
                    Map<String, String> groups,
            @Option(
                            names = "--credential",
                            defaultValue = "sso",
                            paramLabel = "NAME",
                            description = "The trust's name (default: ${DEFAULT-VALUE}).")
                    String credential)
            throws IOException, InterruptedException {
        Access.Provider provider =
                new Access.Provider(issuer, audience, Maps.transformValues(groups, Splitter.on(',')::splitToList));
        connection.asAdmin(admin -> print(admin.access(name).trust(credential, provider)));
    }

    @Command(description = "Lock a tenant out of every port within a minute. It keeps all that it has.")
    void suspend(@Parameters(paramLabel = "NAME") String name) throws IOException, InterruptedException {
        connection.asAdmin(admin -> admin.suspend(name));
    }

    @Command(description = "End a tenant's suspension.")
    void resume(@Parameters(paramLabel = "NAME") String name) throws IOException, InterruptedException {
        connection.asAdmin(admin -> admin.resume(name));
    }

    @Command(description = "Show what a tenant has used, and its recent refusals with their causes.")
    void usage(@Parameters(paramLabel = "NAME") String name) throws IOException, InterruptedException {
        connection.asAdmin(admin -> print(admin.usage(name)));
    }

    @Command(description = "Delete a tenant with all its tables and files, for good.")
    void delete(
            @Parameters(paramLabel = "NAME") String name,
            @Option(names = "--wait", description = "Return only when nothing of it is left.") boolean wait)
            throws IOException, InterruptedException {
        connection.asAdmin(admin -> {
            admin.deleteTenant(name);
            WaitOptions.until(() -> !wait || admin.tenant(name).isEmpty());
        });
    }

    private void handOver(TenantCredentials credentials) throws IOException {
        Optional<Path> directory = connection.cluster.directory();
        try {
            print(credentials);
        } finally {
            if (directory.isPresent()) {
                SavedCredentials.save(directory.get(), credentials);
            }
        }
    }
}
