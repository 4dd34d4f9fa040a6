package io.tallyhouse.query.engine.scan;

import com.google.common.base.Ascii;
import com.google.common.collect.FluentIterable;
import com.google.common.graph.Traverser;
import io.tallyhouse.data.columns.StoredColumn;
import io.tallyhouse.data.columns.TableColumns;
import io.tallyhouse.data.deletes.DeleteScope;
import io.tallyhouse.data.deletes.DeletedPositions;
import io.tallyhouse.data.deletes.KeyColumns;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.catalog.PartitionId;
import io.tallyhouse.model.catalog.RowNumbers;
import io.tallyhouse.query.engine.syntax.Sql;
import io.tallyhouse.query.engine.syntax.SqlTypes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import org.apache.iceberg.FileContent;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.types.Types;

/** Writes the query that gives some data files' rows in the table's schema, without those that have been deleted. */
public final class ReadQuery {
    /** The columns that say where a row is, for a statement that will change it. */
    public static final String FILE = Sql.hidden("file");

    public static final String ROW = Sql.hidden("row");

    private static final TableColumns POSITION_COLUMNS = TableColumns.of(DeletedPositions.COLUMNS);

    private record Equality(List<Integer> ids, boolean isGlobal) {}

    private final PinnedTable table;
    private final Schema schema;
    private final boolean withPlaces;
    private final IntPredicate wanted;
    private final boolean isView;
    private final boolean hidesConstants;
    private final Allowance allowance;
    private final Map<UUID, StoredColumn> layouts;
    private final IdentityHashMap<StoredColumn, StoredColumn> withIds = new IdentityHashMap<>();
    private final Map<PartitionId, Integer> partitionNumbers = new HashMap<>();
    private final Map<String, Integer> pathNumbers = new HashMap<>();

    private ReadQuery(
            Scan scan, IntPredicate wanted, boolean isView, Map<UUID, StoredColumn> layouts, Allowance allowance) {
        this.table = scan.table();
        this.schema = scan.schema();
        this.withPlaces = scan.withPlaces();
        this.wanted = wanted;
        this.isView = isView;
        this.hidesConstants = isView && scan.hidesConstants();
        this.allowance = allowance;
        this.layouts = layouts;
    }

    /** DuckDB would silently take one such column for the other. */
    public static void requireDistinctNames(Schema schema) {
        Set<String> names = new HashSet<>();
        for (String name : TypeUtil.indexNameById(schema.asStruct()).values()) {
            if (!names.add(Ascii.toLowerCase(name))) {
                throw Failure.UNSUPPORTED.because("SQL cannot tell column %s from another; rename it".formatted(name));
            }
        }
    }

    /** The columns, and no rows. */
    public static String shape(Schema schema, boolean withPlaces) {
        return nulls(schema, withPlaces) + " WHERE false";
    }

    /** The start of a query in which each column is NULL. */
    static String nulls(Schema schema, boolean withPlaces) {
        return "SELECT "
                + Sql.list(
                        typesByName(schema, withPlaces).entrySet(),
                        column -> "NULL::%s AS %s".formatted(column.getValue(), column.getKey()));
    }

    /** The columns in their order, with their names quoted. */
    static Map<String, String> typesByName(Schema schema, boolean withPlaces) {
        Map<String, String> types = new LinkedHashMap<>();
        schema.columns().forEach(column -> types.put(Sql.name(column.name()), SqlTypes.readName(column)));
        if (withPlaces) {
            types.put(FILE, "UUID");
            types.put(ROW, "BIGINT");
        }
        return types;
    }

    /**
     * @param wanted by position, the columns to read; the others are NULL
     * @param isView whether those others need their names and types
     */
    static String of(
            Scan scan,
            IntPredicate wanted,
            boolean isView,
            List<ScanTask> tasks,
            Map<UUID, StoredColumn> layouts,
            Allowance allowance) {
        ReadQuery query = new ReadQuery(scan, wanted, isView, layouts, allowance);
        String parts = tasks.stream()
                .collect(Collectors.groupingBy(query::kindOf, TreeMap::new, Collectors.toList()))
                .values()
                .stream()
                .map(query::select)
                .collect(Collectors.joining(" UNION ALL "));
        return tasks.isEmpty() ? shape(scan.schema(), scan.withPlaces()) : parts;
    }

