package io.tallyhouse.query.engine.scan;

import io.tallyhouse.data.columns.StoredColumn;
import io.tallyhouse.model.catalog.Partitions;
import io.tallyhouse.model.catalog.RowNumbers;
import io.tallyhouse.model.catalog.StoredNumbers;
import io.tallyhouse.query.engine.syntax.Sql;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.SingleValueParser;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.ByteBuffers;
import org.jspecify.annotations.Nullable;

/** Builds a query over files of several layouts: one reading of each layout's files, all giving the same columns. */
final class FileQuery {
    private static final String OF_THIS_FILE = "[CAST(file_index AS BIGINT) + 1]";

    private final List<BiFunction<Projection, List<TableFile>, String>> columns = new ArrayList<>();

    private final IntFunction<@Nullable Type> types;
    private final Allowance allowance;

    /** @param types by field id, null for a column that is not read */
    FileQuery(IntFunction<@Nullable Type> types, Allowance allowance) {
        this.allowance = allowance;
        this.types = types;
    }

    FileQuery column(String name, Function<Projection, String> expression) {
        columns.add((projection, _) -> allowance.text(expression.apply(projection) + " AS " + name));
        return this;
    }

    /** A column that is the same for all rows of a file. */
    FileQuery perFile(String name, String type, Function<TableFile, Object> value) {
        columns.add((_, files) -> ofThisFile(files, type, value) + " AS " + name);
        return this;
    }

    /** A plain stored column lets DuckDB skip the row groups that have only old rows. Rows that are not committed get NULL. */
    void rowNumbers(String name, Types.NestedField field, StoredNumbers stored) {
        columns.add((projection, files) -> {
            String inherited = "nullif(%s, 0)"
                    .formatted(ofThisFile(
                            files,
                            "BIGINT",
                            file -> RowNumbers.newest(file.listed().entry())));
            String number = switch (projection.has(field.fieldId()) ? stored : StoredNumbers.FOR_NO_ROW) {
                case FOR_ALL_ROWS -> projection.field(field);
                case FOR_SOME_ROWS -> "coalesce(%s, %s)".formatted(projection.field(field), inherited);
                default -> inherited;
            };
            return number + " AS " + name;
        });
    }

    private static String ofThisFile(List<TableFile> files, String type, Function<TableFile, Object> value) {
        return "CAST([%s] AS %s[])%s"
                .formatted(Sql.list(files, file -> Sql.string(value.apply(file).toString())), type, OF_THIS_FILE);
    }

    String over(List<TableFile> files, Function<TableFile, StoredColumn> layouts) {
        return files.stream()
                .collect(Collectors.groupingBy(layouts, LinkedHashMap::new, Collectors.toList()))
                .entrySet()
                .stream()
                .map(group -> select(projection(group.getKey(), group.getValue()), group.getValue()))
                .collect(Collectors.joining(" UNION ALL "));
    }

    /** By default DuckDB trusts bounds that leave NaN out, and finds columns in the path. */
    private String select(Projection projection, List<TableFile> files) {
        return "SELECT %s FROM read_parquet([%s], can_have_nan = true, hive_partitioning = false) AS file(%s)"
                .formatted(
                        columns.isEmpty() ? "NULL" : Sql.list(columns, column -> column.apply(projection, files)),
                        Sql.list(files, file -> Sql.string(file.input())),
                        allowance.text(projection.columnNames()));
    }

    /** A file need not store the columns that its partition gives. */
    private Projection projection(StoredColumn layout, List<TableFile> files) {
        Projection projection = new Projection(layout, new HashMap<>());
        List<Integer> sources = files.stream()
                .flatMap(file -> file.listed().spec().fields().stream())
                .filter(field -> field.transform().isIdentity())
                .map(PartitionField::sourceId)
                .distinct()
                .toList();
        for (int id : sources) {
            Type type = types.apply(id);
            if (type != null && !projection.has(id)) {
                String values = Sql.list(files, file -> partitionValue(file, id, type));
                projection.constants().put(id, "[" + values + "]" + OF_THIS_FILE);
            }
        }
        return projection;
    }

    private static String partitionValue(TableFile file, int sourceId, Type type) {
        List<PartitionField> fields = file.listed().spec().fields();
        for (int position = 0; position < fields.size(); position++) {
            if (fields.get(position).sourceId() == sourceId
                    && fields.get(position).transform().isIdentity()) {
                Object value = Partitions.value(file.listed().entry().getPartition(), position, type);
                return value == null ? "NULL" : literal(type, value);
            }
        }
        return "NULL";
    }

    private static String literal(Type type, Object value) {
        return value instanceof ByteBuffer bytes
                ? "unhex('%s')".formatted(HexFormat.of().formatHex(ByteBuffers.toByteArray(bytes)))
                : Sql.string(Sql.json(SingleValueParser.toJson(type, value)).asText());
    }
}
