package io.tallyhouse.torture.client;

import com.google.common.collect.Streams;
import com.google.common.util.concurrent.Uninterruptibles;
import io.tallyhouse.backup.ClusterBackup;
import io.tallyhouse.backup.ClusterRestore;
import io.tallyhouse.backup.ClusterSteps;
import io.tallyhouse.backup.CopyProgress;
import io.tallyhouse.backup.repository.Backup;
import io.tallyhouse.backup.repository.DirectoryStorage;
import io.tallyhouse.backup.repository.FileStorage;
import io.tallyhouse.backup.repository.Repository;
import io.tallyhouse.bench.data.EventFile;
import io.tallyhouse.client.Admin;
import io.tallyhouse.client.Pin;
import io.tallyhouse.client.Table;
import io.tallyhouse.client.Tallyhouse;
import io.tallyhouse.client.TenantCredentials;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.torture.history.History;
import io.tallyhouse.torture.history.HistoryEvent;
import io.tallyhouse.torture.history.RowIds;
import io.tallyhouse.torture.history.Span;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.io.CloseableIterable;

/**
 * Backs the cluster up again and again while it is struck, and then restores the backup that took longest. What the
 * restored tables show goes in the record as a read during that backup, so it is judged like any other.
 */
public final class BackupDrill {
    private static final Duration LEASE = Duration.ofSeconds(20);
    private static final Duration REST = Duration.ofSeconds(5);
    private static final long BYTES_PER_SECOND = 100L << 20;

    private record Made(String name, Span span) {}

    private final Path directory;
    private final History history;
    private final Queue<Made> made = new ConcurrentLinkedQueue<>();
    private final CopyProgress progress = new CopyProgress(BYTES_PER_SECOND, _ -> {});

    public BackupDrill(Path directory, History history) {
        this.directory = directory;
        this.history = history;
    }

    /** A backup may fail while the cluster is unwell. One that ends must be whole. */
    void backUp(Admin admin) {
        Uninterruptibles.sleepUninterruptibly(REST);
        long beginUs = history.nowUs();
        try (FileStorage files = new DirectoryStorage(directory)) {
            ClusterBackup.Result result = new ClusterBackup(new ClusterSteps(admin), files, LEASE, progress).run();
            made.add(new Made(result.backup(), history.since(beginUs)));
            if (!result.lostObjects().isEmpty()) {
                history.unexpected("a backup found objects lost: " + result);
            }
        } catch (RequestException failed) {
            if (!Set.of(Failure.UNAVAILABLE, Failure.UNKNOWN, Failure.EXPIRED).contains(failed.failure())) {
                throw failed;
            }
        }
    }

    /** @param house a new cluster */
    public void restore(Tallyhouse house, String adminToken, List<TenantCredentials> tenants, PrintWriter out)
            throws IOException {
        Made chosen = made.stream()
                .max(Comparator.comparingLong(
                        backup -> backup.span().endUs() - backup.span().beginUs()))
                .orElseThrow(() -> new IllegalStateException("no backup was finished"));
        try (FileStorage files = new DirectoryStorage(directory)) {
            Repository repository = Repository.open(files);
            Backup backup = repository.choose(Optional.of(chosen.name()));
            var _ = new ClusterRestore(new ClusterSteps(house.admin(adminToken)), repository, backup, progress)
                    .run(false);
        }
        for (TenantCredentials credentials : tenants) {
            for (String name : List.of(Clients.BUSY, Clients.SHARED)) {
                read(house.tenant(credentials).table(TableIdentifier.of(TorturedTable.NAMESPACE, name)), chosen.span());
            }
        }
        out.printf(Locale.ROOT, "Restored the slowest of %d backups, made at %s%n", made.size(), chosen.span());
    }

    private void read(Table table, Span backup) throws IOException {
        try (Pin pin = table.pin();
                CloseableIterable<Record> rows = pin.rows()) {
            int[] ids = Streams.stream(rows)
                    .mapToInt(row -> ((Number) row.getField(EventFile.ID_COLUMN)).intValue())
                    .toArray();
            String uuid = table.uuid().toString();
            history.add(new HistoryEvent.HeadSeen(backup, "restored", uuid, pin.snapshotId()));
            history.add(new HistoryEvent.RowsSeen(
                    backup, uuid, "restore", pin.snapshotId(), RowIds.of(IntStream.of(ids)), ids.length));
        }
    }
}
