package io.tallyhouse.cli.backup;

import io.tallyhouse.backup.ClusterRestore;
import io.tallyhouse.backup.ClusterSteps;
import io.tallyhouse.backup.CopyProgress;
import io.tallyhouse.backup.PartialRestore;
import io.tallyhouse.backup.RenewedLock;
import io.tallyhouse.backup.repository.Backup;
import io.tallyhouse.backup.repository.FileStorage;
import io.tallyhouse.backup.repository.Repository;
import io.tallyhouse.backup.repository.RepositoryLock;
import io.tallyhouse.cli.ClientCommand;
import io.tallyhouse.cli.ClusterConnection;
import io.tallyhouse.cli.DottedNames;
import io.tallyhouse.client.Tallyhouse;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.catalog.TableName;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.apache.iceberg.catalog.TableIdentifier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;

@Command(
        name = "restore",
        description =
                "Fill a new cluster from a backup, or copy one of its tenants or tables into a serving cluster, as the operator.",
        footerHeading = ClientCommand.EXAMPLES,
        footer = {
            "  tallyhouse restore --from /mnt/backups --dir /tmp/new-warehouse",
            "  tallyhouse restore --from /mnt/backups --tenant acme --as acme-restored",
            "  tallyhouse restore --from /mnt/backups --tenant acme \\",
            "    --table app.clicks --as app.clicks_restored"
        })
public final class RestoreCommand extends ClientCommand {
    @Mixin
    ClusterConnection connection;

    @Mixin
    StorageOptions storage;

    @Option(names = "--from", required = true, paramLabel = "PLACE", description = StorageOptions.PLACE)
    String from;

    @Option(names = "--backup", paramLabel = "NAME", description = "Which one (default: the newest that is finished).")
    @Nullable
    String name;

    @Option(
            names = "--resume",
            description =
                    "Let the tenants in at once, although secrets that were revoked after the last backup then work again.")
    boolean resume;

    @Option(
            names = "--tenant",
            paramLabel = "NAME",
            description = "Restore only this tenant, or one of its tables, into a serving cluster.")
    @Nullable
    String tenant;

    @Option(names = "--table", paramLabel = TABLE, description = "Restore only this table or view of the tenant.")
    @Nullable
    String table;

    @Option(
            names = "--as",
            paramLabel = "NAME",
            description = "The name of the new tenant, or with --table, of the new table.")
    @Nullable
    String newName;

    @Option(
            names = "--into-tenant",
            paramLabel = "NAME",
            description = "The tenant that gets the table (default: its own).")
    @Nullable
    String intoTenant;

    @Override
    public Integer call() throws IOException {
        checkOptions();
        CopyProgress progress = storage.progress(spec);
        try (Tallyhouse house = connection.open();
                FileStorage files = storage.open(from);
                RenewedLock _ = new RenewedLock(Repository.open(files), RepositoryLock.Purpose.RESTORE, progress)) {
            ClusterSteps cluster = new ClusterSteps(house.admin(connection.cluster.adminToken()));
            Repository repository = Repository.open(files);
            Backup backup = repository.choose(Optional.ofNullable(name));
            if (tenant != null && newName != null) {
                PartialRestore part = new PartialRestore(cluster, repository, backup, progress);
                PartialRestore.Result result = table == null
                        ? part.tenant(tenant, newName)
                        : part.table(tenant, parse(table), Optional.ofNullable(intoTenant), parse(newName));
                print(result);
                if (!result.lostObjects().isEmpty()) {
                    throw Failure.NOT_FOUND.because(
                            "everything is restored but the rows of %d files, which the backup does not have whole"
                                    .formatted(result.lostObjects().size()));
                }
                return 0;
            }
            new ClusterRestore(cluster, repository, backup, progress).run(!resume, this::print);
            if (!resume) {
                spec.commandLine()
                        .getErr()
                        .println(
                                "Every tenant is suspended. Repeat any later revocations and deletions, then run `tenant resume` for each.");
            }
            return 0;
        }
    }

    private void checkOptions() {
        require((tenant == null) == (newName == null), "--tenant and --as go together");
        require(table == null || tenant != null, "--table needs --tenant and --as");
        require(intoTenant == null || table != null, "--into-tenant needs --table");
        require(!resume || tenant == null, "--resume is for a whole cluster");
    }

    private void require(boolean holds, String rule) {
        if (!holds) {
            throw new ParameterException(spec.commandLine(), rule);
        }
    }

    private static TableName parse(String dotted) {
        TableIdentifier name = DottedNames.table(dotted);
        return TableName.newBuilder()
                .addAllNamespace(List.of(name.namespace().levels()))
                .setName(name.name())
                .build();
    }
}
