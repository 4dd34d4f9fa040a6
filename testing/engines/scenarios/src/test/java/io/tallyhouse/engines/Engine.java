package io.tallyhouse.engines;

import java.time.Duration;
import java.util.List;

/** A stock engine whose default catalog and schema are a tenant's namespace {@code app}. */
interface Engine extends AutoCloseable {
    Duration PATIENCE = Duration.ofMinutes(5);

    final class StatementFailed extends RuntimeException {
        StatementFailed(String statement, String causes) {
            super(causes + "\nin: " + statement);
        }
    }

    /** Returns the rows, with "|" between their columns. The statement is a format for the values. */
    List<String> sql(String statement, Object... values);

    /** What follows FROM to read an earlier snapshot. */
    String atSnapshot(String table, long icebergSnapshotId);

    /** Rows in the form of {@link Lake#rows}. */
    default List<String> rows(String from) {
        return sql("SELECT id, name FROM %s", from).stream().sorted().toList();
    }

    @Override
    void close();
}
