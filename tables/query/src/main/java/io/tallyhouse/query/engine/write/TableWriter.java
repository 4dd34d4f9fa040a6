package io.tallyhouse.query.engine.write;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Streams;
import io.tallyhouse.client.Commit;
import io.tallyhouse.client.Tenant;
import io.tallyhouse.client.storage.Storage;
import io.tallyhouse.data.columns.TypeChanges;
import io.tallyhouse.model.Failure;
import io.tallyhouse.query.engine.Change;
import io.tallyhouse.query.engine.sandbox.Sandbox;
import io.tallyhouse.query.engine.scan.PinnedTable;
import io.tallyhouse.query.engine.scan.Scans;
import io.tallyhouse.query.engine.transaction.SqlTransaction;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Supplier;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;

/** Uploads a query's rows as files, and proposes the commit that would add them. A query gives all columns, in order. */
public record TableWriter(Tenant tenant, Sandbox sandbox, Scans scans, UUID queryId, SqlTransaction transaction) {
    private static final int MAX_REMOVED_FILES = 100_000;

    public static void requireRemovable(long files) {
        if (files > MAX_REMOVED_FILES) {
            throw Failure.TOO_LARGE.because(
                    "a statement can replace at most 100,000 files; change fewer rows at a time");
        }
    }

    /** Delete files too. */
    public static List<String> allFiles(PinnedTable table) {
        List<String> locations = Streams.stream(table.files(Expressions.alwaysTrue()))
                .limit(MAX_REMOVED_FILES + 1)
                .map(listed -> listed.file().location())
                .toList();
        requireRemovable(locations.size());
        return locations;
    }

    static long rowsIn(List<DataFile> files) {
        return files.stream().mapToLong(DataFile::recordCount).sum();
    }

    public List<DataFile> write(String query, Destination destination) {
        return new Outputs(sandbox, destination, StatementCommits.storage(tenant, destination.tableUuid()))
                .write(query);
    }

    public Supplier<Change> append(PinnedTable table, String query) {
        List<DataFile> files = write(query, Destination.of(table));
        return commitOrHold(table, scans.rowsRead(table), files, List.of(), rowsIn(files));
    }

    /** It replaces every row of the pinned snapshot, as if it had read them. Rows appended blindly since then stay. */
    public Supplier<Change> overwrite(PinnedTable table, Optional<String> query) {
        List<String> removed = allFiles(table);
        List<DataFile> files = write(query, Destination.of(table));
        return commitOrHold(table, Optional.of(Expressions.alwaysTrue()), files, removed, rowsIn(files));
    }

    public Supplier<Change> rewrite(PinnedTable table, Optional<String> query, List<String> removed, long rowsChanged) {
        return commitOrHold(table, scans.rowsRead(table), write(query, Destination.of(table)), removed, rowsChanged);
    }

    /**
     * Replaces the table as it is at the commit. If the query read it, that must be as it was read, or else rows
     * or columns would be lost unseen.
     */
    public Supplier<Change> redefine(PinnedTable table, NewTable wanted, Optional<String> query, boolean readsItself) {
        Destination written = Redefinition.replace(tenant, table.name(), wanted).destination();
        List<DataFile> files = write(query, written);
        return () -> {
            Redefinition now = Redefinition.replace(tenant, table.name(), wanted);
            Destination wantedNow = now.destination();
            if (!wantedNow.tableUuid().equals(table.uuid().toString())
                    || !wantedNow.tableUuid().equals(written.tableUuid())
                    || !wantedNow.schema().sameSchema(written.schema())
                    || !wantedNow.spec().equals(written.spec())
                    || (readsItself && !now.replaces(table))) {
                throw Failure.CONFLICT.because(table.name() + " changed while its replacement was being made");
            }
            return now.commit(files, readsItself, queryId).build();
        };
    }

    public void decideTransaction(String verb) {
        transaction.decide(verb, tableUuid -> StatementCommits.storage(tenant, tableUuid));
    }

    /** Lands all that the transaction has held back. */
    public Supplier<Change> commitTransaction() {
        return transaction
                .writes(tenant)
                .map(all -> commit(all.table(), transaction.rowsRead(all.table()), all.added(), all.removed(), 0))
                .orElse(Change::getDefaultInstance);
    }

    private List<DataFile> write(Optional<String> query, Destination destination) {
        return query.map(rows -> write(rows, destination)).orElse(List.of());
    }

    private Supplier<Change> commitOrHold(
            PinnedTable table, Optional<Expression> read, List<DataFile> added, List<String> removed, long rows) {
        if (!transaction.isOpen() || (added.isEmpty() && removed.isEmpty())) {
            return commit(table, read, added, removed, rows);
        }
        Storage storage = StatementCommits.storage(tenant, table.uuid().toString());
        requireRemovable(
                transaction.hold(table, added, removed, storage).removed().size());
        return Change.newBuilder().setRows(rows)::build;
    }

    /** @param read the table's rows that the change depends on; empty for a blind append */
    private Supplier<Change> commit(
            PinnedTable table, Optional<Expression> read, List<DataFile> added, List<String> removed, long rows) {
        if (added.isEmpty() && removed.isEmpty()) {
            return Change::getDefaultInstance;
        }
        Commit commit = removed.isEmpty()
                ? Commit.append(added)
                : (added.isEmpty() ? Commit.delete(added, removed) : Commit.overwrite(added, removed))
                        .readAt(table.snapshotId());
        return () -> {
            Commit fitting = commit.onSchema(fittingSchemaId(table));
            return propose(
                    table,
                    read.map(table::lastHarmlessEdit)
                            .map(fitting::uneditedSince)
                            .orElse(fitting),
                    rows);
        };
    }

    private Change propose(PinnedTable table, Commit commit, long rows) {
        PartitionSpec spec = table.spec();
        return StatementCommits.post(
                        tenant.route(table.name()).to("commits"),
                        commit.withSummary(Map.of(SqlTransaction.QUERY_ID, queryId.toString()))
                                .toJson(table.uuid(), _ -> spec))
                .setStoredBody(Destination.of(table).forLargeBody())
                .setWritesRows(true)
                .setRows(rows)
                .build();
    }

    /** Ingest adds columns as it goes, and that must not cost a long write its work. Nor need a rename. */
    private int fittingSchemaId(PinnedTable table) {
        JsonNode head = tenant.rest().get(tenant.route(table.name()).to("head"));
        Schema now = SchemaParser.fromJson(head.required("schema"));
        Map<Integer, Types.NestedField> written =
                TypeUtil.indexById(table.schema().asStruct());
        boolean fits = head.required("table-uuid").asText().equals(table.uuid().toString())
                && written.values().stream().allMatch(field -> isSame(field, now.findField(field.fieldId())))
                && TypeChanges.canReadFiles(table.schema(), now);
        if (!fits) {
            throw Failure.CONFLICT.because("the columns of %s changed while the statement ran".formatted(table.name()));
        }
        return now.schemaId();
    }

    private static boolean isSame(Types.NestedField written, Types.@Nullable NestedField now) {
        Type type = written.type();
        return now != null
                && (type.isPrimitiveType()
                        ? type.equals(now.type())
                        : type.typeId() == now.type().typeId());
    }
}
