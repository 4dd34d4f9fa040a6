package io.tallyhouse.cli.backup;

import io.tallyhouse.backup.ClusterRestore;
import io.tallyhouse.backup.ClusterSteps;
import io.tallyhouse.backup.CopyProgress;
import io.tallyhouse.backup.repository.Backup;
import io.tallyhouse.backup.repository.FileStorage;
import io.tallyhouse.backup.repository.Repository;
import io.tallyhouse.cli.ClientCommand;
import io.tallyhouse.cli.ClusterConnection;
import io.tallyhouse.client.Tallyhouse;
import java.io.IOException;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "restore",
        description = "Fill a new cluster from a backup, as the operator. Run it again to go on after a failure.",
        footerHeading = ClientCommand.EXAMPLES,
        footer = "  tallyhouse restore --from /mnt/backups --dir /tmp/new-warehouse")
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

    @Override
    public Integer call() throws IOException {
        CopyProgress progress = storage.progress(spec);
        try (Tallyhouse house = connection.open();
                FileStorage files = storage.open(from)) {
            ClusterSteps cluster = new ClusterSteps(house.admin(connection.cluster.adminToken()));
            Repository repository = Repository.open(files);
            Backup backup = repository.choose(Optional.ofNullable(name));
            print(new ClusterRestore(cluster, repository, backup, progress).run(!resume));
            if (!resume) {
                spec.commandLine()
                        .getErr()
                        .println(
                                "Every tenant is suspended. Repeat any later revocations and deletions, then run `tenant resume` for each.");
            }
            return 0;
        }
    }
}
