package io.tallyhouse.query.engine.scan;

import com.google.common.base.Ascii;
import io.tallyhouse.data.columns.StoredColumn;
import io.tallyhouse.data.columns.TableColumns;
import io.tallyhouse.model.Failure;
import io.tallyhouse.query.engine.syntax.Sql;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.apache.iceberg.FileContent;
import org.apache.iceberg.MetadataColumns;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.types.Types;

/** Writes the query that gives some data files' rows in the table's schema, without those that have been deleted. */
public final class ReadQuery {
    /** The columns that say where a row is, for a statement that will change it. */
    public static final String FILE = Sql.name("#file");

    public static final String ROW = Sql.name("#row");

    private static final Schema POSITIONS =
            new Schema(MetadataColumns.DELETE_FILE_PATH, MetadataColumns.DELETE_FILE_POS);
    private static final TableColumns POSITION_COLUMNS = TableColumns.of(POSITIONS);

    private record Equality(List<Integer> ids, boolean isGlobal) {}

    private final PinnedTable table;
    private final boolean withPlaces;
    private final Map<UUID, StoredColumn> layouts;
    private final Map<StoredColumn, StoredColumn> withIds = new HashMap<>();
    private final Map<List<Object>, Integer> partitionNumbers = new HashMap<>();

    private ReadQuery(PinnedTable table, boolean withPlaces, Map<UUID, StoredColumn> layouts) {
        this.table = table;
        this.withPlaces = withPlaces;
        this.layouts = layouts;
    }

    /** DuckDB would silently take one such column for the other. */
    public static void requireDistinctNames(Schema schema) {
        Set<String> names = new HashSet<>(List.of(FILE, ROW));
        for (String name : TypeUtil.indexNameById(schema.asStruct()).values()) {
            if (!names.add(Sql.name(Ascii.toLowerCase(name)))) {
                throw Failure.UNSUPPORTED.because("SQL cannot tell column %s from another; rename it".formatted(name));
            }
        }
    }

    /** The columns, and no rows. */
    static String shape(Schema schema, boolean withPlaces) {
        return "SELECT %s%s WHERE false"
                .formatted(
                        Sql.list(
                                schema.columns(),
                                column -> Sql.cast("NULL", column.type()) + " AS " + Sql.name(column.name())),
                        withPlaces ? ", NULL::UUID AS %s, NULL::BIGINT AS %s".formatted(FILE, ROW) : "");
    }

    static String of(PinnedTable table, boolean withPlaces, List<ScanTask> tasks, Map<UUID, StoredColumn> layouts) {
        ReadQuery query = new ReadQuery(table, withPlaces, layouts);
        String parts =
                tasks.stream()
                        .collect(
                                Collectors.partitioningBy(task -> task.deletes().isEmpty()))
                        .values()
                        .stream()
                        .filter(part -> !part.isEmpty())
                        .map(query::select)
                        .collect(Collectors.joining(" UNION ALL "));
        return tasks.isEmpty() ? shape(table.schema(), withPlaces) : parts;
    }

