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
        // DuckDB, wherever it runs, misreads bloom filters: see BloomFilters.
        return "COPY (SELECT %s FROM (SELECT %s FROM (%s))) TO %s (FORMAT parquet, COMPRESSION zstd, WRITE_BLOOM_FILTER false, FIELD_IDS {%s}, %s)"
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
        StringBuilder refusals = new StringBuilder();
        for (Fault fault : Fault.values()) {
            List<String> conditions = fault.within(name, column, 0);
            if (!conditions.isEmpty()) {
                refusals.append(" WHEN %s THEN error(%s)"
                        .formatted(
                                String.join(" OR ", conditions),
                                Sql.string("column " + column.name() + " has " + fault.what)));
            }
        }
        return refusals.isEmpty() ? name : "CASE%s ELSE %s END AS %s".formatted(refusals, name, name);
    }

    /** What DuckDB can hold and the table cannot. */
    private enum Fault {
        MISSING("a NULL where the table requires a value", "%s IS NULL"),
        END_OF_DAY("the time 24:00:00, which a table cannot hold", "%s >= TIME '24:00:00'");

        final String what;
        final String condition;

        Fault(String what, String condition) {
            this.what = what;
            this.condition = condition;
        }

        /** Conditions that are true if the value, or any within it, has the fault. */
        List<String> within(String value, Types.NestedField field, int depth) {
            boolean applies =
                    this == MISSING ? field.isRequired() : field.type().typeId() == Type.TypeID.TIME;
            List<String> faults = new ArrayList<>(applies ? List.of(condition.formatted(value)) : List.of());
            if (field.type() instanceof Types.StructType struct) {
                for (Types.NestedField member : struct.fields()) {
                    within("struct_extract(%s, %s)".formatted(value, Sql.string(member.name())), member, depth)
                            .forEach(fault -> faults.add("(%s IS NOT NULL AND %s)".formatted(value, fault)));
                }
            } else if (field.type() instanceof Types.ListType list) {
                faults.addAll(among(value, list.fields().getFirst(), depth));
            } else if (field.type() instanceof Types.MapType map) {
                // A key is never NULL, and looking takes time.
                faults.addAll(among(
                        "map_keys(%s)".formatted(value), map.fields().getFirst().asOptional(), depth));
                faults.addAll(
                        among("map_values(%s)".formatted(value), map.fields().getLast(), depth));
            }
            return faults;
        }

        private List<String> among(String items, Types.NestedField field, int depth) {
            String item = Sql.name("#item" + depth);
            return within(item, field, depth + 1).stream()
                    .map(fault -> "len(list_filter(%s, lambda %s: %s)) > 0".formatted(items, item, fault))
                    .toList();
        }
    }
}
