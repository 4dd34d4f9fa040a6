package io.tallyhouse.cli.tables;

import io.tallyhouse.cli.ClientCommand;
import io.tallyhouse.cli.TenantOptions;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "write",
        description = "Upload JSON Lines as Parquet, and print the files for a later `commit`.",
        footerHeading = ClientCommand.EXAMPLES,
        footer = "  tallyhouse write web.views rows.jsonl > files.jsonl")
public final class WriteCommand extends ClientCommand {
    @Mixin
    TenantOptions options;

    @Mixin
    RowInput input;

    @Override
    public Integer call() throws IOException, InterruptedException {
        options.onTable(
                input.table,
                table -> input.give(table, table::write).forEach(file -> print(FileLines.line(file, table.spec()))));
        return 0;
    }
}
