package io.tallyhouse.query.engine.statement;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Ascii;
import com.google.common.graph.Traverser;
import io.tallyhouse.data.pruning.Filter;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.catalog.RowNumbers;
import io.tallyhouse.query.engine.scan.PinnedTable;
import io.tallyhouse.query.engine.scan.ReadQuery;
import io.tallyhouse.query.engine.scan.Scan;
import io.tallyhouse.query.engine.scan.ScanTask;
import io.tallyhouse.query.engine.syntax.Name;
import io.tallyhouse.query.engine.syntax.NumberedTables;
import io.tallyhouse.query.engine.syntax.References;
import io.tallyhouse.query.engine.syntax.Sql;
import io.tallyhouse.query.engine.syntax.SqlTokens;
import io.tallyhouse.query.engine.write.TableWriter;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.types.Types;

/**
 * The table whose rows an UPDATE, DELETE or MERGE changes. Each of them becomes one query for its edits, which is run
 * once. The old rows then leave the {@link TouchedFiles}, and the new ones go into new files.
 */
record TargetTable(StatementContext session, PinnedTable table, String alias, Scan scan) {
    private static final String EDITS = Sql.hidden("edits");
    private static final String TOUCHED = Sql.hidden("touched");
    private static final String SPARED = Sql.hidden("spared");

    static TargetTable read(StatementContext session, SqlTokens tokens) {
        Name name = tokens.name();
        boolean hasAlias = tokens.accept("AS") || !(tokens.isEmpty() || tokens.peek("SET", "USING", "WHERE"));
        String alias = Sql.name(hasAlias ? tokens.identifier() : name.last());
        PinnedTable table = session.target(name, true);
        boolean withNumbers = NumberedTables.mayBeIn(tokens.source()) && table.hidesRowNumbers();
        return new TargetTable(session, table, alias, session.scans().declare(Binder.TARGET, table, true, withNumbers));
    }

    /** The same table, which the statement's expressions then cannot name. */
    TargetTable withHiddenAlias() {
        return new TargetTable(session, table, Sql.hidden("into"), scan);
    }

    /** For a FROM clause. */
    String relation() {
        return Binder.TARGET + " AS " + alias;
    }

    String oldValue(Types.NestedField column) {
        return alias + "." + Sql.name(column.name());
    }

    /** The start of a query for edits of the target's rows. It has no aliases, which the tenant's expressions would see. */
    String selectEdit(String edit) {
        return "SELECT %s.%s, %s.%s, %s".formatted(alias, ReadQuery.FILE, alias, ReadQuery.ROW, edit);
    }

    static String selectInsertion(String edit) {
        return "SELECT NULL::UUID, NULL::BIGINT, " + edit;
    }

    /** An edit is a struct with the row that takes the old one's place, which may be NULL. A NULL edit changes nothing. */
    static String edit(String newRow) {
        return "struct_pack(new_row := %s)".formatted(newRow);
    }

    /** @param modeProperty the table's property that may say how this kind of statement removes rows */
    StatementPlan apply(String with, String edits, String modeProperty) {
        return rewrite(load(with, edits), true, modeProperty);
    }

    /** Files whose rows all go are removed unread, and so are whole partitions with too many files to name. */
    StatementPlan delete(String with, String edits) {
        scan.spareWholeFilesUpTo(TableWriter.MAX_REMOVED_FILES);
        String bound = load(with, edits);
        Optional<Filter> whole = session.writer().transaction().isOpen()
                ? Optional.empty()
                : scan.wholePartitionsOver(TableWriter.MAX_REMOVED_FILES);
        if (whole.isEmpty()) {
            return rewrite(bound, false, TableProperties.DELETE_MODE);
        }
        long rows = scan.statedRows()
                .orElseGet(() -> Long.parseLong(session.sandbox().run("SELECT count(*) FROM (%s)".formatted(bound))));
        return new StatementPlan.Write(
                session.writer().removePartitions(table, whole.get().toJson(), rows));
    }

    private String load(String with, String edits) {
        String bound = session.bind("%s FROM (%s) AS edits(file_id, place, edit)".formatted(with, edits));
        refuseWholeRows(Sql.json(session.sandbox().run(References.treeOf(edits))));
        session.load(bound);
        return bound;
    }

