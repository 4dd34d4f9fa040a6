package io.tallyhouse.bench.query;

import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.ipc.ArrowReader;
import org.duckdb.DuckDBResultSet;

/** DuckDB by itself, through its stock driver: the yardstick for answers and for speed. */
public final class PlainDuck implements AutoCloseable {
    private static final int BATCH_ROWS = 2048;

    private final Connection connection;

    public PlainDuck(int threads) throws SQLException {
        connection = DriverManager.getConnection("jdbc:duckdb:");
        run("SET TimeZone = 'UTC'; SET parquet_metadata_cache = true; SET threads = " + threads);
    }

    /** Returns how many rows it changed. */
    public long run(String sql) {
        try (Statement statement = connection.createStatement()) {
            statement.execute(sql);
            return statement.getLargeUpdateCount();
        } catch (SQLException failed) {
            throw new IllegalStateException(sql, failed);
        }
    }

    public List<String> rows(String sql) {
        List<String> lines = new ArrayList<>();
        forEachBatch(sql, ArrowRows.into(lines));
        return lines;
    }

    void forEachBatch(String sql, Consumer<VectorSchemaRoot> action) {
        try (Statement statement = connection.createStatement();
                ResultSet result = statement.executeQuery(sql)) {
            ArrowRows.forEachBatch(allocator -> export(result, allocator), action);
        } catch (SQLException failed) {
            throw new IllegalStateException(sql, failed);
        }
    }

    @Override
    public void close() throws SQLException {
        connection.close();
    }

    private static ArrowReader export(ResultSet result, BufferAllocator allocator) {
        try {
            return (ArrowReader) result.unwrap(DuckDBResultSet.class).arrowExportStream(allocator, BATCH_ROWS);
        } catch (SQLException failed) {
            throw new IllegalStateException(failed);
        }
    }
}
