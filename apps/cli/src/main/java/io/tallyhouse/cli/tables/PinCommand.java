package io.tallyhouse.cli.tables;

import io.tallyhouse.cli.ClientCommand;
import io.tallyhouse.cli.TenantOptions;
import io.tallyhouse.client.Pin;
import io.tallyhouse.model.Failure;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "pin",
        description = "Keep a snapshot's files readable while a command runs, and exit as it does.",
        footerHeading = ClientCommand.EXAMPLES,
        footer = "  tallyhouse pin web.views -- ./long-export.sh")
public final class PinCommand extends ClientCommand {
    @Mixin
    TenantOptions options;

    @Mixin
    SnapshotOptions snapshot;

    @Parameters(index = "0", paramLabel = TABLE)
    String name;

    @Parameters(
            index = "1..*",
            arity = "1..*",
            paramLabel = "COMMAND",
            description = "It gets TALLYHOUSE_PIN_ID and TALLYHOUSE_SNAPSHOT_ID.")
    List<String> command;

    private int exitCode;

    @Override
    public Integer call() throws IOException, InterruptedException {
        options.onTable(name, table -> {
            try (Pin pin = snapshot.pin(table)) {
                ProcessBuilder child = new ProcessBuilder(command).inheritIO();
                child.environment().put("TALLYHOUSE_PIN_ID", pin.id());
                child.environment().put("TALLYHOUSE_SNAPSHOT_ID", Long.toString(pin.snapshotId()));
                exitCode = child.start().waitFor();
                if (exitCode == 0 && !pin.confirmHeld()) {
                    throw Failure.EXPIRED.because(
                            "the pin could not be renewed until the command ended, so files that it read may have been deleted");
                }
            }
        });
        return exitCode;
    }
}
