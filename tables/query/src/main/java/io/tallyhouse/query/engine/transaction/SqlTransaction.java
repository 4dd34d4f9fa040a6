package io.tallyhouse.query.engine.transaction;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.ObjectArrays;
import com.google.common.hash.Hashing;
import io.tallyhouse.client.Tenant;
import io.tallyhouse.client.storage.Storage;
import io.tallyhouse.data.pruning.Filter;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.Summaries;
import io.tallyhouse.model.catalog.TablePaths;
import io.tallyhouse.model.upgrade.Change;
import io.tallyhouse.model.upgrade.Gate;
import io.tallyhouse.model.upgrade.Level;
import io.tallyhouse.query.engine.scan.PinnedTable;
import io.tallyhouse.query.engine.scan.Scans;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.ExpressionParser;
import org.apache.iceberg.expressions.Expressions;

/**
 * The transaction that a statement is part of, if any. The statement reads the transaction's snapshots with its earlier
 * writes, and adds to its state instead of committing. See journal/design/transactions.md.
 */
public final class SqlTransaction {
    /** The key in a snapshot's summary that names the statement which made it. */
    public static final String QUERY_ID = Summaries.QUERY_ID;

    private static final int MAX_PINS = 256;

    /** The state is stored with every statement, so past this a table counts as read whole. */
    private static final int MAX_FILTER_BYTES = 16 << 10;

    private static final String ALL_ROWS = "true";

    private final Gate gate;
    private final TransactionState before;
    private final TransactionState.Builder after;
    private final RowOrigins origins;
    private boolean isOpen;
    private boolean hasFailed;

    private final Set<TableIdentifier> redefined = new HashSet<>();
    private final Set<String> unnamedUuids = new HashSet<>();

    /** @param token empty if the statement commits by itself */
    public SqlTransaction(String token, Gate gate) {
        this.gate = gate;
        this.before = TransactionToken.parse(token);
        this.isOpen = !token.isEmpty() && !before.getCommitsByItself();
        this.origins = new RowOrigins(before);
        this.after = before.toBuilder();
    }

    /** For a read that belongs to none. */
    public static SqlTransaction none() {
        return new SqlTransaction("", Level.FIVE);
    }

    public Gate gate() {
        return gate;
    }

    public RowOrigins origins() {
        return origins;
    }

    public boolean isOpen() {
        return isOpen;
    }

    /** Whether later statements depend on what this one reads. */
    public boolean keepsReads() {
        return isOpen || before.getCommitsByItself();
    }

    /** Whether earlier statements used what this DDL changes. Starting over would then meet the same conflict. */
    public boolean hasUsedTarget(String targetUuid) {
        return redefined.stream().anyMatch(name -> dependsOn(name, targetUuid))
                || pins().keySet().stream().map(SourceKeys::name).anyMatch(redefined::contains);
    }

    /** Later statements must see what this one does to the table, so they take a new snapshot of it. */
    public void redefines(TableIdentifier name) {
        redefined.add(name);
    }

    /** The statement drops or renames this table, so another may rightly take its name. */
    public void unnames(String tableUuid) {
        unnamedUuids.add(tableUuid);
    }

    /** Whether earlier statements may have read a table of this name or UUID. */
    public boolean dependsOn(TableIdentifier name, String tableUuid) {
        return before.getHasUnknownReads()
                || hasRead(tableUuid)
                || before.getReadsMap().values().stream()
                        .anyMatch(read -> read.getNameList().equals(path(name)));
    }

    /** It is a conflict if earlier statements read another table under this name. */
    public void requireAsRead(TableIdentifier name, String tableUuid) {
        if (before.getReadsMap().values().stream()
                .anyMatch(read -> read.getNameList().equals(path(name))
                        && !read.getTableUuid().equals(tableUuid))) {
            throw Failure.CONFLICT.because(
                    "another table took the name %s after the transaction read it".formatted(name));
        }
    }

    /** DDL that found nothing to do outdates no snapshot. */
    public void changedNothing() {
        redefined.clear();
        unnamedUuids.clear();
    }

