package io.tallyhouse.bench.mixed;

import com.google.common.util.concurrent.MoreExecutors;
import io.tallyhouse.bench.data.EventFile;
import io.tallyhouse.bench.http.ObjectCall;
import io.tallyhouse.bench.load.Fleet;
import io.tallyhouse.bench.load.Leaders;
import io.tallyhouse.bench.load.Ledger;
import io.tallyhouse.bench.load.Plan;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.MetadataUpdate;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.UpdateRequirements;
import org.apache.iceberg.rest.requests.UpdateTableRequest;

/**
 * The stock engines. Iceberg's own code writes each append's manifest, list and request, but we send them: its HTTP and
 * S3 clients would resend, and cost more than the cluster does.
 */
final class Engines {
    private final Fleet fleet;
    private final Plan plan;
    private final Ledger ledger;
    private final Leaders nodes;
    private final Sightings sightings = new Sightings();
    private final long[] answeredNanos;
    /** A table has one engine. If its slow append overlapped its next, one of them would rightly lose. */
    private final Map<Integer, Lock> tables = new ConcurrentHashMap<>();

    Engines(Fleet fleet, Plan plan, Ledger ledger, Leaders nodes) {
        this.fleet = fleet;
        this.plan = plan;
        this.ledger = ledger;
        this.nodes = nodes;
        this.answeredNanos = new long[plan.commits()];
    }

    void run(Errand errand, int index, boolean inBurst) {
        Lock table = tables.computeIfAbsent(plan.commit(index).table(), _ -> new ReentrantLock(true));
        table.lock();
        try {
            append(errand, index, inBurst ? RequestKind.ENGINE_LOAD_IN_A_BURST : RequestKind.ENGINE_LOAD);
        } finally {
            table.unlock();
            boolean landed = ledger.snapshotId(index) > 0;
            errand.recordWhole(RequestKind.ENGINE_WHOLE_APPEND, landed);
            errand.recordWhole(inBurst ? RequestKind.APPEND_IN_A_BURST : RequestKind.APPEND_OUTSIDE_A_BURST, landed);
        }
    }

    long loadsSeen() {
        return sightings.count();
    }

    List<String> problems() {
        return sightings.problems(plan, ledger, index -> answeredNanos[index]).stream()
                .map(problem -> "engines' " + problem)
                .toList();
    }

    private void append(Errand errand, int index, RequestKind load) {
        Plan.Entry append = plan.commit(index);
        Fleet.Member member = fleet.tables().get(append.table());
        // An engine knows nothing of leaders.
        URI node = nodes.any();
        long askedNanos = errand.now();
        Loaded loaded = Loaded.from(errand, load, node, member);
        sightings.sawHead(append.table(), load, askedNanos, loaded.snapshotId());
        TableMetadata base = TableMetadataParser.fromJson(loaded.metadata());
        Snapshot snapshot = prepare(errand, loaded, base, plan.file(append, 0));
        List<MetadataUpdate> changes = TableMetadata.buildFrom(base)
                .setBranchSnapshot(snapshot, SnapshotRef.MAIN_BRANCH)
                .build()
                .changes();
        try {
            errand.change(
                    RequestKind.ENGINE_COMMIT,
                    node,
                    member.tenant(),
                    "POST",
                    member.tenant().route(member.table().name()),
                    new UpdateTableRequest(UpdateRequirements.forUpdateTable(base, changes), changes));
        } catch (Errand.Missed missed) {
            if (missed.isUnknown()) {
                ledger.giveUp(index);
            }
            throw missed;
        }
        answeredNanos[index] = errand.now();
        ledger.acknowledge(index, snapshot.sequenceNumber());
    }

    private static Snapshot prepare(Errand errand, Loaded loaded, TableMetadata base, EventFile file) {
        byte[] content = file.parquet();
        errand.send(RequestKind.ENGINE_UPLOAD, ObjectCall.put(loaded.keys(), file.location(base.location()), content));
        EngineTable table = new EngineTable(errand, base, loaded.keys());
        Snapshot snapshot = new BaseTable(table, base.uuid())
                .newFastAppend()
                .scanManifestsWith(MoreExecutors.newDirectExecutorService())
                .writeManifestsWith(MoreExecutors.newDirectExecutorService(), 1)
                .appendFile(file.dataFile(base.location(), content.length, base.spec()))
                .apply();
        table.uploadWrittenFiles();
        return snapshot;
    }
}
