package io.tallyhouse.query.engine.write;

import io.tallyhouse.model.Failure;
import io.tallyhouse.query.engine.child.OutputGate;
import io.tallyhouse.query.engine.sandbox.Sandbox;
import io.tallyhouse.query.engine.syntax.Sql;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;

/** The statement that has DuckDB write rows as a table's Parquet: in its types, with field ids, partition by partition. */
final class CopyStatement {
    private static final long TARGET_FILE_BYTES = 128 << 20;
    /** The disk must hold the files that are being written, and those that await their upload. */
    private static final int LEAST_FILES_ON_DISK = 32;

    /** DuckDB keeps a file open for each of 100 partitions. */
    private static final int LEAST_PARTITIONED_FILES_ON_DISK = 256;

    private static final String NEGATIVE_ZEROS = "nextval('negative_zeros')";

    private CopyStatement() {}

    /**
     * DuckDB's dictionaries store both zeros as whichever comes first, and only all of them can be turned off. So rows with
     * a negative zero are written a second time without. A sequence counts those, as an error would end the transaction.
     *
     * @param copier runs a statement, and returns the way to upload its files
     */
    static List<DataFile> run(
            Sandbox sandbox,
            String query,
            Schema schema,
            List<String> partitionKeys,
            Function<String, Supplier<List<DataFile>>> copier) {
        int filesOnDisk = partitionKeys.isEmpty() ? LEAST_FILES_ON_DISK : LEAST_PARTITIONED_FILES_ON_DISK;
        // DuckDB caches footers by path, and can take a file for the one that an earlier statement wrote there.
        String options = "FILENAME_PATTERN '{uuidv7}', FILE_SIZE_BYTES "
                + Math.clamp(sandbox.limits().diskBytes() / filesOnDisk, 1, TARGET_FILE_BYTES);
        if (schema.columns().stream()
                .allMatch(column -> Oddity.NEGATIVE_ZERO.in(column).isEmpty())) {
            return copier.apply(of(query, schema, partitionKeys, options)).get();
        }
        sandbox.post("CREATE OR REPLACE TEMP SEQUENCE negative_zeros");
        Supplier<List<DataFile>> files = copier.apply(of(query, schema, partitionKeys, options));
        if (sandbox.run("SELECT CAST(%s AS VARCHAR)".formatted(NEGATIVE_ZEROS)).equals("1")) {
            return files.get();
        }
        return copier.apply(of(query, schema, partitionKeys, options + ", OVERWRITE true, DICTIONARY_SIZE_LIMIT 0"))
                .get();
    }

    /** @param partitionKeys expressions over the table's columns; rows share a file only if all of them are equal */
    private static String of(String query, Schema schema, List<String> partitionKeys, String options) {
        List<Types.NestedField> columns = schema.columns();
        List<String> typed = IntStream.range(0, columns.size())
                .mapToObj(position ->
                        Sql.cast("#" + (position + 1), columns.get(position).type()) + " AS "
                                + Sql.name(columns.get(position).name()))
                .toList();
        List<String> selected =
                new ArrayList<>(columns.stream().map(CopyStatement::checked).toList());
        String first = Sql.name(columns.getFirst().name());
        List<String> keyNames = new ArrayList<>();
        for (String key : partitionKeys) {
            keyNames.add(Sql.hidden("part" + keyNames.size()));
            selected.add(key + " AS " + keyNames.getLast());
        }
        // DuckDB, wherever it runs, misreads bloom filters: see BloomFilters.
        return "COPY (SELECT * REPLACE (CASE WHEN %s() THEN %s END AS %s) FROM (SELECT %s FROM (SELECT %s FROM (%s)))) TO '%s' (FORMAT parquet, COMPRESSION zstd, WRITE_BLOOM_FILTER false, FIELD_IDS {%s}, %s%s)"
                .formatted(
                        OutputGate.NAME,
                        first,
                        first,
                        String.join(", ", selected),
                        String.join(", ", typed),
                        query,
                        Sandbox.OUTPUTS,
                        Sql.list(columns, CopyStatement::fieldId),
                        keyNames.isEmpty() ? "" : "PARTITION_BY (%s), ".formatted(String.join(", ", keyNames)),
                        options);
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
        String cases = when(Oddity.MISSING, column, refusal(column, "a NULL where the table requires a value"))
                + when(Oddity.END_OF_DAY, column, refusal(column, "the time 24:00:00, which a table cannot hold"))
                + when(Oddity.NEGATIVE_ZERO, column, "CASE WHEN %s > 0 THEN %s END".formatted(NEGATIVE_ZEROS, name));
        return cases.isEmpty() ? name : "CASE%s ELSE %s END AS %s".formatted(cases, name, name);
    }

    private static String when(Oddity oddity, Types.NestedField column, String result) {
        return oddity.in(column)
                .map(found -> " WHEN %s THEN %s".formatted(found, result))
                .orElse("");
    }

    private static String refusal(Types.NestedField column, String what) {
        return "error(%s)".formatted(Sql.string("column " + column.name() + " has " + what));
    }
}
