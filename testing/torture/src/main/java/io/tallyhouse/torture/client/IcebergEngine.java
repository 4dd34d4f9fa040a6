package io.tallyhouse.torture.client;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import io.tallyhouse.client.http.Nodes;
import io.tallyhouse.client.http.Renewing;
import io.tallyhouse.client.http.RestJson;
import io.tallyhouse.client.storage.Storage;
import io.tallyhouse.client.storage.StorageKeys;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.torture.history.History;
import io.tallyhouse.torture.history.HistoryEvent;
import io.tallyhouse.torture.history.HistoryEvent.Answered;
import io.tallyhouse.torture.history.HistoryEvent.HeadSeen;
import io.tallyhouse.torture.history.HistoryEvent.Sent;
import io.tallyhouse.torture.history.HistoryEvent.Terms;
import io.tallyhouse.torture.history.RowIds;
import io.tallyhouse.torture.history.Span;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.iceberg.AppendFiles;
import org.apache.iceberg.BaseTransaction;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.Transaction;
import org.apache.iceberg.catalog.SessionCatalog;
import org.apache.iceberg.exceptions.CommitFailedException;
import org.apache.iceberg.rest.HTTPClient;
import org.apache.iceberg.rest.RESTSessionCatalog;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Iceberg's own REST client, on one node. */
final class IcebergEngine implements AutoCloseable {
    static {
        // It logs a stack trace for each fault that it meets.
        ((Logger) LoggerFactory.getLogger("org.apache.iceberg")).setLevel(Level.ERROR);
    }

    private final Caller caller;
    private final TorturedTable table;
    private final String node;
    private final Nodes fronts = new Nodes(Clients.TIMEOUTS);
    private final RESTSessionCatalog catalog;

    IcebergEngine(Caller caller, TorturedTable table, Address node) {
        this.caller = caller;
        this.table = table;
        this.node = node.id();
        this.catalog = new RESTSessionCatalog(
                config -> HTTPClient.builder(config).uri(node.url()).build(),
                (_, properties) -> new EngineFiles(storageFrom(properties)));
        catalog.initialize(
                "torture",
                Map.of(
                        "uri",
                        node.url().toString(),
                        "warehouse",
                        caller.tenant().name(),
                        "token",
                        caller.tenant().token(),
                        "oauth2-server-uri",
                        node.url() + "/v1/oauth/tokens",
                        "token-refresh-enabled",
                        "false",
                        "rest.auth.type",
                        "oauth2",
                        "rest-metrics-reporting-enabled",
                        "false",
                        "rest.client.socket-timeout-ms",
                        "10000"));
    }

    void append() {
        List<DataFile> files = List.of(table.uploadRow(), table.uploadRow());
        unlessDown(() -> {
                    Transaction transaction = load().newTransaction();
                    AppendFiles append = keyedAppend(transaction);
                    files.forEach(append::appendFile);
                    append.commit();
                    return transaction;
                })
                .ifPresent(transaction -> commit(
                        transaction,
                        Terms.OVER_COMPACTION,
                        table.rowsIn(files.stream().map(DataFile::location)),
                        RowIds.NONE));
    }

    /** Puts one row in place of those that it loaded. Any that have landed since must stop it. */
    void replace() {
        DataFile file = table.uploadRow();
        ListedPages head = ListedPages.fetch(caller, table.route("/files"));
        RowIds discarded = table.rowsIn(head.data().stream().map(ListedPages.File::location));
        unlessDown(() -> {
                    Transaction transaction = catalog.buildTable(
                                    SessionCatalog.SessionContext.createEmpty(),
                                    table.handle().name(),
                                    TorturedTable.SCHEMA)
                            .withPartitionSpec(TorturedTable.SPEC)
                            .withProperties(TorturedTable.UNCOMPACTED)
                            .replaceTransaction();
                    keyedAppend(transaction).appendFile(file).commit();
                    return transaction;
                })
                .filter(transaction -> head.last().isSuccess()
                        && transaction.table().currentSnapshot().sequenceNumber() == head.snapshotId() + 1)
                .ifPresent(transaction -> {
                    caller.rest(500);
                    commit(transaction, Terms.BASE, table.rowsIn(Stream.of(file.location())), discarded);
                });
    }

