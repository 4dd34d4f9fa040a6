package io.tallyhouse.cli.tables;

import com.google.common.collect.Streams;
import io.tallyhouse.cli.ClientCommand;
import io.tallyhouse.cli.TenantOptions;
import io.tallyhouse.client.FileListing;
import io.tallyhouse.client.Pin;
import io.tallyhouse.data.parquet.Records;
import java.io.IOException;
import org.apache.iceberg.StructLike;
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
            try (Pin pin = snapshot.pin(table)) {
                FileListing listing = pin.filesAsWritten(filter::over);
                try (CloseableIterable<StructLike> rows =
                        pin.storedRows(listing, filter.over(listing.schema()), _ -> true)) {
                    Streams.stream(rows)
                            .limit(limit)
                            .map(row -> RowJson.format(
                                    Records.fromRow(listing.schema().asStruct(), row)))
                            .forEach(this::print);
                }
            }
        });
        return 0;
    }
}
