package io.tallyhouse.query.engine.scan;

/**
 * The node's heap that the query over one set of files may take while it is written. That grows as the files' layouts
 * times the table's columns, which no other limit bounds.
 */
final class Allowance {
    /** Fewer files at a time would fit. */
    static final class Exceeded extends RuntimeException {
        private static final long serialVersionUID = 1;
    }

    /** The text is copied several times on its way to the child. */
    private static final int BYTES_PER_CHAR = 8;

    private static final int BYTES_PER_STORED_COLUMN = 300;

    private long leftBytes = 32 << 20;

    String text(String sql) {
        take((long) sql.length() * BYTES_PER_CHAR);
        return sql;
    }

    void storedColumn(String name) {
        take(BYTES_PER_STORED_COLUMN + name.length());
    }

    private void take(long bytes) {
        leftBytes -= bytes;
        if (leftBytes < 0) {
            throw new Exceeded();
        }
    }
}