    /** Plans a scan from the rendered manifests, some time after the load that holds them. */
    void scan() {
        History history = caller.history();

        long beginUs = history.nowUs();
        unlessDown(this::load)
                .filter(loaded -> loaded.currentSnapshot() != null)
                .ifPresent(loaded -> {
                    long snapshotId = loaded.currentSnapshot().sequenceNumber();
                    history.add(new HeadSeen(history.since(beginUs), node, table.id(), snapshotId));
                    Keeper hold = new Keeper(
                            caller,
                            table,
                            "iceberg",
                            snapshotId,
                            beginUs + TimeUnit.MICROSECONDS.convert(Clients.HOLD),
                            ((EngineFiles) loaded.io()).storage().keys());
                    caller.rest(3_000);
                    List<FileScanTask> tasks = new ArrayList<>();
                    try {
                        loaded.newScan().planFiles().forEach(tasks::add);
                    } catch (RuntimeException failure) {
                        if (!Patient.isOutage(failure)) {
                            hold.failed(history.since(beginUs), failure.toString());
                        }
                        return;
                    }
                    hold.read(
                            tasks.stream().map(task -> listed(task.file())).toList(),
                            tasks.stream()
                                    .flatMap(task -> task.deletes().stream())
                                    .map(IcebergEngine::listed)
                                    .distinct()
                                    .toList(),
                            Keeper.SAMPLE);
                });
    }

    @Override
    public void close() throws IOException {
        fronts.close();
        catalog.close();
    }

    private static AppendFiles keyedAppend(Transaction transaction) {
        return transaction
                .newFastAppend()
                .set(SnapshotLog.KEY, UUID.randomUUID().toString());
    }

    /** A transaction moves to a newer base when it commits, so it is recorded afterwards, with the snapshot that it built. */
    private void commit(Transaction transaction, Terms ifOvertaken, RowIds added, RowIds removed) {
        History history = caller.history();
        long beginUs = history.nowUs();
        String key = Objects.requireNonNull(
                transaction.table().currentSnapshot().summary().get(SnapshotLog.KEY));
        int status = 200;
        String complaint = "";
        try {
            transaction.commitTransaction();
        } catch (RuntimeException failure) {
            status = failure instanceof CommitFailedException ? 409 : HistoryEvent.SILENCE;
            complaint = failure.toString();
        }
        Span span = history.since(beginUs);
        Snapshot built = transaction.table().currentSnapshot();
        table.snapshots().update(caller, table);
        long snapshotId = status == 200
                ? whereItLanded(
                        key,
                        ((BaseTransaction) transaction)
                                .underlyingOps()
                                .current()
                                .snapshot(built.snapshotId()))
                : built.sequenceNumber();
        Terms terms = snapshotId == built.sequenceNumber() ? Terms.BASE : ifOvertaken;
        history.add(new Sent(
                span, table.id(), key, "iceberg", terms, built.sequenceNumber() - 1, added, removed, List.of()));
        history.add(new Answered(span, node, key, status, status == 200 ? snapshotId : 0, complaint));
    }

    /** The reply may lack a snapshot that has expired already, but some list of the table's snapshots must have had it. */
    private long whereItLanded(String key, @Nullable Snapshot replied) {
        long listed = table.snapshots()
                .idOf(key)
                .orElseThrow(() -> new IllegalStateException(
                        "the commit %s of %s was acknowledged, but never listed".formatted(key, table.id())));
        if (replied != null && replied.sequenceNumber() != listed) {
            caller.history()
                    .unexpected("the commit %s of %s was acknowledged as %d, but listed as %d"
                            .formatted(key, table.id(), replied.sequenceNumber(), listed));
        }
        return listed;
    }

    /** The credentials that came with a load, never renewed: they are promised to last as long as its hold. */
    private Storage storageFrom(Map<String, String> config) {
        Supplier<StorageKeys> keys = () -> StorageKeys.parse(
                RestJson.MAPPER.valueToTree(Map.of("storage-credentials", List.of(Map.of("config", config)))));
        return new Storage(fronts, new Renewing<>(keys, StorageKeys::remainingLife));
    }

    private org.apache.iceberg.Table load() {
        return catalog.loadTable(
                SessionCatalog.SessionContext.createEmpty(), table.handle().name());
    }

    /** The call begins with a load, whose credentials may run out only once its hold has, by the record's clock. */
    private <T> Optional<T> unlessDown(Supplier<T> call) {
        long holdEndUs = caller.history().nowUs() + TimeUnit.MICROSECONDS.convert(Clients.HOLD);
        try {
            return Optional.of(call.get());
        } catch (RuntimeException failure) {
            boolean outlivedHold = failure instanceof RequestException refusal
                    && refusal.failure() == Failure.EXPIRED
                    && caller.history().nowUs() >= holdEndUs;
            if (outlivedHold || Patient.isOutage(failure)) {
                return Optional.empty();
            }
            throw failure;
        }
    }

    private static ListedPages.File listed(ContentFile<?> file) {
        return new ListedPages.File(file.location(), file.dataSequenceNumber());
    }
}
