package io.tallyhouse.query.engine.statement;

import io.tallyhouse.model.Failure;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.query.engine.scan.PinnedTable;
import io.tallyhouse.query.engine.syntax.Sql;
import io.tallyhouse.query.engine.syntax.SqlTokens;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Types;

/** Adds {@link StagedRows} to their table, with the casts and checks of any INSERT. Only the PostgreSQL port sends it. */
final class StagedInsert {
    static final String VERB = "INSERT STAGED INTO";

    /** Their list must fit a statement. */
    static final int MAX_FILES = 5_000;

    private static final String ROWS = "memory.main." + Sql.hidden("staged");

    private StagedInsert() {}

    static Schema schema(int texts) {
        return new Schema(IntStream.rangeClosed(1, texts)
                .mapToObj(id -> Types.NestedField.optional(id, "text" + id, Types.StringType.get()))
                .toList());
    }

    /** Inside the table's location. */
    static String path(UUID id, int index) {
        return "metadata/%s-%d.rows".formatted(id, index);
    }

    static StatementPlan plan(StatementContext session, SqlTokens tokens) {
        PinnedTable table = session.target(tokens.name(), false);
        session.statement().audience().requireWrite(table.name());
        List<String> columns = tokens.accept("IDS") ? presentNames(table, tokens) : NewRow.columnNames(table, tokens);
        tokens.expect("FROM");
        List<FileEntry> files = files(id(tokens), tokens.parenthesized());
        tokens.expect("AS");
        List<List<SqlTokens>> forms = tokens.list().stream()
                .map(ofColumn -> ofColumn.parenthesized().list())
                .toList();
        NewRow.requireOneForEach(columns, forms);
        List<SqlTokens> all = forms.stream().flatMap(List::stream).toList();
        session.scans().declare(ROWS, table.holding(schema(all.size()), files), false, false);
        String source = session.bind("SELECT %s FROM %s".formatted(Sql.list(all, SqlTokens::text), ROWS));
        List<StatementContext.Column> given = session.columns(source);
        if (given.size() != all.size()) {
            throw Failure.INVALID.because("each expression must give one value");
        }
        List<String> values = new ArrayList<>();
        int at = 0;
        for (List<SqlTokens> ofColumn : forms) {
            String column = columns.get(values.size());
            List<String> choices = new ArrayList<>();
            for (; choices.size() < ofColumn.size(); at++) {
                String value = "#" + (at + 1);
                String type = given.get(at).type();
                choices.add(
                        type.equals("BLOB") && NewRow.column(table, column).type() instanceof Types.StringType
                                ? "decode(%s)".formatted(value)
                                : value);
            }
            values.add(
                    choices.size() == 1
                            ? choices.getFirst()
                            : "coalesce(%s)"
                                    .formatted(Sql.list(
                                            choices,
                                            choice -> NewRow.converted(choice, NewRow.column(table, column)))));
        }
        return Insert.append(session, table, NewRow.of(session, table, columns, values), source);
    }

    /** A name or a position may have passed to another column while the rows were coming. */
    private static List<String> presentNames(PinnedTable table, SqlTokens tokens) {
        boolean isSameTable = id(tokens).equals(table.uuid());
        List<String> names = new ArrayList<>();
        for (SqlTokens id : tokens.parenthesized().list()) {
            Types.NestedField column = table.schema().asStruct().field(id.number());
            if (!isSameTable || column == null) {
                throw Failure.INVALID.because(
                        "%s or one of its columns was dropped or replaced while the rows were loading, so none was added"
                                .formatted(table.name()));
            }
            names.add(column.name());
        }
        return names;
    }

    private static UUID id(SqlTokens tokens) {
        try {
            return UUID.fromString(tokens.value());
        } catch (IllegalArgumentException malformed) {
            throw Failure.INVALID.because("staged rows are named by a UUID", malformed);
        }
    }

    private static List<FileEntry> files(UUID id, SqlTokens sizes) {
        List<FileEntry> files = new ArrayList<>();
        for (SqlTokens size : sizes.isEmpty() ? List.<SqlTokens>of() : sizes.list()) {
            files.add(FileEntry.newBuilder()
                    .setPath(path(id, files.size()))
                    .setRecordCount(size.number())
                    .setSizeBytes(size.number())
                    .build());
        }
        return files;
    }
}
