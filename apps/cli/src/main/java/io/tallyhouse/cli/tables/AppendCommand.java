package io.tallyhouse.cli.tables;

import io.tallyhouse.cli.ClientCommand;
import io.tallyhouse.cli.TenantOptions;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "append",
        description = "Write JSON Lines to a table as Parquet, and commit them all or none.",
        footerHeading = ClientCommand.EXAMPLES,
        footer = "  echo '{\"at\": \"2027-01-05T12:00:00Z\"}' | tallyhouse append web.views -")
public final class AppendCommand extends ClientCommand {
    @Mixin
    TenantOptions options;

    @Mixin
    RowInput input;

    @Override
    public Integer call() throws IOException, InterruptedException {
        options.onTable(input.table, table -> printSnapshotId(input.give(table, table::append)));
        return 0;
    }
}
