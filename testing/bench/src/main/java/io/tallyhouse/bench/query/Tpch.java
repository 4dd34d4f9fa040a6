package io.tallyhouse.bench.query;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.io.Resources;
import io.tallyhouse.client.Commit;
import io.tallyhouse.client.Table;
import io.tallyhouse.client.Tenant;
import io.trino.tpch.TpchColumn;
import io.trino.tpch.TpchEntity;
import io.trino.tpch.TpchTable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.MetricsConfig;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.parquet.ParquetUtil;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.duckdb.DuckDBAppender;
import org.duckdb.DuckDBConnection;

/**
 * TPC-H's tables as Parquet files in a directory, and its queries. Tallyhouse and plain DuckDB read the very same files.
 *
 * @param lineItemFiles the other tables have fewer, in proportion to their size
 */
public record Tpch(Path directory, double scale, int lineItemFiles) implements DataSet {
    public static final int QUERIES = 22;

    private static final Map<String, Double> SHARES =
            Map.of("lineitem", 1.0, "orders", 0.25, "partsupp", 0.2, "customer", 0.05, "part", 0.03);

    private record Part(TpchTable<?> table, int number, int count) {}

    /** The last is the query. Number 15 first creates a view. */
    public static List<String> statements(int number) {
        try {
            String text = Resources.toString(Resources.getResource("io/trino/tpch/queries/q" + number + ".sql"), UTF_8);
            return Splitter.on(';').trimResults().omitEmptyStrings().splitToList(text.replaceAll("--.*", ""));
        } catch (IOException problem) {
            throw new UncheckedIOException(problem);
        }
    }

    @Override
    public List<Question> questions() {
        return IntStream.rangeClosed(1, QUERIES)
                .mapToObj(number -> new Question("q" + number, statements(number)))
                .toList();
    }

    @Override
    public void generate() {
        TpchTable.getTables().stream().flatMap(table -> parts(table).stream()).toList().parallelStream()
                .forEach(part -> write(part.table(), part));
    }

    /** Statements that give plain DuckDB the tables. */
    @Override
    public List<String> localViews() {
        return TpchTable.getTables().stream()
                .map(table -> "CREATE VIEW %s AS FROM read_parquet('%s/%s-*.parquet')"
                        .formatted(table.getTableName(), directory, table.getTableName()))
                .toList();
    }

    /** Returns the size of all files. */
    @Override
    public long load(Tenant tenant, Namespace namespace) {
        long bytes = 0;
        for (TpchTable<?> source : TpchTable.getTables()) {
            Table table = tenant.createTable(
                    TableIdentifier.of(namespace, source.getTableName()),
                    schema(source),
                    PartitionSpec.unpartitioned(),
                    Map.of("compaction.enabled", "false"));
            List<DataFile> files = parts(source).stream()
                    .map(part -> upload(table, path(part)))
                    .toList();
            table.commit(Commit.append(files));
            bytes += files.stream().mapToLong(DataFile::fileSizeInBytes).sum();
        }
        return bytes;
    }

    private List<Part> parts(TpchTable<?> table) {
        int count = (int) Math.max(1, Math.ceil(lineItemFiles * SHARES.getOrDefault(table.getTableName(), 0.0)));
        return IntStream.rangeClosed(1, count)
                .mapToObj(number -> new Part(table, number, count))
                .toList();
    }

    private Path path(Part part) {
        return directory.resolve("%s-%04d.parquet".formatted(part.table().getTableName(), part.number()));
    }

    private <E extends TpchEntity> void write(TpchTable<E> table, Part part) {
        List<String> declared = new ArrayList<>();
        List<String> converted = new ArrayList<>();
        List<String> ids = new ArrayList<>();
        for (Types.NestedField column : schema(table).columns()) {
            Type.TypeID type = column.type().typeId();
            declared.add(column.name()
                    + (type == Type.TypeID.DECIMAL
                            ? " DOUBLE"
                            : type == Type.TypeID.DATE ? " INTEGER" : " " + column.type()));
            String value = type == Type.TypeID.DATE ? "DATE '1970-01-01' + " + column.name() : column.name();
            converted.add("CAST(%s AS %s) AS %s".formatted(value, column.type(), column.name()));
            ids.add(column.name() + ": " + column.fieldId());
        }
        try (DuckDBConnection duck = (DuckDBConnection) DriverManager.getConnection("jdbc:duckdb:");
                Statement sql = duck.createStatement()) {
            sql.execute("SET threads = 1; CREATE TABLE part (%s)".formatted(String.join(", ", declared)));
            try (DuckDBAppender rows = duck.createAppender("part")) {
                for (E row : table.createGenerator(scale, part.number(), part.count())) {
                    append(rows, table, row);
                }
            }
            sql.execute("COPY (SELECT %s FROM part) TO '%s' (COMPRESSION zstd, FIELD_IDS {%s})"
                    .formatted(String.join(", ", converted), path(part), String.join(", ", ids)));
        } catch (SQLException failed) {
            throw new IllegalStateException("cannot write " + path(part), failed);
        }
    }

    private static <E extends TpchEntity> void append(DuckDBAppender rows, TpchTable<E> table, E row)
            throws SQLException {
        rows.beginRow();
        for (TpchColumn<E> column : table.getColumns()) {
            switch (column.getType().getBase()) {
                case IDENTIFIER -> rows.append(column.getIdentifier(row));
                case INTEGER -> rows.append(column.getInteger(row));
                case DATE -> rows.append(column.getDate(row));
                case DOUBLE -> rows.append(column.getDouble(row));
                case VARCHAR -> rows.append(column.getString(row));
            }
        }
        rows.endRow();
    }

    private static Schema schema(TpchTable<?> table) {
        List<Types.NestedField> columns = new ArrayList<>();
        for (TpchColumn<?> column : table.getColumns()) {
            Type type = switch (column.getType().getBase()) {
                case IDENTIFIER -> Types.LongType.get();
                case INTEGER -> Types.IntegerType.get();
                case DATE -> Types.DateType.get();
                case DOUBLE -> Types.DecimalType.of(15, 2);
                case VARCHAR -> Types.StringType.get();
            };
            columns.add(Types.NestedField.optional(columns.size() + 1, column.getColumnName(), type));
        }
        return new Schema(columns);
    }

    static DataFile upload(Table table, Path file) {
        String location = table.location() + "/data/" + file.getFileName();
        try {
            table.storage().put(location, file);
            return DataFiles.builder(table.spec())
                    .withPath(location)
                    .withFileSizeInBytes(Files.size(file))
                    .withMetrics(ParquetUtil.fileMetrics(
                            org.apache.iceberg.Files.localInput(file.toFile()), MetricsConfig.getDefault()))
                    .build();
        } catch (IOException problem) {
            throw new UncheckedIOException(problem);
        }
    }
}
