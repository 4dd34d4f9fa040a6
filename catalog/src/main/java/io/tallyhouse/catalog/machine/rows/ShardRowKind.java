package io.tallyhouse.catalog.machine.rows;

/**
 * Every kind of row that the tables of a shard share, and what becomes of it when the shard splits. A key is tenant 0, the
 * kind's byte, and then what is given here. A row under a table's own prefix is a {@link RowKind}, and just moves with it.
 */
public enum ShardRowKind {
    CENSUS(0, Fate.DERIVED),
    /** See {@link DueQueues}. */
    DUE_QUEUE(1, Fate.DERIVED),
    /** Tenant, serial, pin number. */
    PIN_INDEX(0x10, Fate.DERIVED),
    /** Tenant. */
    PIN_COUNT(0x11, Fate.DERIVED),
    /** See {@link DueNotices}. */
    DUE_NOTICE(0x12, Fate.STAYS),
    /** The backup's id. */
    BACKUP_HOLD(0x32, Fate.COPIED),
    LAST_BACKUP(0x33, Fate.COPIED),
    /** The backup's id, the pause's id. Only a tenant's home is asked for these. */
    DROP_PAUSE(0x34, Fate.STAYS),
    COMPACTION_PROGRESS(0x35, Fate.STAYS),
    COLLECTION_PROGRESS(0x36, Fate.STAYS),
    /** Tenant. See {@link ShardMeters}, whose rows count what happened here, whichever shard has the tables now. */
    METER(0x58, Fate.STAYS),
    /** Tenant. */
    UNREPORTED_METER(0x59, Fate.STAYS),
    /** Tenant, serial: see {@link TableMeters}. */
    UNSETTLED_TABLE(0x5A, Fate.DERIVED),

    /** A number. The value is a key that was written while its row was being copied to a new shard. */
    CHANGED_KEY(0x71, Fate.STAYS),
    /** The start of a large row that is arriving from another shard. */
    PARTIAL_ROW(0x72, Fate.STAYS),
    /** See {@link ShardLevel}. */
    LEVEL(0x7F, Fate.STAYS);

    public enum Fate {
        /** It says nothing that the new shard needs. */
        STAYS,
        /** It is true of every table, so both shards get it. */
        COPIED,
        /** It follows from tables' own rows. {@code DerivedRows} must bring it in line when those come and go. */
        DERIVED
    }

    private final byte marker;
    private final Fate fate;

    ShardRowKind(int marker, Fate fate) {
        this.marker = (byte) marker;
        this.fate = fate;
    }

    public byte marker() {
        return marker;
    }

    public Fate fate() {
        return fate;
    }

    public Key key() {
        return new Key().addInt(0).addByte(marker);
    }
}
