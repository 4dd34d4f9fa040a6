package io.tallyhouse.query.engine.statement;

import com.google.common.base.Splitter;
import com.google.common.base.Suppliers;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.query.engine.scan.ParallelSteps;
import io.tallyhouse.query.engine.scan.PinnedTable;
import io.tallyhouse.query.engine.scan.Scan;
import io.tallyhouse.query.engine.scan.ScanTask;
import io.tallyhouse.query.engine.scan.TableFile;
import io.tallyhouse.query.engine.syntax.Sql;
import io.tallyhouse.query.engine.write.PositionDeletes;
import io.tallyhouse.query.engine.write.TableWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.RowLevelOperationMode;

/**
 * The files that hold a statement's changed rows. A large one that loses few gets a delete file, and any other is written anew.
 * See journal/design/sql-edits.md.
 */
final class TouchedFiles {
    /** Writing a smaller one anew costs about what a delete file does, and leaves nothing for readers or compaction to do. */
    private static final long LARGE_BYTES = 1 << 20;

    private static final int MOST_PERCENT_DELETED = 10;

    /** Compaction merges them long before, unless it is off. */
    private static final int MOST_DELETE_FILES = 32;

    private static final int POSITIONS_AT_ONCE = 1_000_000;
    private static final int FILES_AT_ONCE = 8;

    private record Marked(TableFile data, long rows) {}

    private final StatementContext session;
    private final PinnedTable table;
    private final String edits;
    private final String mode;
    private final int specId;
    private final List<ScanTask> rewritten = new ArrayList<>();
    private final List<Marked> marked = new ArrayList<>();

    /**
     * @param edits the child's table that has the file and place of each changed row
     * @param modeProperty Iceberg's, by which a table can ask for one way whatever the sizes
     */
    TouchedFiles(StatementContext session, Scan scan, String edits, String modeProperty) {
        this.session = session;
        this.table = scan.table();
        this.edits = edits;
        this.mode = table.properties().getOrDefault(modeProperty, "");
        this.specId = table.spec().specId();
        Map<String, Long> changed = changedRows();
        Supplier<Integer> room = Suppliers.memoize(() -> session.writer().roomForDeleteFiles(table));
        long weight = 0;
        for (ScanTask task : changed.isEmpty() ? List.<ScanTask>of() : scan.tasks()) {
            Long rows = changed.remove(task.data().id().toString());
            if (rows == null) {
                continue;
            }
            if (isWorthMarking(task, rows) && marked.size() < room.get()) {
                marked.add(new Marked(task.data(), rows));
            } else {
                rewritten.add(task);
                weight += task.data().weight();
                TableWriter.requireRemovable(weight);
            }
        }
        if (!changed.isEmpty()) {
            throw new IllegalStateException("the snapshot no longer lists a file that was read from it");
        }
    }

    List<ScanTask> toRewrite() {
        return rewritten;
    }

    /** One for each of the other files. */
    List<DeleteFile> uploadDeletes() {
        List<DeleteFile> uploaded = new ArrayList<>();
        while (uploaded.size() < marked.size()) {
            List<Marked> batch = batchFrom(uploaded.size());
            PositionDeletes deletes = session.writer().positionDeletes(table);
            Map<String, String> places = placesIn(batch);
            uploaded.addAll(ParallelSteps.map(
                    batch,
                    FILES_AT_ONCE,
                    file -> deletes.upload(
                            file.data(),
                            Splitter.on(' ')
                                    .splitToStream(Objects.requireNonNull(
                                            places.get(file.data().id().toString())))
                                    .mapToLong(Long::parseLong)
                                    .sorted()
                                    .toArray())));
        }
        return uploaded;
    }

    private boolean isWorthMarking(ScanTask task, long rows) {
        FileEntry file = task.data().listed().entry();
        boolean isCommitted = file.getDataSequenceNumber() <= table.snapshotId();
        if (!isCommitted
                || file.getSpecId() != specId
                || task.data().weight() > 1
                || rows > POSITIONS_AT_ONCE
                || task.deletes().size() >= MOST_DELETE_FILES
                || is(RowLevelOperationMode.COPY_ON_WRITE)) {
            return false;
        }
        long deleted = rows
                + task.deletes().stream()
                        .map(delete -> delete.listed().entry())
                        .filter(delete -> !delete.getReferencedPath().isEmpty())
                        .mapToLong(FileEntry::getRecordCount)
                        .sum();
        return is(RowLevelOperationMode.MERGE_ON_READ)
                ? deleted < file.getRecordCount()
                : file.getSizeBytes() >= LARGE_BYTES && 100 * deleted < MOST_PERCENT_DELETED * file.getRecordCount();
    }

    private boolean is(RowLevelOperationMode asked) {
        return asked.modeName().equalsIgnoreCase(mode);
    }

    private List<Marked> batchFrom(int first) {
        int end = first;
        for (long rows = 0; end < marked.size() && rows + marked.get(end).rows() <= POSITIONS_AT_ONCE; end++) {
            rows += marked.get(end).rows();
        }
        return marked.subList(first, end);
    }

    private Map<String, Long> changedRows() {
        TableWriter.requireRemovable(
                Long.parseLong(session.sandbox().run("SELECT count(DISTINCT file_id) FROM " + edits)));
        Map<String, Long> rows = new HashMap<>();
        byFile("count(DISTINCT place)", "file_id IS NOT NULL")
                .forEach((id, count) -> rows.put(id, Long.parseLong(count)));
        return rows;
    }

    private Map<String, String> placesIn(List<Marked> files) {
        return byFile(
                "string_agg(DISTINCT CAST(place AS VARCHAR), ' ')",
                "file_id IN (%s)"
                        .formatted(Sql.list(
                                files,
                                file -> "'%s'::UUID".formatted(file.data().id()))));
    }

    private Map<String, String> byFile(String aggregate, String condition) {
        String query = """
                SELECT coalesce(string_agg(line, ';'), '')
                FROM (SELECT concat(file_id, '=', %s) AS line FROM %s WHERE %s GROUP BY file_id)""".formatted(aggregate, edits, condition);
        return Splitter.on(';')
                .omitEmptyStrings()
                .withKeyValueSeparator('=')
                .split(session.sandbox().run(query));
    }
}
