package io.tallyhouse.bench.steady;

import com.google.common.base.Preconditions;
import com.google.common.base.Stopwatch;
import com.google.common.collect.Iterables;
import io.tallyhouse.bench.load.Background;
import io.tallyhouse.bench.load.Fleet;
import io.tallyhouse.client.Pin;
import io.tallyhouse.client.Table;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotSummary;
import org.apache.iceberg.StaticTableOperations;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.data.IcebergGenerics;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.io.CloseableIterable;

/** Queries, half of them on the busiest tables. Each fails unless it reads as many rows as its snapshot has. */
public record SteadyReaders(Fleet fleet, Background background, Duration retention) {
    private static final int BUSIEST = 3;

    /** Reads only after a wait, in which its snapshot often expires and its files are compacted or deleted. */
    public void readPinned() throws IOException {
        try (Pin pin = pick().pin(retention.dividedBy(2).plusSeconds(5))) {
            long expected = pin.files().dataFiles().stream()
                    .mapToLong(DataFile::recordCount)
                    .sum();
            background.pause(Duration.ofMillis(ThreadLocalRandom.current().nextLong(retention.toMillis() * 3 / 2)));
            expect(expected, pin.rows());
        }
    }

    /** As an engine does: it loads the table, then follows the manifest list and manifests in the store. */
    public void readThroughIceberg() throws IOException {
        Table table = pick();
        Stopwatch sinceLoad = Stopwatch.createStarted();
        TableMetadata metadata = table.load();
        if (metadata.currentSnapshot() != null) {
            BaseTable view = new BaseTable(
                    new StaticTableOperations(metadata, new StorageFileIO(table.storage())),
                    table.name().toString());
            try {
                expect(
                        Long.parseLong(metadata.currentSnapshot().summary().get(SnapshotSummary.TOTAL_RECORDS_PROP)),
                        IcebergGenerics.read(view).build());
            } catch (RuntimeException failed) {
                throw explain(failed, sinceLoad.elapsed());
            }
        }
        background.pause(Duration.ofSeconds(1));
    }

    /**
     * A scan is too slow, or too quick, to show that a hold lasts its whole time. This waits out most of it, and then asks
     * only whether the manifests are there. An answer that comes after the hold proves nothing, and is let pass.
     */
    public void checkHold() throws IOException {
        Table table = pick();
        Stopwatch sinceLoad = Stopwatch.createStarted();
        Snapshot snapshot = table.load().currentSnapshot();
        try {
            List<ManifestFile> manifests =
                    snapshot == null ? List.of() : snapshot.allManifests(new StorageFileIO(table.storage()));
            background.pause(retention.multipliedBy(9).dividedBy(10).minus(sinceLoad.elapsed()));
            manifests.forEach(manifest -> table.storage().sizeBytes(manifest.path()));
        } catch (RuntimeException failed) {
            Duration elapsed = sinceLoad.elapsed();
            if (elapsed.compareTo(retention) < 0) {
                throw explain(failed, elapsed);
            }
        }
    }

    /** The hold began after the load was sent, so it cannot have ended within its length of that moment. */
    private IOException explain(RuntimeException failed, Duration sinceLoad) {
        return new IOException(
                "%s: %,d ms after a load that holds for %,d ms: %s"
                        .formatted(
                                sinceLoad.compareTo(retention) < 0 ? "FAILED WITHIN ITS HOLD" : "outlived its hold",
                                sinceLoad.toMillis(),
                                retention.toMillis(),
                                failed),
                failed);
    }

    private Table pick() {
        ThreadLocalRandom random = ThreadLocalRandom.current();
        int tables = fleet.tables().size();
        return fleet.tables()
                .get(random.nextInt(random.nextBoolean() ? Math.min(BUSIEST, tables) : tables))
                .table();
    }

    private static void expect(long expected, CloseableIterable<Record> rows) throws IOException {
        try (rows) {
            int read = Iterables.size(rows);
            Preconditions.checkState(read == expected, "read %s rows of %s", read, expected);
        }
    }
}
