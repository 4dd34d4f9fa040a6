package io.tallyhouse.query.engine.scan;

import io.tallyhouse.data.columns.StoredColumn;
import io.tallyhouse.model.catalog.Partitions;
import io.tallyhouse.query.engine.syntax.Sql;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.SingleValueParser;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.util.ByteBuffers;
import org.jspecify.annotations.Nullable;

/** Builds a query over files of several layouts: one reading of each layout's files, all giving the same columns. */
final class FileQuery {
    private final List<BiFunction<Projection, List<TableFile>, String>> columns = new ArrayList<>();

    private final IntFunction<@Nullable Type> types;

    /** @param types by field id, null for a column that is not read */
    FileQuery(IntFunction<@Nullable Type> types) {
        this.types = types;
    }

    FileQuery column(String name, Function<Projection, String> expression) {
        columns.add((projection, _) -> expression.apply(projection) + " AS " + name);
        return this;
    }

    /** A column that is the same for all rows of a file. */
    FileQuery perFile(String name, String type, Function<TableFile, Object> value) {
        columns.add((_, files) -> "CAST([%s] AS %s[])[CAST(file_index AS BIGINT) + 1] AS %s"
                .formatted(Sql.list(files, file -> Sql.string(value.apply(file).toString())), type, name));
        return this;
    }

    String over(List<TableFile> files, Function<TableFile, StoredColumn> layouts) {
        Map<Projection, List<TableFile>> groups = files.stream()
                .collect(Collectors.groupingBy(
                        file -> projection(file, layouts.apply(file)), LinkedHashMap::new, Collectors.toList()));
        // By default DuckDB trusts bounds that leave NaN out, and finds columns in the path.
        return groups.entrySet().stream()
                .map(group ->
                        "SELECT %s FROM read_parquet([%s], can_have_nan = true, hive_partitioning = false) AS file(%s)"
                                .formatted(
                                        Sql.list(columns, column -> column.apply(group.getKey(), group.getValue())),
                                        Sql.list(group.getValue(), file -> Sql.string(file.input())),
                                        group.getKey().columnNames()))
                .collect(Collectors.joining(" UNION ALL "));
    }

    /** A file need not store the columns that its partition gives. */
    private Projection projection(TableFile file, StoredColumn layout) {
        Projection projection = new Projection(layout, new HashMap<>());
        List<PartitionField> fields = file.listed().spec().fields();
        for (int position = 0; position < fields.size(); position++) {
            PartitionField field = fields.get(position);
            Type type = types.apply(field.sourceId());
            if (type != null && field.transform().isIdentity() && !projection.has(field.sourceId())) {
                Object value = Partitions.value(file.listed().entry().getPartition(), position, type);
                if (value != null) {
                    projection.constants().put(field.sourceId(), literal(type, value));
                }
            }
        }
        return projection;
    }

    private static String literal(Type type, Object value) {
        return value instanceof ByteBuffer bytes
                ? "unhex('%s')".formatted(HexFormat.of().formatHex(ByteBuffers.toByteArray(bytes)))
                : Sql.string(Sql.json(SingleValueParser.toJson(type, value)).asText());
    }
}
