package io.tallyhouse.catalog.table;

/**
 * Every kind of row that a table has. A key is the tenant id, the table's serial, the kind's byte, and then what is
 * given here. Numbers are big-endian, so that keys sort as they do.
 */
public enum RowKind {
    /** The {@code TableRow}. It sorts first, so a walk over tables finds it by seeking. */
    TABLE(0),
    STATISTICS(1),
    WRITERS(2),
    /** Version. */
    DEFINITION(3),
    /** Kind, id. */
    PART(4),
    /** Snapshot id. */
    SNAPSHOT(5),
    /** The key's text. */
    REQUEST_KEY(6),
    /** An entry key, for the files of the head. */
    LIVE(7),
    /** An entry key, for files that only older snapshots hold. */
    REMOVED(8),
    /** Adding snapshot, ordinal. The value is the entry key. Files in the {@code Tail} or in runs have none. */
    ADDITION(9),
    /** Removing snapshot, adding snapshot, ordinal. The value is the entry key. */
    REMOVAL(10),
    /** The path's text. */
    PATH(11),
    /** Length of the name, name, inverted snapshot id. */
    RENDERING(12),
    /** Pin number. */
    PIN(13),
    /** Inverted snapshot id, so that one seek finds the newest held snapshot in a range. */
    HELD(14),
    /** The first snapshot that does not need a thing, then the thing: see {@code Garbage}. */
    RETIRED(15),
    /** The held snapshot that a retired thing waits for, then its {@code RETIRED} key. */
    WAITING(16),
    /** A snapshot that is no longer held, whose waiting things must be judged again. */
    RELEASED(17),
    /** The path of an object to delete. The value is its write id. */
    DOOMED(18),
    /** Time, then what to do: see {@code TableTimers}. */
    TIMER(19),
    /** Stage id. */
    STAGE(20),
    /** Stage id, part index. */
    STAGE_PART(21),
    /** Schema id. */
    SCHEMA_USE(22),
    COLUMN_NAMES(23),
    /** The statistics from before a {@code Narrowing} that is under way. */
    WIDE_STATISTICS(24),
    /** Removing snapshot: see {@code Runs}. */
    RUN(25),
    /** Removing snapshot. */
    RUN_ENTRIES(26),
    /** Removing snapshot, then the adding snapshot and ordinal of the first file. */
    DOOMED_RUN(27),
    /** The request's fingerprint, then its key's text. */
    REFUSED_REQUEST(28);

    private final byte marker;

    RowKind(int marker) {
        this.marker = (byte) marker;
    }

    byte marker() {
        return marker;
    }
}
