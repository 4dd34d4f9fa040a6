package io.tallyhouse.cli.backup;

import io.tallyhouse.backup.BackupPruning;
import io.tallyhouse.backup.BackupSummary;
import io.tallyhouse.backup.ClusterBackup;
import io.tallyhouse.backup.ClusterSteps;
import io.tallyhouse.backup.CopyProgress;
import io.tallyhouse.backup.RenewedLock;
import io.tallyhouse.backup.Verification;
import io.tallyhouse.backup.repository.Backup;
import io.tallyhouse.backup.repository.DamagedBackupException;
import io.tallyhouse.backup.repository.FileStorage;
import io.tallyhouse.backup.repository.Repository;
import io.tallyhouse.backup.repository.RepositoryLock;
import io.tallyhouse.cli.ClientCommand;
import io.tallyhouse.cli.ClusterConnection;
import io.tallyhouse.cli.ExitCodes;
import io.tallyhouse.client.Tallyhouse;
import io.tallyhouse.model.Failure;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;

@Command(
        name = "backup",
        description =
                "Copy a serving cluster to a directory or a bucket, as the operator. Only objects that are not there yet are copied, so run it again to go on after a failure.",
        footerHeading = ClientCommand.EXAMPLES,
        footer = {
            "  tallyhouse backup --to /mnt/backups --dir /tmp/warehouse",
            "  tallyhouse backup list --from /mnt/backups",
            "  tallyhouse backup prune --keep 7 --from s3://backups/warehouse"
        })
public final class BackupCommand extends ClientCommand {
    private static final int LONGEST_HOLD_SECONDS = 86_400;

    @Mixin
    ClusterConnection connection;

    @Mixin
    StorageOptions storage;

    @Option(names = "--to", paramLabel = "PLACE", description = StorageOptions.PLACE)
    @Nullable
    String to;

    @Option(
            names = "--hold-seconds",
            paramLabel = "SECONDS",
            description = "How long the cluster goes on keeping its garbage if this command dies (default: 120).")
    int holdSeconds = 120;

    @Override
    public Integer call() throws IOException {
        if (to == null) {
            throw new ParameterException(spec.commandLine(), "Missing --to, or a subcommand");
        }
        if (holdSeconds < 1 || holdSeconds > LONGEST_HOLD_SECONDS) {
            throw new ParameterException(
                    spec.commandLine(), "--hold-seconds must be from 1 to " + LONGEST_HOLD_SECONDS);
        }
        CopyProgress progress = storage.progress(spec);
        try (Tallyhouse house = connection.open();
                FileStorage files = storage.open(to)) {
            ClusterSteps cluster = new ClusterSteps(house.admin(connection.cluster.adminToken()));
            ClusterBackup.Result made =
                    new ClusterBackup(cluster, files, Duration.ofSeconds(holdSeconds), progress).run();
            print(made);
            if (!made.lostObjects().isEmpty()) {
                throw Failure.NOT_FOUND.because(
                        "the cluster has lost %d objects that its tables need; backup %s has everything else"
                                .formatted(made.lostObjects().size(), made.backup()));
            }
            return 0;
        }
    }

    @Command(description = "List the backups, oldest first.")
    void list(
            @Option(names = "--from", required = true, paramLabel = "PLACE", description = StorageOptions.PLACE)
                    String from) {
        try (FileStorage files = storage.open(from)) {
            Repository.open(files).backups().forEach(backup -> print(BackupSummary.of(backup)));
        }
    }

    @Command(
            description =
                    "Read every byte of the finished backups against its checksum. Exits with 1 if one is damaged, or none is finished.")
    int verify(
            @Option(names = "--from", required = true, paramLabel = "PLACE", description = StorageOptions.PLACE)
                    String from,
            @Option(names = "--backup", paramLabel = "NAME", description = "Only this one.") Optional<String> name) {
        CopyProgress progress = storage.progress(spec);
        try (FileStorage files = storage.open(from);
                RenewedLock _ =
                        new RenewedLock(Repository.open(files), RepositoryLock.Purpose.VERIFICATION, progress)) {
            Repository repository = Repository.open(files);
            Backup chosen = repository.choose(name);
            Verification verification = new Verification(repository, progress);
            boolean sound = true;
            for (Backup backup : name.isPresent() ? List.of(chosen) : repository.backups()) {
                BackupSummary verdict = verification.judge(backup);
                print(verdict);
                sound &= verdict.problem() == null;
            }
            return sound ? 0 : ExitCodes.FAILED;
        }
    }

    @Command(description = "Delete the older backups and the unfinished ones, and all data that only they hold.")
    void prune(
            @Option(names = "--from", required = true, paramLabel = "PLACE", description = StorageOptions.PLACE)
                    String from,
            @Option(
                            names = "--keep",
                            required = true,
                            paramLabel = "COUNT",
                            description = "How many of the newest finished backups stay.")
                    int count,
            @Option(names = "--keep-days", paramLabel = "DAYS", description = "Those of this many last days stay too.")
                    Optional<Integer> days) {
        if (count < 1 || days.orElse(0) < 0) {
            throw new ParameterException(spec.commandLine(), "--keep must be at least 1, and --keep-days at least 0");
        }
        Instant since =
                days.map(given -> Instant.now().minus(Duration.ofDays(given))).orElse(Instant.MAX);
        try (FileStorage files = storage.open(from)) {
            print(new BackupPruning(Repository.open(files), storage.progress(spec)).keep(count, since));
        } catch (DamagedBackupException damage) {
            throw Failure.INVALID.because("the prune could not finish: " + damage.getMessage(), damage);
        }
    }
}
