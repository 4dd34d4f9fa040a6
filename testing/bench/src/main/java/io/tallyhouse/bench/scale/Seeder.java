package io.tallyhouse.bench.scale;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import io.tallyhouse.bench.data.EventEntries;
import io.tallyhouse.bench.data.EventFile;
import io.tallyhouse.bench.load.Parallel;
import io.tallyhouse.bench.load.Plan;
import io.tallyhouse.catalog.client.names.Names.Kind;
import io.tallyhouse.catalog.protocol.TenantAccount;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.Commit;
import io.tallyhouse.model.catalog.DefinitionChange;
import io.tallyhouse.model.catalog.Definitions;
import io.tallyhouse.model.catalog.Operation;
import io.tallyhouse.model.catalog.RequestKey;
import io.tallyhouse.model.catalog.SnapshotDraft;
import io.tallyhouse.model.catalog.TableName;
import io.tallyhouse.model.catalog.TableRef;
import java.time.Duration;
import java.util.Collections;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SortOrder;

/** Makes the rows that months of ordinary requests would leave, with far fewer log entries. Thread-safe. */
final class Seeder {
    static final int COLUMNS = 10;
    static final String NAMESPACE = "seeded";

    /** Few enough that the shard lands a commit in one step. */
    private static final int FILES_PER_COMMIT = 500;

    private static final int SNAPSHOTS_PER_COMMIT = 1000;
    private static final int MAX_ROWS = 100_000;

    /** A dropped table's rows outlast its write credentials, which keeps them however short request keys are. */
    private static final Duration TOMBSTONE_LIFE = Duration.ofDays(1);

    private static final Duration RESEND_LIMIT = Duration.ofMinutes(2);
    private static final Duration RESEND_PAUSE = Duration.ofMillis(250);
    private static final Schema SCHEMA = EventFile.schema(COLUMNS);
    private static final EventEntries ENTRIES = new EventEntries(SCHEMA);

    /** Compaction would find the files missing, and expiry would shrink the catalog that is being measured. */
    private static final DefinitionChange DEFINITION = Definitions.first(
            SCHEMA,
            EventFile.spec(SCHEMA),
            SortOrder.unsorted(),
            Map.of("compaction.enabled", "false", "history.expire.max-snapshots-to-keep", "1000000000"));

    /** Its files' events end just before the timed commits' begin. */
    record History(int snapshots, int filesPerSnapshot, Duration betweenFiles) {}

    private interface Request<T> {
        T send(Optional<RequestKey> key);
    }

    private final CatalogPeer peer;

    /** Each such commit holds its shard for milliseconds, and the callers' other requests wait behind them. */
    private final Semaphore repeating = new Semaphore(Parallel.callers(), true);

    Seeder(CatalogPeer peer) {
        this.peer = peer;
    }

    void addTable(TenantAccount tenant, String name, History history) {
        TableRef table = TableRef.byId(create(tenant, name));
        int snapshotsPerCommit = Math.max(1, FILES_PER_COMMIT / history.filesPerSnapshot());
        for (int base = 0; base < history.snapshots(); base += snapshotsPerCommit) {
            Commit.Builder builder = Commit.newBuilder().setBaseSnapshotId(base);
            for (int index = base; index < Math.min(history.snapshots(), base + snapshotsPerCommit); index++) {
                builder.addSnapshots(snapshot(history, index)).addKeys(newKey());
            }
            // Without these, each file would be looked up and have its footer read.
            builder.addAllKnownUploads(builder.getSnapshotsList().stream()
                    .flatMap(snapshot -> snapshot.getAddList().stream())
                    .map(file -> ImaginedStore.upload(file.getPath()))
                    .toList());
            Commit commit = builder.build();
            insist(_ -> peer.catalog().commits().commit(table, commit));
        }
    }

    /** Commits that snapshot again and again, until the head has the last id. */
    void repeat(TableId table, SnapshotDraft snapshot, long headId, long lastId) {
        for (long base = headId; base < lastId; base += SNAPSHOTS_PER_COMMIT) {
            Commit commit = Commit.newBuilder()
                    .setBaseSnapshotId(base)
                    .addAllSnapshots(Collections.nCopies((int) Math.min(SNAPSHOTS_PER_COMMIT, lastId - base), snapshot))
                    .addKeys(newKey())
                    .build();
            repeating.acquireUninterruptibly();
            try {
                insist(_ -> peer.catalog().commits().commit(TableRef.byId(table), commit));
            } finally {
                repeating.release();
            }
        }
    }

    void addDroppedTable(TenantAccount tenant, String name) {
        TableRef table = TableRef.byId(create(tenant, name));
        insist(_ -> peer.catalog().commits().allowWrites(table, TOMBSTONE_LIFE));
        insist(key -> {
            peer.home().names().drop(tenant, Kind.TABLE, named(name), key);
            return name;
        });
    }

    private TableId create(TenantAccount tenant, String name) {
        return insist(key -> peer.home().names().create(tenant, Kind.TABLE, named(name), _ -> DEFINITION, key));
    }

    private static TableName named(String name) {
        return TableName.newBuilder().addNamespace(NAMESPACE).setName(name).build();
    }

    /** Names, counts and bounds are random, since regular ones would compress far better than real ones. */
    private static SnapshotDraft snapshot(History history, int index) {
        RandomGenerator random = ThreadLocalRandom.current();
        SnapshotDraft.Builder snapshot = SnapshotDraft.newBuilder().setOperation(Operation.APPEND);
        for (int ordinal = 0; ordinal < history.filesPerSnapshot(); ordinal++) {
            long filesLeft = (long) (history.snapshots() - index) * history.filesPerSnapshot() - ordinal;
            long timeMicros =
                    Plan.startOfDayMicros(0) - filesLeft * TimeUnit.MICROSECONDS.convert(history.betweenFiles());
            EventFile file =
                    new EventFile(random.nextInt(Integer.MAX_VALUE), timeMicros, COLUMNS, random.nextInt(1, MAX_ROWS));
            String path = "data/" + new UUID(random.nextLong(), random.nextLong()) + ".parquet";
            snapshot.addAdd(ENTRIES.describe(file, path, ImaginedStore.sizeBytes(path)));
        }
        return snapshot.build();
    }

    private static RequestKey newKey() {
        RandomGenerator random = ThreadLocalRandom.current();
        UUID key = new UUID(System.currentTimeMillis() << 16 | 0x7000 | random.nextInt(0x1000), random.nextLong());
        return RequestKey.newBuilder()
                .setKey(key.toString())
                .setFingerprint(random.nextLong())
                .build();
    }

    /** Seeding saturates the cluster on purpose, so some requests time out. */
    private static <T> T insist(Request<T> request) {
        Optional<RequestKey> key = Optional.of(newKey());
        for (Stopwatch waited = Stopwatch.createStarted(); ; Uninterruptibles.sleepUninterruptibly(RESEND_PAUSE)) {
            try {
                return request.send(key);
            } catch (RequestException failed) {
                boolean passing = failed.failure() == Failure.UNAVAILABLE || failed.failure() == Failure.UNKNOWN;
                if (!passing || waited.elapsed().compareTo(RESEND_LIMIT) > 0) {
                    throw failed;
                }
            }
        }
    }
}