    private String select(List<ScanTask> tasks) {
        List<TableFile> data = tasks.stream().map(ScanTask::data).toList();
        List<TableFile> positions = new ArrayList<>();
        Map<Equality, List<TableFile>> equalities = new LinkedHashMap<>();
        for (TableFile file : ScanTask.files(tasks)) {
            FileContent content = file.listed().file().content();
            if (content == FileContent.POSITION_DELETES) {
                positions.add(file);
            } else if (content == FileContent.EQUALITY_DELETES) {
                Equality kind = new Equality(
                        file.listed().file().equalityFieldIds(),
                        file.listed().spec().isUnpartitioned());
                equalities.computeIfAbsent(kind, _ -> new ArrayList<>()).add(file);
            }
        }
        List<Types.NestedField> columns = table.schema().columns();
        FileQuery rows = equalities.isEmpty() ? new FileQuery() : ordered();
        columns.forEach(column ->
                rows.column("column" + column.fieldId(), from -> from.field(column.fieldId(), column.type())));
        equalities.keySet().stream()
                .flatMap(kind -> kind.ids().stream())
                .distinct()
                .forEach(id -> key(rows, id));
        if (withPlaces || !positions.isEmpty()) {
            rows.perFile("file_id", "UUID", TableFile::id).column("place", _ -> "file_row_number");
        }
        StringBuilder sql = new StringBuilder("SELECT %s%s FROM (%s) AS data"
                .formatted(
                        Sql.list(
                                columns,
                                column -> "data.column%d AS %s".formatted(column.fieldId(), Sql.name(column.name()))),
                        withPlaces ? ", data.file_id AS %s, data.place AS %s".formatted(FILE, ROW) : "",
                        rows.over(data, this::layout)));
        if (!positions.isEmpty()) {
            sql.append(withoutPositions(positions, data));
        }
        equalities.forEach((kind, files) -> sql.append(withoutEqual(kind, files, "equal" + sql.length())));
        return sql.toString();
    }

    private String withoutPositions(List<TableFile> deletes, List<TableFile> data) {
        FileQuery positions = ordered();
        POSITIONS
                .columns()
                .forEach(column -> positions.column(
                        column.name(),
                        from -> required(from, column.fieldId()).field(column.fieldId(), column.type())));
        Function<TableFile, String> described = file -> "(%s, '%s'::UUID, %d, %d)"
                .formatted(Sql.string(file.location()), file.id(), file.sequence(), partitionNumber(file));
        return """
                 ANTI JOIN (
                    SELECT named.file_id, deleted.pos FROM (%s) AS deleted
                    JOIN (VALUES %s) AS named(file_path, file_id, ordinal, part) USING (file_path, part)
                    WHERE deleted.ordinal >= named.ordinal
                ) AS gone ON gone.file_id = data.file_id AND gone.pos = data.place""".formatted(
                        positions.over(deletes, file -> POSITION_COLUMNS.identify(stored(file), file.location())),
                        Sql.list(data, described));
    }

    private String withoutEqual(Equality kind, List<TableFile> deletes, String alias) {
        FileQuery keys = ordered();
        StringBuilder matches = new StringBuilder("%s.ordinal > data.ordinal".formatted(alias));
        for (int id : kind.ids()) {
            keys.column(
                    "key" + id,
                    from -> required(from, id).field(id, table.schema().findType(id)));
            matches.append(" AND %s.key%d IS NOT DISTINCT FROM data.key%d".formatted(alias, id, id));
        }
        if (!kind.isGlobal()) {
            matches.append(" AND %s.part = data.part".formatted(alias));
        }
        return " ANTI JOIN (%s) AS %s ON %s".formatted(keys.over(deletes, this::layout), alias, matches);
    }

    private void key(FileQuery rows, int id) {
        rows.column("key" + id, from -> from.field(id, table.schema().findType(id)));
    }

    /** A delete reaches a row only from the same partition, and from a later commit. */
    private FileQuery ordered() {
        return new FileQuery()
                .perFile("ordinal", "BIGINT", TableFile::sequence)
                .perFile("part", "INTEGER", this::partitionNumber);
    }

    private int partitionNumber(TableFile file) {
        return partitionNumbers.computeIfAbsent(file.partition(), _ -> partitionNumbers.size());
    }

    private StoredColumn layout(TableFile file) {
        return withIds.computeIfAbsent(stored(file), root -> table.columns().identify(root, file.location()));
    }

    private StoredColumn stored(TableFile file) {
        return Objects.requireNonNull(layouts.get(file.id()));
    }

    private static Projection required(Projection deletes, int id) {
        if (!deletes.has(id) && !deletes.constants().containsKey(id)) {
            throw Failure.UNSUPPORTED.because("a delete file lacks the field %d that it deletes by".formatted(id));
        }
        return deletes;
    }
}
