package io.tallyhouse.catalog.machine.rows;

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
    /** Snapshot id: see {@code SnapshotBlocks}. */
    SNAPSHOT(5),
    /** The key's text. */
    REQUEST_KEY(6),
    /** A {@code Chunk}'s key, if the head has any of its files. */
    LIVE(7),
    /** A chunk's key, if only older snapshots hold its files. */
    REMOVED(8),
    /** The adding snapshot and ordinal in a chunk's key. The value is that key. */
    ADDITION(9),
    /** A snapshot that removed some of a chunk's files, and then as for {@link #ADDITION}. */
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
    DOOMED_BATCH(27),
    /** The request's fingerprint, then its key's text. */
    REFUSED_REQUEST(28),
    /** See {@code PathIndex}. */
    PATH_DIRECTORY(29),
    /** Block number. */
    PATH_BLOCK(30),
    /** An attached file's number. The whole key comes after {@code Rows.BULKY}. */
    BUFFERED(31),
    /** The highest number among the files that it first held. */
    PACK(32),
    /** The time of its repacking, then a pack's number. */
    THINNED_PACK(33),
    /** Length of a streaming writer's id, the id, the first snapshot at which this marker no longer counted. */
    FORMER_MARKER(34),
    /** A streaming writer's id. */
    DISPLACED_MARKER(35),
    /** A restore's inverted snapshot id, once a marker has been displaced. The value is the restored id. */
    RESTORE(36),
    /** See {@code PartitionWaits}. */
    WAITING_PARTITIONS(44),
    RESTORE_POINTS(45),
    /** Inverted snapshot id: see {@code PastImports}. */
    PAST_IMPORT(46),
    /** The digest of an event's id: see {@code EventIds}. */
    EVENT_ID(63),
    /** Inverted snapshot id: see {@code Discards}. */
    EVENT_ID_RESTART(64),
    /** See {@code UndoPoints}. */
    UNDO_POINTS(65);

    private final byte marker;

    RowKind(int marker) {
        this.marker = (byte) marker;
    }

    public byte marker() {
        return marker;
    }
}
