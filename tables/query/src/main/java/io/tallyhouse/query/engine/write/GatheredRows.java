package io.tallyhouse.query.engine.write;

import io.tallyhouse.query.engine.sandbox.Sandbox;
import java.util.List;

/**
 * Bounds the rows that a partitioned write holds in buffers and open files. DuckDB waits for so many rows a partition,
 * however wide they are and however many partitions it meets. So we halve that number whenever they take too much room.
 */
final class GatheredRows {
    /** DuckDB's defaults. */
    private static final long MOST_ROWS = 1 << 19;

    private static final int MOST_OPEN_FILES = 100;

    /** Each thread gathers the first number of rows before it looks for a new one. */
    private static final long DISK_BYTES_PER_FIRST_ROW = 8 << 10;

    private static final int MOST_HALVINGS = 10;

    /** Of 64 parts of the disk, the rows may take 12. Each further part halves their number. */
    private static final int DISK_PARTS = 64;

    private static final int FREE_PARTS = 12;

    private final Sandbox sandbox;
    private final long firstRows;
    private long bytesBeforeRows;
    private boolean hasRows;
    private int halvings;
    private int openFiles = MOST_OPEN_FILES;

    GatheredRows(Sandbox sandbox) {
        this.sandbox = sandbox;
        this.firstRows = Math.clamp(
                sandbox.limits().diskBytes() / sandbox.limits().threads() / DISK_BYTES_PER_FIRST_ROW, 1, MOST_ROWS);
        var _ = sandbox.hasNewOutput();
        tellDuckDb();
    }

    /** A finished partition's file stays open, however large, until DuckDB needs its place for another. */
    void checkOpenFiles(List<String> paths) {
        long bytes = paths.stream()
                .mapToLong(path -> sandbox.resolve(path).toFile().length())
                .sum();
        if (bytes > sandbox.limits().diskBytes() / DISK_PARTS * FREE_PARTS && paths.size() < openFiles) {
            openFiles = paths.size();
            tellDuckDb();
        }
    }

    /** Call it often while the write runs. */
    void checkRows() {
        long bytes = Long.parseLong(sandbox.runAside(
                "SELECT CAST(sum(memory_usage_bytes + temporary_storage_bytes) AS VARCHAR) FROM duckdb_memory()"));
        hasRows = hasRows || sandbox.hasNewOutput();
        // What the query's own joins and sorts take does not count.
        bytesBeforeRows = hasRows ? Math.min(bytes, bytesBeforeRows) : bytes;
        long parts = (bytes - bytesBeforeRows) * DISK_PARTS / sandbox.limits().diskBytes();
        int needed = Math.clamp(parts - FREE_PARTS, 0, MOST_HALVINGS);
        if (needed > halvings) {
            halvings++;
            tellDuckDb();
        }
    }

    private void tellDuckDb() {
        sandbox.runAside("SET GLOBAL partitioned_write_max_open_files = " + openFiles);
        sandbox.runAside("SET GLOBAL partitioned_write_flush_threshold = " + Math.max(1, firstRows >> halvings));
    }
}