    /** Only what the statement read is kept. Its pins go, since its client may never take the token. */
    public void failed() {
        hasFailed = true;
        changedNothing();
        after.clear().mergeFrom(before).clearCommitsByItself();
    }

    /** No statement follows this one. */
    public void end() {
        isOpen = false;
    }

    /** Those that earlier statements took, by the keys of their sources. */
    public Map<String, String> pins() {
        return before.getPinsMap();
    }

    /** The table with what earlier statements wrote to it. */
    public PinnedTable view(PinnedTable table) {
        return hasWritten(table) ? table.overlaid(writesTo(table)::appliedTo) : table;
    }

    public void requireOnlyTarget(PinnedTable table) {
        if (before.hasWritten() && !hasWritten(table)) {
            throw Failure.UNSUPPORTED.because(
                    "a transaction can change only one table, and this one has changed %s; commit it before changing %s"
                            .formatted(writtenName(), table.name()));
        }
    }

    /** A worker of the last level would take a held delete file for data. */
    public int roomForDeleteFiles(PinnedTable table) {
        if (!isOpen) {
            return Integer.MAX_VALUE;
        }
        return gate.has(Change.HELD_DELETES) ? writesTo(table).roomForDeleteFiles() : 0;
    }

    /** Keeps a statement's change for COMMIT, and returns all that the transaction has changed. */
    public PendingWrites hold(
            PinnedTable table,
            List<? extends ContentFile<?>> added,
            List<String> removed,
            RowsTaken taken,
            Storage storage) {
        PendingWrites writes =
                writesTo(table).then(added, removed, gate.has(Change.STATED_DISCARDS) ? taken : RowsTaken.NONE);
        after.setWritten(origins.keptIn(writes.store(storage), table));
        return writes;
    }

    /**
     * Lets only one of COMMIT and ROLLBACK go on, if there are changes. Each writes its name to the same key, and the store
     * takes only the first.
     *
     * @param storages by a table's UUID
     */
    public void decide(String verb, Function<String, Storage> storages) {
        if (before.getHasEnded()) {
            throw Failure.EXPIRED.because(tooLate(verb));
        }
        if (!before.hasWritten()) {
            return;
        }
        WrittenTable written = before.getWritten();
        TableId table = TableId.parse(written.getTableUuid())
                .orElseThrow(() -> Failure.INVALID.because("the field transaction is not what a statement gave"));
        String path = "metadata/%s.decision".formatted(Hashing.sha256().hashString(written.getPinId(), UTF_8));
        try {
            storages.apply(written.getTableUuid()).put(TablePaths.uri(table, path), verb.getBytes(UTF_8));
        } catch (RequestException refused) {
            if (refused.failure() == Failure.ALREADY_EXISTS) {
                throw Failure.EXPIRED.because(tooLate(verb), refused);
            }
            // Nothing can land in a table that is gone.
            if (refused.failure() != Failure.NO_SUCH_TABLE) {
                throw refused;
            }
        }
    }

    private static String tooLate(String verb) {
        return "another COMMIT or ROLLBACK has ended this transaction, so %s came too late".formatted(verb);
    }

    /** What COMMIT has to land. */
    public Optional<PendingWrites> writes(Tenant tenant) {
        return before.hasWritten()
                ? Optional.of(writesTo(PinnedTable.resume(
                        tenant, writtenName(), before.getWritten().getPinId())))
                : Optional.empty();
    }

    /**
     * The table's rows that earlier statements depended on; empty if none read it. They may have read it under another
     * pin, before DDL or by another name. That counts as reading all rows, and is a conflict if those are out of date.
     */
    public Optional<Expression> rowsRead(PinnedTable table) {
        if (before.getHasUnknownReads()) {
            throw Failure.CONFLICT.because("an earlier statement was interrupted, so what it read cannot be checked");
        }
        requireAsRead(table.name(), table.uuid().toString());
        OptionalLong firstRead = before.getReadsMap().entrySet().stream()
                .filter(read -> !read.getKey().equals(table.pinId())
                        && read.getValue().getTableUuid().equals(table.uuid().toString()))
                .mapToLong(read -> read.getValue().getSnapshotId())
                .min();
        if (firstRead.isEmpty()) {
            return filters(table).stream().map(ExpressionParser::fromJson).reduce(Expressions::or);
        }
        table.requireUnchangedSince(
                firstRead.getAsLong(),
                snapshot -> before.getCommittedQueryIdsList()
                        .contains(snapshot.summary().getOrDefault(QUERY_ID, "")));
        return Optional.of(Expressions.alwaysTrue());
    }

