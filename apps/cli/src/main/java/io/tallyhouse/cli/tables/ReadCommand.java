package io.tallyhouse.cli.tables;

import com.google.common.collect.Streams;
import io.tallyhouse.cli.ClientCommand;
import io.tallyhouse.cli.TenantOptions;
import io.tallyhouse.client.Pin;
import java.io.IOException;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.io.CloseableIterable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "read",
        description = "Print the rows of a snapshot as JSON Lines. The snapshot is pinned meanwhile.",
        footerHeading = ClientCommand.EXAMPLES,
        footer = "  tallyhouse read web.views --where page=/pricing --tag friday")
public final class ReadCommand extends ClientCommand {
    @Mixin
    TenantOptions options;

    @Mixin
    SnapshotOptions snapshot;

    @Mixin
    FilterOptions filter;

    @Parameters(paramLabel = TABLE)
    String name;

    @Option(names = "--limit", paramLabel = "N", description = "Stop after this many rows.")
    long limit = Long.MAX_VALUE;

    @Override
    public Integer call() throws IOException, InterruptedException {
        options.onTable(name, table -> {
            try (Pin pin = snapshot.pin(table);
                    CloseableIterable<Record> rows = pin.rows(filter.over(table.schema()))) {
                Streams.stream(rows).limit(limit).map(RowJson::format).forEach(this::print);
            }
        });
        return 0;
    }
}
