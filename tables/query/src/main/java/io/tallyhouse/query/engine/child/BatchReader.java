package io.tallyhouse.query.engine.child;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** One thread's share of a pass over a stream: it queries one batch of files after another, and copies the rows out. */
final class BatchReader implements AutoCloseable {
    /** @param columns the wanted ones' positions; a negative one is DuckDB's way to ask only for a count */
    record Projection(Pass pass, List<Long> columns) {
        String selectList() {
            return columns.stream()
                    .map(column -> column < 0 ? "NULL" : "#" + (column + 1))
                    .collect(Collectors.joining(", "));
        }
    }

    private static final MemorySegment EVERY_ROW = everyRow();

    private final WorkerChannel worker;
    private final DuckConnection connection;
    private long batchId;
    private String batchSql = "";
    private @Nullable Result batch;

    BatchReader(WorkerChannel worker, DuckConnection connection) {
        this.worker = worker;
        this.connection = connection;
    }

    /** Leaves the output empty only at the end of the stream. */
    void fill(MemorySegment output, Projection projection) {
        while (batch == null || !copyNext(batch, output, projection)) {
            finishBatch();
            WorkerChannel.Lent next = worker.nextBatch(projection.pass());
            if (next.sql().isEmpty()) {
                return;
            }
            batchId = next.id();
            batchSql = "SELECT %s FROM (%s)".formatted(projection.selectList(), next.sql());
            batch = connection.stream(batchSql);
        }
    }

    @Override
    public void close() {
        finishBatch();
        connection.close();
    }

    private boolean copyNext(Result rows, MemorySegment output, Projection projection) {
        try {
            return rows.nextChunk(chunk -> copy(chunk, output, projection.columns()));
        } catch (DuckException failed) {
            if (!LostCause.isBehind(DuckException.describe(failed))) {
                throw failed;
            }
            connection.run(List.of(LostCause.rehearsalOf(batchSql)));
            throw new DuckException(LostCause.NOT_REPEATED);
        }
    }

    private void finishBatch() {
        if (batch != null) {
            batch.close();
            batch = null;
            worker.giveBack(batchId);
        }
    }

    private static void copy(MemorySegment chunk, MemorySegment output, List<Long> columns) {
        long rows = CApi.DATA_CHUNK_GET_SIZE.number(chunk);
        for (int column = 0; column < columns.size(); column++) {
            if (columns.get(column) >= 0) {
                CApi.VECTOR_COPY_SEL.call(
                        CApi.DATA_CHUNK_GET_VECTOR.pointer(chunk, (long) column),
                        CApi.DATA_CHUNK_GET_VECTOR.pointer(output, (long) column),
                        EVERY_ROW,
                        rows,
                        0L,
                        0L);
            }
        }
        CApi.DATA_CHUNK_SET_SIZE.call(output, rows);
    }

    @SuppressWarnings("restricted")
    private static MemorySegment everyRow() {
        long rows = CApi.VECTOR_SIZE.number();
        MemorySegment selection = CApi.CREATE_SELECTION_VECTOR.pointer(rows);
        MemorySegment indexes =
                CApi.SELECTION_VECTOR_GET_DATA_PTR.pointer(selection).reinterpret(rows * Integer.BYTES);
        for (int row = 0; row < rows; row++) {
            indexes.setAtIndex(JAVA_INT, row, row);
        }
        return selection;
    }
}
