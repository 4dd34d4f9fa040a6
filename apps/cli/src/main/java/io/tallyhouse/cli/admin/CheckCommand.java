package io.tallyhouse.cli.admin;

import io.tallyhouse.cli.ClientCommand;
import io.tallyhouse.cli.ClusterConnection;
import io.tallyhouse.cli.ExitCodes;
import io.tallyhouse.client.Admin;
import io.tallyhouse.client.CheckTotals;
import io.tallyhouse.client.ClusterStatus;
import io.tallyhouse.client.Tallyhouse;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "check",
        description =
                "Audit the catalog against the store, and compare its replicas, while it serves. Exits with 1 if it finds a problem, and with 4 if it cannot finish.",
        footerHeading = ClientCommand.EXAMPLES,
        footer = "  tallyhouse check --dir /tmp/warehouse")
public final class CheckCommand extends ClientCommand {
    @Mixin
    ClusterConnection connection;

    @Option(
            names = "--wait-seconds",
            paramLabel = "N",
            description = "How long to wait for a node or a bucket that cannot answer (default: ${DEFAULT-VALUE}).")
    int waitSeconds = 60;

    @Option(names = "--rows", description = "Also read every current data file, for rows that a filter could miss.")
    boolean rows;

    @Option(
            names = "--erase-leaked",
            paramLabel = "UUID",
            description = "First delete the files under this UUID, which must be no table's.")
    List<String> leaked = new ArrayList<>();

    private final Set<String> shownReasons = new HashSet<>();

    @Override
    public Integer call() throws IOException {
        try (Tallyhouse house = connection.open()) {
            Admin admin = house.admin(connection.cluster.adminToken());
            // The check itself would wait for minutes, without telling the operator what for.
            ClusterStatus status = admin.cluster();
            List<String> stopped = status.stopped();
            if (!stopped.isEmpty()) {
                throw Failure.UNAVAILABLE.because(String.join("\n", stopped));
            }
            leaked.forEach(admin::eraseLeaked);
            CheckTotals totals = check(admin, status.shards().size());
            print(totals);
            return totals.problemCount() == 0 ? 0 : ExitCodes.FAILED;
        }
    }

    private void heldUp(RequestException refusal, Duration waited) {
        if (waited.toSeconds() >= waitSeconds) {
            throw refusal;
        }
        if (refusal.failure() == Failure.UNAVAILABLE && shownReasons.add(refusal.getMessage())) {
            spec.commandLine().getErr().println("The check is waiting: " + refusal.getMessage());
        }
    }

    private CheckTotals check(Admin admin, int shards) {
        try {
            CheckTotals audited = admin.check(rows, this::print, this::heldUp);
            List<CheckTotals.Problem> differences =
                    new ReplicaCheck(admin, spec.commandLine().getErr()::println).run(shards);
            differences.forEach(this::print);
            return audited.plus(new CheckTotals(0, 0, 0, 0, differences.size()));
        } catch (RequestException failed) {
            throw Failure.UNAVAILABLE.because("the check could not finish: " + failed.getMessage(), failed);
        }
    }
}