    /**
     * The state once the statement has succeeded.
     *
     * @param tables those that later statements are to use too, by the keys of their sources
     */
    public String next(Map<String, PinnedTable> tables, Scans scans, UUID queryId) {
        if (!keepsReads()) {
            return "";
        }
        if (after.getId().isEmpty()) {
            after.setId(queryId.toString());
        }
        tables.forEach((key, table) -> {
            after.putPins(key, table.pinId());
            scans.rowsRead(table).ifPresent(rows -> noteRead(table, rows));
        });
        giveUpOutdatedPins();
        if (isOpen && after.getPinsCount() > MAX_PINS) {
            throw Failure.TOO_LARGE.because("a transaction can use at most %d tables".formatted(MAX_PINS));
        }
        return TransactionToken.of(after.build());
    }

    private void noteRead(PinnedTable table, Expression rows) {
        Set<String> filters = new LinkedHashSet<>(filters(table));
        filters.add(Filter.of(table.schema(), rows).toJson());
        RowsRead.Builder read = RowsRead.newBuilder()
                .setTableUuid(table.uuid().toString())
                .addAllName(path(table.name()))
                .setSnapshotId(table.snapshotId());
        after.putReads(table.pinId(), read.addAllFilters(filters).build());
        int bytes = after.getReadsMap().values().stream()
                .flatMap(each -> each.getFiltersList().stream())
                .mapToInt(String::length)
                .sum();
        if (filters.contains(ALL_ROWS) || bytes > MAX_FILTER_BYTES) {
            after.putReads(
                    table.pinId(), read.clearFilters().addFilters(ALL_ROWS).build());
        }
    }

    /** What was read of a redefined table stays on record, once for each table, with its earliest snapshot. */
    private void giveUpOutdatedPins() {
        Map.copyOf(after.getPinsMap()).forEach((key, pinId) -> {
            if (redefined.contains(SourceKeys.name(key)) || (hasFailed && !before.containsPins(key))) {
                RowsRead read = after.getReadsMap().get(pinId);
                after.removePins(key).removeReads(pinId);
                if (read != null) {
                    long earliest =
                            after.getReadsOrDefault(read.getTableUuid(), read).getSnapshotId();
                    after.putReads(
                            read.getTableUuid(),
                            read.toBuilder()
                                    .clearFilters()
                                    .setSnapshotId(Math.min(earliest, read.getSnapshotId()))
                                    .build());
                }
            }
        });
        Map.copyOf(after.getReadsMap()).forEach((key, read) -> {
            if (unnamedUuids.contains(read.getTableUuid())) {
                after.putReads(key, read.toBuilder().clearName().build());
            }
        });
    }

    private boolean hasRead(String tableUuid) {
        return before.getReadsMap().values().stream()
                .anyMatch(read -> read.getTableUuid().equals(tableUuid));
    }

    private static List<String> path(TableIdentifier name) {
        return List.of(ObjectArrays.concat(name.namespace().levels(), name.name()));
    }

    private List<String> filters(PinnedTable table) {
        return before.getReadsOrDefault(table.pinId(), RowsRead.getDefaultInstance())
                .getFiltersList();
    }

    public boolean hasWritten(PinnedTable table) {
        return before.getWritten().getPinId().equals(table.pinId());
    }

    private PendingWrites writesTo(PinnedTable table) {
        return hasWritten(table)
                ? PendingWrites.load(table, before.getWritten())
                : new PendingWrites(table, PendingFiles.getDefaultInstance());
    }

    private TableIdentifier writtenName() {
        return TableIdentifier.of(before.getWritten().getNameList().toArray(String[]::new));
    }
}
