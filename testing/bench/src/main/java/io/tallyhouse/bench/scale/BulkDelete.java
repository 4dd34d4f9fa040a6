package io.tallyhouse.bench.scale;

import static java.util.Objects.requireNonNull;

import io.tallyhouse.bench.data.EventFile;
import io.tallyhouse.bench.load.Plan;
import io.tallyhouse.client.Head;
import io.tallyhouse.client.Table;
import io.tallyhouse.client.Tenant;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Locale;
import org.apache.iceberg.catalog.TableIdentifier;

/**
 * One statement that removes much of the {@link LargestTable}.
 *
 * @param passed whether it removed just the files that it should have, and counted their rows
 */
public record BulkDelete(String statement, long files, double seconds, boolean passed) {
    /** A smaller DELETE would read the files, which are imaginary. */
    public static final double LEAST_FACTOR = 0.024;

    /** Deletes the older half of its days, and then the rest. */
    public static List<BulkDelete> empty(Tenant tenant, LargestTable largest) {
        Table table = tenant.table(TableIdentifier.of(Seeder.NAMESPACE, LargestTable.NAME));
        int keptDays = (int) (largest.files() / 2 / largest.lastDayFiles());
        Instant cut = Instant.EPOCH.plus(Plan.startOfDayMicros(-keptDays), ChronoUnit.MICROS);
        BulkDelete older = run(
                tenant,
                table,
                "DELETE FROM %s WHERE %s < TIMESTAMPTZ '%s'".formatted(table.name(), EventFile.TIME_COLUMN, cut),
                largest.files() - keptDays * largest.lastDayFiles());
        return List.of(
                older,
                run(tenant, table, "TRUNCATE " + table.name(), table.head().totalDataFiles()));
    }

    private static BulkDelete run(Tenant tenant, Table table, String statement, long expectedFiles) {
        Head before = table.head();
        long startNanos = System.nanoTime();
        long rows = requireNonNull(tenant.queries().submit(statement).await().rowsChanged());
        double seconds = (System.nanoTime() - startNanos) / 1e9;
        Head after = table.head();
        long files = before.totalDataFiles() - after.totalDataFiles();
        return new BulkDelete(
                statement,
                files,
                seconds,
                files == expectedFiles && rows == before.totalRecords() - after.totalRecords());
    }

    @Override
    public String toString() {
        return String.format(
                Locale.ROOT,
                "%s: %,d files in %.1f s%s",
                statement,
                files,
                seconds,
                passed ? "" : "; FAILED its check");
    }
}
