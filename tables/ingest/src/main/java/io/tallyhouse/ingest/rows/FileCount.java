package io.tallyhouse.ingest.rows;

import io.tallyhouse.model.Failure;

/** Bounds the work of writing one post, which grows with its files times their columns, however few rows each has. */
public final class FileCount {
    private static final long MAX_COLUMN_CHUNKS = 250_000;

    private FileCount() {}

    public static void check(long files, int columns) {
        if (files * columns > MAX_COLUMN_CHUNKS) {
            throw Failure.TOO_LARGE.because(
                    "the post's partitions times the table's columns are over %d; sort its rows by time and send fewer at once"
                            .formatted(MAX_COLUMN_CHUNKS));
        }
    }
}