    /** @param writesRows false if every new row is NULL, so that it does not matter how often a row is matched */
    private StatementPlan rewrite(String bound, boolean writesRows, String modeProperty) {
        // Unnesting NULL drops the row. A filter would be pushed down, to rows that the statement leaves out.
        String changes = "SELECT *, unnest(CASE WHEN edit IS NOT NULL THEN [true] END) AS changes";
        session.sandbox().run("CREATE TEMP TABLE %s AS %s FROM (%s)".formatted(EDITS, changes, bound));
        long places = count("count(DISTINCT (file_id, place)) FILTER (file_id IS NOT NULL)");
        if (writesRows && places != count("count(file_id)")) {
            throw Failure.INVALID.because(
                    "a row of %s would be changed by more than one row of the source".formatted(table.name()));
        }
        long rows = places + count("count(*) - count(file_id)") + sparedRows();
        if (rows == 0) {
            return StatementPlan.NOTHING;
        }
        TouchedFiles files = new TouchedFiles(session, scan, EDITS, modeProperty);
        List<ScanTask> touched = files.toRewrite();
        List<DeleteFile> deletes = files.uploadDeletes();
        List<String> removed = Stream.concat(touched.stream(), scan.spared().stream())
                .map(task -> task.data().location())
                .toList();
        if (touched.isEmpty() && !writesRows) {
            return new StatementPlan.Write(
                    session.writer().edit(table, Optional.empty(), table.schema(), deletes, removed, rows));
        }
        Schema columns = session.scans().declareLoaded(TOUCHED, table, touched).schema();
        String kept =
                "SELECT %s FROM %s AS old ANTI JOIN %s AS edits ON edits.file_id = old.%s AND edits.place = old.%s"
                        .formatted(
                                Sql.list(
                                        columns.columns(),
                                        column -> Sql.cast("old." + Sql.name(column.name()), column.type())),
                                TOUCHED,
                                EDITS,
                                ReadQuery.FILE,
                                ReadQuery.ROW);
        String fresh = " UNION ALL SELECT unnest(edit.new_row)%s FROM %s WHERE edit.new_row IS NOT NULL"
                .formatted(RowNumbers.areIn(columns) ? ", NULL" : "", EDITS);
        return new StatementPlan.Write(session.writer()
                .edit(table, Optional.of(kept + (writesRows ? fresh : "")), columns, deletes, removed, rows));
    }

    /** They would take in the two columns that say where a row is. */
    private void refuseWholeRows(JsonNode tree) {
        for (JsonNode node : Traverser.<JsonNode>forTree(parent -> parent).depthFirstPreOrder(tree)) {
            String kind = node.path("class").asText();
            JsonNode names = node.path("column_names");
            String name = kind.equals("STAR")
                    ? node.path("relation_name").asText()
                    : names.size() == 1 ? names.get(0).asText() : "";
            boolean isAlias = Ascii.equalsIgnoreCase(Sql.name(name), alias)
                    && (kind.equals("STAR") || table.schema().asStruct().caseInsensitiveField(name) == null);
            if (isAlias
                    || (kind.equals("STAR") && node.path("columns").asBoolean())
                    || (kind.equals("POSITIONAL_REFERENCE")
                            && node.path("index").asInt()
                                    > table.schema().columns().size())) {
                throw Failure.UNSUPPORTED.because(
                        "name the columns: an UPDATE, DELETE or MERGE cannot use COLUMNS, a position, or %s as a whole row"
                                .formatted(alias));
            }
        }
    }

    /** Only the files that have deletes are opened, and only to count what those leave. */
    private long sparedRows() {
        List<ScanTask> withDeletes =
                scan.spared().stream().filter(task -> !task.deletes().isEmpty()).toList();
        long stated = scan.spared().stream()
                .filter(task -> task.deletes().isEmpty())
                .mapToLong(task -> task.data().listed().file().recordCount())
                .sum();
        if (withDeletes.isEmpty()) {
            return stated;
        }
        session.scans().declareLoaded(SPARED, table, withDeletes);
        return stated + Long.parseLong(session.sandbox().run("SELECT count(*) FROM " + SPARED));
    }

    private long count(String aggregate) {
        return Long.parseLong(session.sandbox().run("SELECT %s FROM %s".formatted(aggregate, EDITS)));
    }
}
