package io.tallyhouse.bench.scale;

import com.google.common.base.Preconditions;
import com.google.common.collect.Streams;
import com.google.common.io.Files;
import io.tallyhouse.bench.load.Metrics;
import io.tallyhouse.bench.load.Target;
import io.tallyhouse.bench.load.WriterReport;
import io.tallyhouse.cli.local.LocalCluster;
import java.io.File;
import java.time.Duration;
import java.time.Instant;
import java.util.Locale;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The catalog's size as the nodes report it.
 *
 * @param bytesPerCopy rows on disk, which leaves out the log and what is still in write buffers. On a given
 *     cluster, whose files cannot be seen, it is the nodes' own figure, with the buffers
 * @param tablesWithUpkeepDue how much maintenance is waiting
 */
public record Census(
        long tables, long droppedTables, long snapshots, long liveFiles, long bytesPerCopy, long tablesWithUpkeepDue) {
    private static final Duration POLL = Duration.ofSeconds(3);
    private static final Duration SETTLE_LIMIT = Duration.ofMinutes(2);

    /** Waits a while for the gauges to show what was seeded, and for the shards to finish tidying after it. */
    public static Census settled(Target target, Size seeded, int busyTables) throws InterruptedException {
        return settled(target, census -> census.holds(seeded, busyTables));
    }

    public static Census settled(Target target, Predicate<Census> expected) throws InterruptedException {
        Instant deadline = Instant.now().plus(SETTLE_LIMIT);
        while (true) {
            Thread.sleep(POLL);
            Metrics metrics = target.metrics();
            Census census = of(target, metrics);
            boolean tidy = metrics.sum("tallyhouse_backlog_tables", "chore=\"tidy\"") == 0;
            if ((tidy && expected.test(census)) || Instant.now().isAfter(deadline)) {
                return census;
            }
        }
    }

    /** Fails unless the nodes soon count at least that much. */
    public static void require(Target target, Size seeded) throws InterruptedException {
        Census census = settled(target, found -> found.includes(seeded));
        Preconditions.checkState(census.includes(seeded), "more was seeded than the nodes count: %s", census);
        WriterReport.line(target.progress(), "Catalog", census);
    }

    public static Census of(Target target, Metrics metrics) {
        int copies = target.admin().cluster().shards().getFirst().replicas().size();
        long rowBytes =
                target.isOwn() ? rowBytesOnDisk(target.ownCluster()) : (long) metrics.sum("replication_rows_bytes");
        return new Census(
                (long) metrics.sum("tallyhouse_catalog_tables"),
                (long) metrics.sum("tallyhouse_catalog_dropped_tables"),
                (long) metrics.sum("tallyhouse_catalog_retained_snapshots"),
                (long) metrics.sum("tallyhouse_catalog_live_files"),
                rowBytes / copies,
                (long) metrics.sum("tallyhouse_backlog_tables"));
    }

    /** For a catalog that may hold others' tables too. */
    public boolean includes(Size seeded) {
        return tables >= seeded.tables()
                && droppedTables >= seeded.droppedTables()
                && Math.min(snapshots, liveFiles) >= seeded.snapshots();
    }

    /** The busy tables' snapshots and files come and go with maintenance, so those counts have only a floor. */
    public boolean holds(Size seeded, int busyTables) {
        return tables == (long) busyTables + Reads.TABLES + seeded.tables()
                && droppedTables == seeded.droppedTables()
                && includes(seeded);
    }

    /** A file that RocksDB deletes meanwhile counts as empty. */
    public static long rowBytesOnDisk(LocalCluster cluster) {
        return rowFiles(cluster).mapToLong(File::length).sum();
    }

    static Stream<File> rowFiles(LocalCluster cluster) {
        return cluster.nodes().stream()
                .flatMap(node -> Streams.stream(Files.fileTraverser().breadthFirst(new File(node.dir(), "replicas"))))
                .filter(file -> file.getName().endsWith(".sst"));
    }

    @Override
    public String toString() {
        return String.format(
                Locale.ROOT,
                "%,d tables, %,d dropped, %,d snapshots, %,d live files; %,d MB a copy on disk",
                tables,
                droppedTables,
                snapshots,
                liveFiles,
                bytesPerCopy >> 20);
    }
}
