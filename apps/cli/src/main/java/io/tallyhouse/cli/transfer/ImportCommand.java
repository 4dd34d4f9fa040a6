package io.tallyhouse.cli.transfer;

import io.tallyhouse.cli.ClientCommand;
import io.tallyhouse.cli.DottedNames;
import io.tallyhouse.cli.MissingTables;
import io.tallyhouse.cli.PlaceOptions;
import io.tallyhouse.cli.TenantOptions;
import io.tallyhouse.cli.UnfinishedException;
import io.tallyhouse.client.HadoopClasses;
import io.tallyhouse.client.Table;
import io.tallyhouse.client.Tenant;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.function.Supplier;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.catalog.TableIdentifier;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "import",
        description = {
            "Add a folder of Parquet, or an Iceberg table's rows, in one commit.",
            "A table that does not exist is created. If the command is interrupted, run it again to resume."
        },
        footerHeading = ClientCommand.EXAMPLES,
        footer = {
            "  tallyhouse import web.views ./views",
            "  tallyhouse import web.views s3://lake/views/metadata/v7.metadata.json"
        })
public final class ImportCommand extends ClientCommand {
    @Mixin
    TenantOptions options;

    @Mixin
    PlaceOptions places;

    @Mixin
    ThreadsOption threads;

    @Parameters(index = "0", paramLabel = TABLE)
    String name;

    @Parameters(
            index = "1",
            paramLabel = "SOURCE",
            description = "A Parquet file, a folder of them, or a .metadata.json file: a path, or s3://BUCKET/KEY.")
    String location;

    @Option(
            names = "--progress-dir",
            paramLabel = "DIR",
            description = "Where imports keep their progress (default: ~/.local/state/tallyhouse/imports).")
    Path progressDirectory = Path.of(System.getProperty("user.home"), ".local", "state", "tallyhouse", "imports");

    @Option(names = "--again", description = "Add the files even if they have been imported into this table before.")
    boolean again;

    @Override
    public Integer call() throws IOException, InterruptedException {
        HadoopClasses.initialize();
        TableIdentifier identifier = DottedNames.table(name);
        String whole = SourceFiles.canonical(location);
        var _ = threads.count();
        options.asTenant(tenant -> {
            try (SourceFiles files = new SourceFiles(places)) {
                ImportSource source = reading(() -> whole.matches("(?s).*metadata\\.json(\\.gz)?")
                        ? IcebergPiece.source(files, whole)
                        : FolderPiece.source(files, whole));
                Table table = tableFor(tenant, identifier, source);
                requireFit(source, table.schema());
                try (ImportLog log = new ImportLog(progressDirectory, table.uuid(), whole)) {
                    Map<String, Number> totals = new ImportRun(
                                    source,
                                    table,
                                    log,
                                    threads,
                                    spec.commandLine().getErr())
                            .finish(again);
                    UnfinishedException.guard("the rows were imported", () -> print(totals));
                }
            }
        });
        return 0;
    }

    private Table tableFor(Tenant tenant, TableIdentifier identifier, ImportSource source) {
        try {
            return tenant.table(identifier);
        } catch (RequestException refused) {
            if (refused.failure() != Failure.NO_SUCH_TABLE) {
                throw refused;
            }
            PartitionSpec partitioning = reading(source.spec());
            requireFit(source, partitioning.schema());
            return MissingTables.createOrLoad(tenant, identifier, partitioning);
        }
    }

    private static void requireFit(ImportSource source, Schema schema) {
        source.pieces().forEach(piece -> piece.naming(() -> piece.requireFit(schema)));
    }

    /** Iceberg and Avro have exceptions of their own for what they cannot read. */
    private <T> T reading(Supplier<T> work) {
        try {
            return work.get();
        } catch (RuntimeException problem) {
            throw Failure.INVALID.because("cannot import %s: %s".formatted(location, problem.getMessage()), problem);
        }
    }
}
