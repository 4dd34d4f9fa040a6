package io.tallyhouse.cli.transfer;

import static com.google.common.base.Preconditions.checkArgument;

import io.tallyhouse.backup.repository.FileStorage;
import io.tallyhouse.cli.ClientCommand;
import io.tallyhouse.cli.PlaceOptions;
import io.tallyhouse.cli.TenantOptions;
import io.tallyhouse.cli.sql.Foreground;
import io.tallyhouse.cli.tables.FilterOptions;
import io.tallyhouse.cli.tables.SnapshotOptions;
import io.tallyhouse.client.FileListing;
import io.tallyhouse.client.HadoopClasses;
import io.tallyhouse.client.Pin;
import io.tallyhouse.client.Table;
import io.tallyhouse.client.Tenant;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collections;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.io.CloseableIterable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;

@Command(
        name = "export",
        description = {
            "Write a table's rows, or a query's result, as Parquet files.",
            "An empty file named _SUCCESS is written last."
        },
        footerHeading = ClientCommand.EXAMPLES,
        footer = {
            "  tallyhouse export web.views --to ./views --tag friday",
            "  tallyhouse export --query 'SELECT page, count(*) AS n FROM web.views GROUP BY 1' --to s3://lake/pages"
        })
public final class ExportCommand extends ClientCommand {
    @Mixin
    TenantOptions options;

    @Mixin
    SnapshotOptions snapshot;

    @Mixin
    FilterOptions filter;

    @Mixin
    PlaceOptions places;

    @Mixin
    ThreadsOption threads;

    @Parameters(arity = "0..1", paramLabel = TABLE)
    String name = "";

    @Option(
            names = "--query",
            paramLabel = "SQL",
            description = "In place of a table: a query, whose result is written in its order.")
    String sql = "";

    @Option(
            names = "--to",
            required = true,
            paramLabel = "PLACE",
            description = "A directory, or s3://BUCKET/PREFIX. It must be new or empty.")
    String place;

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (name.isEmpty() == sql.isEmpty()) {
            throw new ParameterException(spec.commandLine(), "Give either a table or --query");
        }
        if (!sql.isEmpty() && (snapshot.isGiven() || filter.isGiven())) {
            throw new ParameterException(
                    spec.commandLine(), "With --query, choose the snapshot and the rows in its SQL");
        }
        HadoopClasses.initialize();
        try (FileStorage target = places.open(place)) {
            checkArgument(target.list("").isEmpty(), "%s is not empty", place);
            if (sql.isEmpty()) {
                options.onTable(name, table -> exportTable(table, target));
            } else {
                options.asTenant(tenant -> exportQuery(tenant, target));
            }
        }
        return 0;
    }

    private void exportTable(Table table, FileStorage target) throws IOException {
        try (Pin pin = snapshot.pin(table)) {
            FileListing listing = pin.filesAsWritten(filter::over);
            Expression wanted = filter.over(listing.schema());
            ExportFiles files =
                    new ExportFiles(target, listing.schema(), spec.commandLine().getErr());
            Set<String> taken = ConcurrentHashMap.newKeySet();
            threads.forEach(Collections.nCopies(threads.count(), listing), shared -> {
                try (CloseableIterable<StructLike> rows = pin.storedRows(
                        shared, wanted, file -> taken.add(file.file().location()))) {
                    files.write(rows.iterator());
                } catch (IOException problem) {
                    throw new UncheckedIOException(problem);
                }
            });
            Map<String, Number> totals = files.finish();
            totals.put("snapshot-id", pin.snapshotId());
            print(totals);
        }
    }

    private void exportQuery(Tenant tenant, FileStorage target) throws IOException {
        try (Foreground foreground = new Foreground()) {
            checkArgument(
                    foreground
                                    .submit(() -> tenant.queries().describe(sql))
                                    .await()
                                    .rowsChanged()
                            == null,
                    "only a query can be exported, and this statement writes");
            QueryExport result =
                    new QueryExport(foreground.submit(() -> tenant.queries().submit(sql)));
            ExportFiles files =
                    new ExportFiles(target, result.schema(), spec.commandLine().getErr());
            files.write(result.rows());
            print(files.finish());
        }
    }
}
