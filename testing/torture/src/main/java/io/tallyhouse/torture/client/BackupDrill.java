package io.tallyhouse.torture.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Comparators;
import com.google.common.collect.Streams;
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
import io.tallyhouse.client.Tenant;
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
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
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
    private static final Duration LEAST_REST = Duration.ofSeconds(10);
    private static final int MOST_BACKUPS = 60;
    private static final long BYTES_PER_SECOND = 100L << 20;

    private record Expected(TenantCredentials tenant, String table) {}

    private record Made(String name, Span span, List<Expected> tables) {}

    private final Path directory;
    private final History history;
    private final Queue<Made> made = new ConcurrentLinkedQueue<>();
    private final CopyProgress progress = new CopyProgress(BYTES_PER_SECOND, _ -> {});
    private final List<Expected> tables = new ArrayList<>();
    private final long restUs;
    private long dueUs;

    /** Nothing is collected during a backup, and each takes room, so it rests longer after a slow one, and in a long run. */
    public BackupDrill(Path directory, History history, Duration runLength) {
        this.restUs = TimeUnit.MICROSECONDS.convert(Comparators.max(LEAST_REST, runLength.dividedBy(MOST_BACKUPS)));
        this.directory = directory;
        this.history = history;
    }

    public boolean hasBackup() {
        return !made.isEmpty();
    }

    /** Every backup from now on must have this table. Call it while none is running. */
    void expect(TenantCredentials tenant, String table) {
        tables.add(new Expected(tenant, table));
        dueUs = history.nowUs() + restUs;
    }

    /** A backup may fail while the cluster is unwell. One that ends must be whole. */
    void backUpIfDue(Admin admin) {
        long beginUs = history.nowUs();
        if (beginUs < dueUs) {
            return;
        }
        try (FileStorage files = new DirectoryStorage(directory)) {
            ClusterBackup.Result result = new ClusterBackup(new ClusterSteps(admin), files, LEASE, progress).run();
            made.add(new Made(result.backup(), history.since(beginUs), List.copyOf(tables)));
            if (!result.lostObjects().isEmpty()) {
                history.unexpected("a backup found objects lost: " + result);
            }
        } catch (RequestException failed) {
            if (!Set.of(Failure.UNAVAILABLE, Failure.UNKNOWN, Failure.EXPIRED).contains(failed.failure())) {
                throw failed;
            }
        } finally {
            long endUs = history.nowUs();
            dueUs = endUs + Math.max(restUs, endUs - beginUs);
        }
    }

    /** @param house a new cluster */
    public void restore(Tallyhouse house, String adminToken, PrintWriter out) throws IOException {
        Made chosen = made.stream()
                .max(Comparator.comparingLong(
                        backup -> backup.span().endUs() - backup.span().beginUs()))
                .orElseThrow(() -> new IllegalStateException("no backup was finished"));
        try (FileStorage files = new DirectoryStorage(directory)) {
            Repository repository = Repository.open(files);
            Backup backup = repository.choose(Optional.of(chosen.name()));
            new ClusterRestore(new ClusterSteps(house.admin(adminToken)), repository, backup, progress)
                    .run(false, _ -> {});
        }
        for (Expected expected : chosen.tables()) {
            read(house.tenant(expected.tenant()), expected.table(), chosen.span());
        }
        out.printf(
                Locale.ROOT,
                "Restored the slowest of %d backups, made from %.1f to %.1f s%n",
                made.size(),
                chosen.span().beginUs() / 1e6,
                chosen.span().endUs() / 1e6);
    }

    private void read(Tenant tenant, String name, Span backup) throws IOException {
        Table table = tenant.table(TableIdentifier.of(TorturedTable.NAMESPACE, name));
        try (Pin pin = table.pin();
                CloseableIterable<Record> rows = pin.rows()) {
            int[] ids = Streams.stream(rows)
                    .mapToInt(row -> ((Number) row.getField(EventFile.ID_COLUMN)).intValue())
                    .toArray();
            String uuid = table.uuid().toString();
            RowIds found = RowIds.of(IntStream.of(ids));
            if (Clients.WRITTEN_BY_SQL.contains(name)) {
                history.add(new HistoryEvent.Selected(backup, uuid, found, ids.length));
                return;
            }
            long snapshotId = idInTheOldCluster(tenant, table, pin.snapshotId());
            history.add(new HistoryEvent.HeadSeen(backup, "restored", uuid, snapshotId));
            history.add(new HistoryEvent.RowsSeen(backup, uuid, "restore", snapshotId, found, ids.length));
        }
    }

    /** The new cluster may have compacted the table already, which changes no row but skips many ids. */
    private static long idInTheOldCluster(Tenant tenant, Table table, long snapshotId) {
        JsonNode firstSkipped =
                tenant.rest().get(tenant.route(table.name()).to("head")).at("/skipped-snapshot-ids/0/0");
        return firstSkipped.isMissingNode() ? snapshotId : Math.min(snapshotId, firstSkipped.asLong() - 1);
    }
}
