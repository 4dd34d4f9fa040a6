package io.tallyhouse.cli.tables;

import com.google.common.collect.DiscreteDomain;
import com.google.common.collect.Range;
import io.tallyhouse.cli.ClientCommand;
import io.tallyhouse.cli.DottedNames;
import io.tallyhouse.cli.TenantOptions;
import io.tallyhouse.cli.UnfinishedException;
import io.tallyhouse.client.Table;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.iceberg.DataOperations;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.exceptions.ValidationException;
import org.apache.iceberg.expressions.Expressions;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "table",
        description = "Create, change and look at a tenant's tables.",
        footerHeading = ClientCommand.EXAMPLES,
        footer = {
            "  export TALLYHOUSE_DIR=/tmp/warehouse TALLYHOUSE_TENANT=acme",
            "  tallyhouse table create web.views --column at:timestamptz:required \\",
            "      --column page:string --partition 'day(at)'",
            "  tallyhouse table alter web.views --add-column ms:long",
            "  tallyhouse table files web.views --where 'at>=2027-01-05T00:00:00Z'"
        })
public final class TableCommand extends ClientCommand {
    private static final int MAX_COUNTS = 5;

    @Mixin
    TenantOptions options;

    @Command(description = "Create a table.")
    void create(
            @Parameters(paramLabel = TABLE) String name,
            @Option(
                            names = "--column",
                            required = true,
                            paramLabel = "NAME:TYPE[:required]",
                            description = "An Iceberg type, such as long, string or timestamptz.")
                    List<String> columns,
            @Option(
                            names = "--partition",
                            paramLabel = "FIELD",
                            description =
                                    "A column, or year(c), month(c), day(c), hour(c), bucket[N](c) or truncate[N](c).")
                    @Nullable
                    List<String> partitioning,
            @Option(names = "--property", paramLabel = "KEY=VALUE") @Nullable Map<String, String> properties)
            throws IOException, InterruptedException {
        Schema schema;
        PartitionSpec partitionSpec;
        try {
            schema = ColumnArguments.schema(columns);
            partitionSpec = ColumnArguments.spec(schema, Objects.requireNonNullElse(partitioning, List.of()));
        } catch (ValidationException illegal) {
            throw Failure.INVALID.because(String.valueOf(illegal.getMessage()), illegal);
        }
        options.asTenant(tenant -> {
            Table table = tenant.createTable(
                    DottedNames.table(name), schema, partitionSpec, Objects.requireNonNullElse(properties, Map.of()));
            UnfinishedException.guard("the table was created", () -> print(table.head()));
        });
    }

    @Command(description = "List the tables in a namespace.")
    void list(@Parameters(paramLabel = "NAMESPACE") String namespace) throws IOException, InterruptedException {
        options.asTenant(
                tenant -> tenant.tables(DottedNames.namespace(namespace)).forEach(this::print));
    }

    @Command(description = "Show a table's current snapshot id, schema, partitioning and totals.")
    void head(@Parameters(paramLabel = TABLE) String name) throws IOException, InterruptedException {
        options.onTable(name, table -> print(table.head()));
    }

    @Command(description = "Show a table's properties.")
    void properties(@Parameters(paramLabel = TABLE) String name) throws IOException, InterruptedException {
        options.onTable(name, table -> print(table.properties()));
    }

    @Command(description = "List the retained snapshots, oldest first.")
    void snapshots(@Parameters(paramLabel = TABLE) String name) throws IOException, InterruptedException {
        options.onTable(name, table -> table.snapshots().forEach(this::print));
    }

    @Command(description = "List the files of a snapshot that may hold matching rows.")
    void files(
            @Parameters(paramLabel = TABLE) String name, @Mixin SnapshotOptions snapshot, @Mixin FilterOptions filter)
            throws IOException, InterruptedException {
        options.onTable(
                name,
                table -> table.files(snapshot.id(table), filter.over(table.schema()))
                        .forEach(listed -> print(FileLines.line(listed.file(), listed.spec()))));
    }

    @Command(description = "Show totals, and each column's nulls and bounds.")
    void statistics(@Parameters(paramLabel = TABLE) String name) throws IOException, InterruptedException {
        options.onTable(name, table -> print(table.statistics()));
    }

    @Command(description = "Change columns, or partitioning, or properties, in one step.")
    void alter(@Parameters(paramLabel = TABLE) String name, @ArgGroup(multiplicity = "1") Alterations change)
            throws IOException, InterruptedException {
        options.onTable(name, table -> {
            change.applyTo(table);
            UnfinishedException.guard("the table was altered", () -> print(table.head()));
        });
    }

    @Command(description = "Make a new snapshot with the files of an earlier one, which undoes a bad load.")
    void restore(
            @Parameters(paramLabel = TABLE) String name,
            @Mixin SnapshotOptions snapshot,
            @Option(names = "--yes", description = "Go on although it discards several commits.") boolean consents)
            throws IOException, InterruptedException {
        if (!snapshot.isGiven()) {
            throw Failure.INVALID.because("say what to restore with --snapshot, --tag or --as-of");
        }
        options.onTable(name, table -> {
            long restoredId = snapshot.id(table);
            printSnapshotId(consents ? table.restore(restoredId) : restoreOverOneCommit(table, restoredId));
        });
    }

    /** A commit that lands after the count is counted in the next round. */
    private static long restoreOverOneCommit(Table table, long restoredId) {
        for (int round = 1; ; round++) {
            long headId = table.head().snapshotId();
            long discarded = commitsBetween(table, restoredId, headId);
            if (discarded > 1) {
                throw Failure.INVALID.because(
                        "restoring snapshot %d would discard the %d commits that came after it; add --yes if you mean that"
                                .formatted(restoredId, discarded));
            }
            try {
                return table.restore(restoredId, headId);
            } catch (RequestException refusal) {
                if (refusal.failure() != Failure.CONFLICT || round == MAX_COUNTS) {
                    throw refusal;
                }
            }
        }
    }

    /** Compactions change no row, and are left out unless they have expired. A snapshot that cannot be restored fails here. */
    private static long commitsBetween(Table table, long snapshotId, long headId) {
        var _ = table.files(snapshotId, Expressions.alwaysFalse());
        long skipped = table.skippedSnapshotIds().subRangeSet(Range.openClosed(snapshotId, headId)).asRanges().stream()
                .map(ids -> ids.canonical(DiscreteDomain.longs()))
                .mapToLong(ids -> ids.upperEndpoint() - ids.lowerEndpoint())
                .sum();
        long compactions = table.snapshots()
                .filter(later -> later.snapshotId() > snapshotId
                        && later.snapshotId() <= headId
                        && later.operation().equals(DataOperations.REPLACE))
                .count();
        return headId - snapshotId - skipped - compactions;
    }

    @Command(description = "Rename a table, or move it to another namespace.")
    void rename(@Parameters(paramLabel = "FROM") String from, @Parameters(paramLabel = "TO") String to)
            throws IOException, InterruptedException {
        options.asTenant(tenant -> tenant.renameTable(DottedNames.table(from), DottedNames.table(to)));
    }

    @Command(
            description =
                    "Drop a table. Running queries finish first, and UNDROP TABLE can recover its rows for a day.")
    void drop(
            @Parameters(paramLabel = TABLE) String name,
            @Option(names = "--purge", description = "Keep nothing to recover.") boolean purges)
            throws IOException, InterruptedException {
        options.asTenant(tenant -> {
            if (purges) {
                tenant.purgeTable(DottedNames.table(name));
            } else {
                tenant.dropTable(DottedNames.table(name));
            }
        });
    }
}
