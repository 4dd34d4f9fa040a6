package io.tallyhouse.query.engine.write;

import io.tallyhouse.model.Failure;
import io.tallyhouse.query.engine.syntax.Sql;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;

/** The statement that has DuckDB write rows as a table's Parquet: in its types, with field ids, partition by partition. */
final class CopyStatement {
    static final long TARGET_FILE_BYTES = 128 << 20;

    private CopyStatement() {}

    /** @param partitionKeys expressions over the table's columns; rows share a file only if all of them are equal */
    static String of(String query, Schema schema, List<String> partitionKeys, String directory) {
        List<Types.NestedField> columns = schema.columns();
        List<String> typed = IntStream.range(0, columns.size())
                .mapToObj(position ->
                        Sql.cast("#" + (position + 1), columns.get(position).type()) + " AS "
                                + Sql.name(columns.get(position).name()))
                .toList();
        List<String> selected =
                new ArrayList<>(columns.stream().map(CopyStatement::checked).toList());
        List<String> keyNames = new ArrayList<>();
        for (String key : partitionKeys) {
            keyNames.add(Sql.name("#part" + keyNames.size()));
            selected.add(key + " AS " + keyNames.getLast());
        }
        return "COPY (SELECT %s FROM (SELECT %s FROM (%s))) TO %s (FORMAT parquet, COMPRESSION zstd, FIELD_IDS {%s}, %s)"
                .formatted(
                        String.join(", ", selected),
                        String.join(", ", typed),
                        query,
                        Sql.string(directory),
                        Sql.list(columns, CopyStatement::fieldId),
                        keyNames.isEmpty()
                                ? "FILE_SIZE_BYTES " + TARGET_FILE_BYTES
                                : "PARTITION_BY (%s)".formatted(String.join(", ", keyNames)));
    }

    private static String fieldId(Types.NestedField field) {
        if (field.type().typeId() == Type.TypeID.FIXED) {
            throw Failure.UNSUPPORTED.because(
                    "SQL cannot write column %s, which has the type %s".formatted(field.name(), field.type()));
        }
        return Sql.name(field.name()) + ": "
                + (field.type().isPrimitiveType()
                        ? field.fieldId()
                        : "{__duckdb_field_id: %d, %s}"
                                .formatted(
                                        field.fieldId(),
                                        Sql.list(field.type().asNestedType().fields(), CopyStatement::fieldId)));
    }

    private static String checked(Types.NestedField column) {
        String name = Sql.name(column.name());
        List<String> faults = faults(name, column, 0);
        return faults.isEmpty()
                ? name
                : "CASE WHEN %s THEN error(%s) ELSE %s END AS %s"
                        .formatted(
                                String.join(" OR ", faults),
                                Sql.string("column " + column.name() + " has a NULL where the table requires a value"),
                                name,
                                name);
    }

    /** Conditions that are true if the value, or any within it, is NULL and must not be. */
    private static List<String> faults(String value, Types.NestedField field, int depth) {
        List<String> faults = new ArrayList<>(field.isRequired() ? List.of(value + " IS NULL") : List.of());
        if (field.type() instanceof Types.StructType struct) {
            for (Types.NestedField member : struct.fields()) {
                faults("struct_extract(%s, %s)".formatted(value, Sql.string(member.name())), member, depth)
                        .forEach(fault -> faults.add("(%s IS NOT NULL AND %s)".formatted(value, fault)));
            }
        } else if (field.type().isNestedType()) {
            String items = field.type().isMapType() ? "map_values(%s)".formatted(value) : value;
            String item = Sql.name("#item" + depth);
            faults(item, field.type().asNestedType().fields().getLast(), depth + 1)
                    .forEach(fault ->
                            faults.add("len(list_filter(%s, lambda %s: %s)) > 0".formatted(items, item, fault)));
        }
        return faults;
    }
}
