package io.tallyhouse.query.engine.write;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import com.google.common.collect.Streams;
import io.tallyhouse.client.Commit;
import io.tallyhouse.client.Tenant;
import io.tallyhouse.client.http.RestJson;
import io.tallyhouse.client.storage.Storage;
import io.tallyhouse.data.columns.TypeChanges;
import io.tallyhouse.model.Failure;
import io.tallyhouse.query.engine.Change;
import io.tallyhouse.query.engine.sandbox.Sandbox;
import io.tallyhouse.query.engine.scan.PinnedTable;
import io.tallyhouse.query.engine.scan.Scans;
import io.tallyhouse.query.engine.transaction.RowsTaken;
import io.tallyhouse.query.engine.transaction.SqlTransaction;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Supplier;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileContent;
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
    public static final int MAX_REMOVED_FILES = 100_000;

    /** The table's writers wait for most of a second while a commit that names so many lands. */
    private static final int MOST_EMPTIED_BY_NAME = 10_000;

    private static final int MAX_NEW_DELETE_FILES = 10_000;

    /** Half of what a scan can read. */
    private static final int MAX_TABLES_DELETE_FILES = 50_000;

    public static void requireRemovable(long files) {
        if (files > MAX_REMOVED_FILES) {
            throw Failure.TOO_LARGE.because(
                    "a statement can replace at most 100,000 files; change fewer rows at a time, or delete whole partitions outside a transaction");
        }
    }

    /** Delete files too. */
    private static List<String> allFiles(PinnedTable table) {
        List<String> locations = firstFiles(table, MAX_REMOVED_FILES);
        requireRemovable(locations.size());
        return locations;
    }

    /** One more than {@code most}, if the table has that many. */
    private static List<String> firstFiles(PinnedTable table, int most) {
        return Streams.stream(table.files(Expressions.alwaysTrue()))
                .limit(most + 1L)
                .map(listed -> listed.file().location())
                .toList();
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
        return commitOrHold(table, scans.rowsRead(table), files, List.of(), rowsIn(files), RowsTaken.NONE);
    }

    /** For a statement that has consumed rows, and has nothing to write for them. */
    public Supplier<Change> moveOffsets(PinnedTable table) {
        return commitOrHold(table, scans.rowsRead(table), List.of(), List.of(), 0, RowsTaken.NONE);
    }

    /** It replaces every row of the pinned snapshot, as if it had read them. Rows appended blindly since then stay. */
    public Supplier<Change> overwrite(PinnedTable table, Optional<String> query) {
        List<String> removed = allFiles(table);
        List<DataFile> files = write(query, Destination.of(table));
        return commitOrHold(
                table, Optional.of(Expressions.alwaysTrue()), files, removed, rowsIn(files), RowsTaken.WHOLE_FILES);
    }

    public Supplier<Change> empty(PinnedTable table, long rows) {
        if (!transaction.isOpen() && firstFiles(table, MOST_EMPTIED_BY_NAME).size() > MOST_EMPTIED_BY_NAME) {
            return removePartitions(table, "true", rows);
        }
        return edit(table, Optional.empty(), table.schema(), List.of(), allFiles(table), rows);
    }

    /** The catalog finds the files, so there may be any number. */
    public Supplier<Change> removePartitions(PinnedTable table, String filterJson, long rows) {
        return () -> {
            ObjectNode body = RestJson.MAPPER
                    .createObjectNode()
                    .put("table-uuid", table.uuid().toString())
                    .put("read-snapshot-id", table.snapshotId())
                    .put(
                            "unedited-since",
                            table.lastHarmlessEdit(scans.rowsRead(table).orElseThrow()))
                    .put("filter-schema-id", table.schema().schemaId())
                    .putRawValue("filter", new RawValue(filterJson));
            summary(table).forEach(body.putObject("summary")::put);
            return StatementCommits.post(tenant.route(table.name()).to(StatementCommits.REMOVE_PARTITIONS), body)
                    .setWritesRows(true)
                    .setRows(rows)
                    .build();
        };
    }

    /** @param columns the query's, which may end with the rows' numbers */
    public Supplier<Change> edit(
            PinnedTable table,
            Optional<String> query,
            Schema columns,
            List<DeleteFile> deletes,
            List<String> removed,
            long rowsChanged) {
        List<ContentFile<?>> added = new ArrayList<>(deletes);
        added.addAll(write(query, Destination.of(table).with(columns)));
        RowsTaken taken = new RowsTaken(rowsChanged, transaction.isOpen() && leavesNoRow(table, added, removed));
        return commitOrHold(table, scans.rowsRead(table), added, removed, rowsChanged, taken);
    }

    private static boolean leavesNoRow(PinnedTable table, List<ContentFile<?>> added, List<String> removed) {
        Set<String> gone = Set.copyOf(removed);
        return !gone.isEmpty()
                && added.isEmpty()
                && Streams.stream(table.files(Expressions.alwaysTrue()))
                        .map(listed -> listed.file())
                        .allMatch(file -> file.content() != FileContent.DATA || gone.contains(file.location()));
    }

    /** How many the statement may add. Its other files must be written anew. */
    public int roomForDeleteFiles(PinnedTable table) {
        long present = head(table).required("total-delete-files").asLong();
        return Math.min(
                Math.clamp(MAX_TABLES_DELETE_FILES - present, 0, MAX_NEW_DELETE_FILES),
                transaction.roomForDeleteFiles(table));
    }

    public PositionDeletes positionDeletes(PinnedTable table) {
        return new PositionDeletes(
                table, StatementCommits.storage(tenant, table.uuid().toString()));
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
            return now.commit(files, readsItself, queryId, transaction.origins().summaryOver(table.offsets()))
                    .build();
        };
    }

    public void decideTransaction(String verb) {
        transaction.decide(verb, tableUuid -> StatementCommits.storage(tenant, tableUuid));
    }

    /** Lands all that the transaction has held back. */
    public Supplier<Change> commitTransaction() {
        return transaction
                .writes(tenant)
                .map(all -> commit(
                        all.table(), transaction.rowsRead(all.table()), all.added(), all.removed(), 0, all.taken()))
                .orElse(Change::getDefaultInstance);
    }

    private List<DataFile> write(Optional<String> query, Destination destination) {
        return query.map(rows -> write(rows, destination)).orElse(List.of());
    }

    private Supplier<Change> commitOrHold(
            PinnedTable table,
            Optional<Expression> read,
            List<? extends ContentFile<?>> added,
            List<String> removed,
            long rows,
            RowsTaken taken) {
        if (!transaction.isOpen() || changesNothing(table, added, removed)) {
            return commit(table, read, added, removed, rows, taken);
        }
        Storage storage = StatementCommits.storage(tenant, table.uuid().toString());
        requireRemovable(transaction
                .hold(table, added, removed, taken, storage)
                .removed()
                .size());
        return Change.newBuilder().setRows(rows)::build;
    }

    /** @param read the table's rows that the change depends on; empty for a blind append */
    private Supplier<Change> commit(
            PinnedTable table,
            Optional<Expression> read,
            List<? extends ContentFile<?>> added,
            List<String> removed,
            long rows,
            RowsTaken taken) {
        if (changesNothing(table, added, removed)) {
            return Change::getDefaultInstance;
        }
        long dataFiles = added.stream()
                .filter(file -> file.content() == FileContent.DATA)
                .count();
        Commit commit = removed.isEmpty() && dataFiles == added.size()
                ? Commit.append(added)
                : (dataFiles == 0 ? Commit.delete(added, removed) : Commit.overwrite(added, removed))
                        .readAt(table.snapshotId());
        return () -> {
            Commit fitting = (removed.isEmpty() || !transaction.origins().keepsNumbers(table)
                            ? commit
                            : commit.keepingRowNumbers())
                    .onSchema(fittingSchemaId(table));
            return propose(
                    table,
                    read.map(table::lastHarmlessEdit)
                            .map(fitting::uneditedSince)
                            .orElse(fitting),
                    rows,
                    dataFiles == 0 || removed.isEmpty() ? RowsTaken.NONE : taken);
        };
    }

    private boolean changesNothing(PinnedTable table, List<?> added, List<String> removed) {
        return added.isEmpty() && removed.isEmpty() && !transaction.origins().movesOffsets(table);
    }

    private Map<String, String> summary(PinnedTable table) {
        Map<String, String> summary = new HashMap<>(transaction.origins().summary(table));
        summary.put(SqlTransaction.QUERY_ID, queryId.toString());
        return summary;
    }

    private Change propose(PinnedTable table, Commit commit, long rows, RowsTaken taken) {
        Map<String, String> summary = summary(table);
        summary.putAll(taken.summary(table.snapshotId()));
        PartitionSpec spec = table.spec();
        return StatementCommits.post(
                        tenant.route(table.name()).to("commits"),
                        commit.withSummary(summary).toJson(table.uuid(), _ -> spec))
                .setStoredBody(Destination.of(table).forLargeBody())
                .setWritesRows(true)
                .setRows(rows)
                .build();
    }

    private JsonNode head(PinnedTable table) {
        return tenant.rest().get(tenant.route(table.name()).to("head"));
    }

    /** Ingest adds columns as it goes, and that must not cost a long write its work. Nor need a rename. */
    private int fittingSchemaId(PinnedTable table) {
        JsonNode head = head(table);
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
