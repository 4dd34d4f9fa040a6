package io.tallyhouse.query.engine.scan;

/**
 * DuckDB skips a row group whose bloom filter lacks the hash of a constant. For a BLOB it hashes the escaped text, and
 * for a float the bits of one zero or one NaN, so it skips rows that match. No setting turns that off, but it probes
 * only for a bare column.
 */
final class BloomFilters {
    private BloomFilters() {}

    /** The value of a file's top-level column, in a form that no bloom filter is probed for wrongly. */
    static String unprobed(String column, String storedType) {
        return switch (storedType) {
            case "BLOB" -> "(%s || ''::BLOB)".formatted(column);
            case "FLOAT", "DOUBLE" -> "(%s * 1::%s)".formatted(column, storedType);
            default -> column;
        };
    }
}
