package io.tallyhouse.catalog.machine.files;

import io.tallyhouse.catalog.machine.rows.Key;
import io.tallyhouse.catalog.machine.rows.RowKind;
import io.tallyhouse.catalog.machine.rows.TableRows;

/** The things that no snapshot from {@code until} on needs, in that order. {@code Garbage} judges them. */
public final class RetiredQueue {
    /** The subject is a chunk's key, and the thing is those of its files that the snapshot {@code until} removed. */
    public static final byte CHUNK = 'f';

    /** It has no subject, since a snapshot makes one run at most. */
    public static final byte RUN = 'u';

    /** The subject is a path. */
    public static final byte OBJECT = 'o';

    /** The subject is a rendering's key. */
    public static final byte RENDERING = 'r';

    /** The subject is a schema's id. */
    public static final byte SCHEMA = 's';

    /** The subject is the first snapshot that needs a row, then that row's key. */
    public static final byte MARKER = 'm';

    private RetiredQueue() {}

    public static void retireChunk(TableEdit table, byte[] chunkKey, long removedSnapshot) {
        add(table, thing(removedSnapshot, CHUNK, chunkKey));
    }

    public static void retireRun(TableEdit table, long removedSnapshot) {
        add(table, thing(removedSnapshot, RUN, TableRows.NO_VALUE));
    }

    /** Its key in the retired queue. */
    public static byte[] thing(long until, byte kind, byte[] subject) {
        return new Key().addLong(until).addByte(kind).add(subject).bytes();
    }

    public static void add(TableEdit table, byte[] thing) {
        table.put(table.key(RowKind.RETIRED).add(thing), TableRows.NO_VALUE);
        noteRetired(table, Key.longAt(thing, 0));
    }

    public static void noteRetired(TableEdit table, long until) {
        long oldest = table.row.getOldestRetired();
        table.row.setOldestRetired(oldest == 0 ? until : Math.min(oldest, until));
        if (until <= horizon(table)) {
            table.tidySoon();
        }
    }

    /** No retained snapshot needs a thing whose {@code until} is at most this. */
    public static long horizon(TableView table) {
        return table.isDropped() ? Long.MAX_VALUE : table.head().getFloor();
    }
}
