package io.tallyhouse.cli.admin;

import io.tallyhouse.cli.ClientCommand;
import io.tallyhouse.cli.SavedCredentials;
import io.tallyhouse.client.Access;
import io.tallyhouse.client.TenantCredentials;
import io.tallyhouse.model.access.TenantRole;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "credential",
        description = "Create, list, alter, rotate and revoke a tenant's credentials.",
        footerHeading = ClientCommand.EXAMPLES,
        footer = {
            "  tallyhouse credential create dashboards --role read --tenant acme --dir /tmp/warehouse > dashboards.json",
            "  tallyhouse credential rotate dashboards --overlap-seconds 600 --tenant acme --dir /tmp/warehouse",
            "  tallyhouse credential revoke dashboards --tenant acme --as-operator --dir /tmp/warehouse"
        })
public final class CredentialCommand extends ClientCommand {
    @Mixin
    AccessOptions options;

    @Command(description = "Create a credential and print its secret, this once, in the form that --credentials reads.")
    void create(
            @Parameters(paramLabel = "NAME") String name,
            @Option(names = "--role", required = true, paramLabel = "ROLE", description = "read, write or admin.")
                    String role,
            @Option(
                            names = "--grant",
                            paramLabel = "GRANT",
                            description =
                                    "Narrow it to this, such as read:marts or append:app.events. It can be repeated.")
                    String @Nullable [] grants,
            @Option(
                            names = "--expires",
                            paramLabel = "TIME",
                            description = "When it ends, such as 2027-06-30T00:00:00Z.")
                    @Nullable
                    Instant expires)
            throws IOException, InterruptedException {
        options.run(access -> print(access.create(
                name,
                TenantRole.named(role),
                expires == null ? 0 : Math.max(1, expires.toEpochMilli()),
                Objects.requireNonNullElse(grants, new String[0]))));
    }

    @Command(description = "Change a credential's role, grants or expiry. Its secret stays.")
    void alter(
            @Parameters(paramLabel = "NAME") String name,
            @Option(names = "--role", paramLabel = "ROLE", description = "read, write or admin.") @Nullable String role,
            @Option(
                            names = "--grant",
                            paramLabel = "GRANT",
                            description = "Replaces all its grants. It can be repeated.")
                    @Nullable
                    List<String> grants,
            @Option(names = "--whole-tenant", description = "Remove its grants.") @Nullable Boolean wholeTenant,
            @Option(names = "--expires", paramLabel = "TIME", description = "When it ends.") @Nullable Instant expires,
            @Option(names = "--never-expires", description = "Remove its expiry, unless --expires gives one.")
                    boolean lasts)
            throws IOException, InterruptedException {
        Long expiresAtMs = Optional.ofNullable(expires)
                .map(time -> Math.max(1, time.toEpochMilli()))
                .orElse(lasts ? Long.valueOf(0) : null);
        options.run(access -> print(access.alter(name, new Access.Terms(role, grants, wholeTenant, expiresAtMs))));
    }

    @Command(description = "List the credentials.")
    void list() throws IOException, InterruptedException {
        options.run(access -> access.credentials().forEach(this::print));
    }

    @Command(description = "Give a credential a new secret and print it, this once. One saved under --dir is replaced.")
    void rotate(
            @Parameters(paramLabel = "NAME") String name,
            @Option(
                            names = "--overlap-seconds",
                            defaultValue = "3600",
                            paramLabel = "SECONDS",
                            description = "How much longer the old secret works (default: ${DEFAULT-VALUE}).")
                    long overlapSeconds)
            throws IOException, InterruptedException {
        options.run(access -> {
            TenantCredentials rotated = access.rotate(name, Duration.ofSeconds(overlapSeconds));
            try {
                print(rotated);
            } finally {
                refreshSaved(rotated);
            }
        });
    }

    @Command(description = "End a credential, with its tokens and storage credentials, within a minute.")
    void revoke(@Parameters(paramLabel = "NAME") String name) throws IOException, InterruptedException {
        options.run(access -> access.revoke(name));
    }

    private void refreshSaved(TenantCredentials rotated) throws IOException {
        Optional<Path> directory = options.tenant.connection.cluster.directory();
        Optional<Path> saved = directory
                .map(local -> SavedCredentials.file(local, rotated.name()))
                .filter(Files::exists);
        if (saved.isPresent() && SavedCredentials.read(saved.get()).clientId().equals(rotated.clientId())) {
            SavedCredentials.save(directory.orElseThrow(), rotated);
        }
    }
}