    /** Files of one kind are read together. */
    private int kindOf(ScanTask task) {
        int numbers = RowNumbers.areIn(schema) ? task.data().listed().entry().getStoredNumbersValue() : 0;
        return 2 * numbers + (task.deletes().isEmpty() ? 1 : 0);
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
                        DeleteScope.isTableWide(file.listed().entry()));
                equalities.computeIfAbsent(kind, _ -> new ArrayList<>()).add(file);
            }
        }
        List<Types.NestedField> columns = schema.columns();
        Map<Integer, Type> keyTypes = keyTypes(equalities);
        FileQuery rows =
                new FileQuery(id -> keyTypes.getOrDefault(id, table.schema().findType(id)), allowance);
        if (!equalities.isEmpty()) {
            ordered(rows);
        }
        List<String> selected = new ArrayList<>();
        for (Types.NestedField column : columns) {
            boolean isWanted = wanted.test(selected.size());
            if (isWanted && column.fieldId() == RowNumbers.FIELD_ID) {
                rows.rowNumbers(
                        "column" + column.fieldId(),
                        column,
                        data.getFirst().listed().entry().getStoredNumbers());
            } else if (isWanted) {
                rows.column(
                        "column" + column.fieldId(),
                        from -> hidesConstants ? from.varyingField(column) : from.field(column));
            }
            selected.add(
                    isWanted
                            ? "data.column%d AS %s".formatted(column.fieldId(), Sql.name(column.name()))
                            : unread(column));
        }
        Map<Integer, Integer> structIds = structIds(equalities);
        keyTypes.forEach((id, type) ->
                rows.column("key" + id, from -> comparable(from.key(id, structIds.get(id), type), type)));
        if (withPlaces || !positions.isEmpty()) {
            rows.perFile("file_id", "UUID", TableFile::id).column("place", _ -> "file_row_number");
        }
        StringBuilder sql = new StringBuilder("SELECT %s%s FROM (%s) AS data"
                .formatted(
                        String.join(", ", selected),
                        withPlaces ? ", data.file_id AS %s, data.place AS %s".formatted(FILE, ROW) : "",
                        rows.over(
                                data,
                                equalities.isEmpty()
                                        ? new SharedLayouts(columns, wanted).compose(this::layout)
                                        : this::layout)));
        if (!positions.isEmpty()) {
            sql.append(withoutPositions(positions, data));
        }
        equalities.forEach((kind, files) -> sql.append(withoutEqual(kind, files, keyTypes, "equal" + sql.length())));
        return sql.toString();
    }

    private String unread(Types.NestedField column) {
        return isView ? "NULL::%s AS %s".formatted(SqlTypes.readName(column), Sql.name(column.name())) : "NULL";
    }

    private String withoutPositions(List<TableFile> deletes, List<TableFile> data) {
        FileQuery positions = ordered(new FileQuery(_ -> null, allowance))
                .perFile(
                        "stated",
                        "INTEGER",
                        file -> pathNumber(file.listed().entry().getReferencedPath()));
        DeletedPositions.COLUMNS
                .columns()
                .forEach(column -> positions.column(
                        column.name(), from -> required(from, column.fieldId()).field(column)));
        Function<TableFile, String> described = file -> "(%s, '%s'::UUID, %d, %d, %d)"
                .formatted(
                        Sql.string(file.location()),
                        file.id(),
                        file.sequence(),
                        partitionNumber(file),
                        pathNumber(file.listed().entry().getPath()));
        return """
                 ANTI JOIN (
                    SELECT named.file_id, deleted.pos FROM (%s) AS deleted
                    JOIN (VALUES %s) AS named(file_path, file_id, ordinal, part, path) USING (file_path, part)
                    WHERE deleted.ordinal >= named.ordinal AND deleted.stated IN (0, named.path)
                ) AS gone ON gone.file_id = data.file_id AND gone.pos = data.place""".formatted(
                        positions.over(deletes, file -> POSITION_COLUMNS.identify(stored(file), file.location())),
                        Sql.list(data, described));
    }

    private String withoutEqual(Equality kind, List<TableFile> deletes, Map<Integer, Type> keyTypes, String alias) {
        FileQuery keys = ordered(new FileQuery(_ -> null, allowance));
        StringBuilder matches = new StringBuilder("%s.ordinal > data.ordinal".formatted(alias));
        for (int id : kind.ids()) {
            Type type = Objects.requireNonNull(keyTypes.get(id));
            keys.column("key" + id, from -> comparable(required(from, id).field(id, type), type));
            matches.append(" AND %s.key%d IS NOT DISTINCT FROM data.key%d".formatted(alias, id, id));
        }
        if (!kind.isGlobal()) {
            matches.append(" AND %s.part = data.part".formatted(alias));
        }
        return " ANTI JOIN (%s) AS %s ON %s".formatted(keys.over(deletes, this::layout), alias, matches);
    }

    /** The table may have forgotten a dropped column's type, so that comes from a delete file. */
    private Map<Integer, Type> keyTypes(Map<Equality, List<TableFile>> equalities) {
        Map<Integer, Type> types = new LinkedHashMap<>();
        equalities.forEach((kind, files) -> {
            for (int id : kind.ids()) {
                Type present = table.schema().findType(id);
                types.computeIfAbsent(id, _ -> present != null ? present : droppedType(id, files.getFirst()));
            }
        });
        return types;
    }

    /** The struct around each nested field of the delete files, which the table may have dropped. */
    private Map<Integer, Integer> structIds(Map<Equality, List<TableFile>> equalities) {
        Map<Integer, Integer> structIds = new HashMap<>();
        for (List<TableFile> files : equalities.values()) {
            for (StoredColumn struct :
                    Traverser.forTree(StoredColumn::children).depthFirstPreOrder(layout(files.getFirst()))) {
                struct.children().forEach(field -> structIds.put(field.id(), struct.id()));
            }
        }
        return structIds;
    }

    private Type droppedType(int id, TableFile delete) {
        StoredColumn stored =
                FluentIterable.from(Traverser.forTree(StoredColumn::children).depthFirstPreOrder(layout(delete)))
                        .stream()
                        .filter(column -> Objects.equals(column.id(), id)
                                && column.children().isEmpty())
                        .findFirst()
                        .orElseThrow(() -> lacking(id));
        return KeyColumns.ofDropped(
                new SqlTypes().field(stored.name(), stored.type()).type());
    }

    /** SQL takes the two zeros for equal, and a key does not. A NaN's sign counts in neither. */
    private static String comparable(String key, Type type) {
        return type.typeId() == Type.TypeID.FLOAT || type.typeId() == Type.TypeID.DOUBLE
                ? "CASE WHEN isnan(%1$s) THEN 'nan' ELSE CAST(%1$s AS VARCHAR) END".formatted(key)
                : key;
    }

    /** A delete reaches a row only from the same partition, and from a later commit. */
    private FileQuery ordered(FileQuery query) {
        return query.perFile("ordinal", "BIGINT", TableFile::sequence)
                .perFile("part", "INTEGER", this::partitionNumber);
    }

    private int partitionNumber(TableFile file) {
        return partitionNumbers.computeIfAbsent(file.partition(), _ -> partitionNumbers.size());
    }

    /** Zero is for a delete file that does not state its data file. */
    private int pathNumber(String path) {
        return path.isEmpty() ? 0 : pathNumbers.computeIfAbsent(path, _ -> pathNumbers.size() + 1);
    }

    private StoredColumn layout(TableFile file) {
        return withIds.computeIfAbsent(stored(file), root -> table.columns().identify(root, file.location()));
    }

    private StoredColumn stored(TableFile file) {
        return Objects.requireNonNull(layouts.get(file.id()));
    }

    private static Projection required(Projection deletes, int id) {
        if (!deletes.has(id)) {
            throw lacking(id);
        }
        return deletes;
    }

    private static RequestException lacking(int id) {
        return Failure.UNSUPPORTED.because("a delete file lacks the field %d that it deletes by".formatted(id));
    }
}
