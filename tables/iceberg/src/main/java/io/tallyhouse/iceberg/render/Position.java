package io.tallyhouse.iceberg.render;

import io.tallyhouse.model.catalog.FileEntry;
import java.util.Comparator;

/** A file's place in the order in which its table gained files. */
record Position(long snapshotId, int ordinal) implements Comparable<Position> {
    private static final Comparator<Position> ORDER =
            Comparator.comparingLong(Position::snapshotId).thenComparingInt(Position::ordinal);

    static Position of(FileEntry entry) {
        return new Position(entry.getAddedSnapshot(), entry.getOrdinal());
    }

    @Override
    public int compareTo(Position other) {
        return ORDER.compare(this, other);
    }
}
