package io.tallyhouse.admission;

/** The kinds of request: which limit pays for each, what it costs there, and how many slots it starts from. */
public enum Work {
    /** A body's bytes stand for its files and columns, and are known before it is parsed. */
    COMMIT(Limit.COMMITS, 1, 2 << 10, 0, 1),
    LARGE_COMMIT(Limit.LARGE_COMMITS, 1, 2 << 10, 0, 1),
    /** It has manifests to read, and metadata to render. */
    ENGINE_COMMIT(Limit.COMMITS, 10, 2 << 10, 32 << 10, 4),
    RESTORE(Limit.LARGE_COMMITS, 100, 0, 0, Turn.SLOTS_PER_CORE),
    /** It takes four commands. */
    DDL(Limit.DDL, 1, 16 << 10, 0, Turn.SLOTS_PER_CORE),
    READ(Limit.READS, 1, 4 << 10, 4 << 10, 1),
    LISTING(Limit.READS, 1, 4 << 10, 4 << 10, Turn.SLOTS_PER_CORE),
    /** Most of its reply is history that is already encoded. */
    LOAD(Limit.READS, 1, 4 << 10, 64 << 10, 2),
    PIN(Limit.PINS, 1, 4 << 10, 0, 1),
    SIGN_IN(Limit.TOKENS, 1, 0, 0, 1),
    INGEST(Limit.BYTES, 16 << 10, 1, 0, 1),
    /** A Parquet file to store and commit. */
    FILE(Limit.BYTES, 16 << 10, 1, 0, 1),
    /** Its bytes are charged as they move. */
    STORE(Limit.BYTES, 16 << 10, 0, 0, 1),
    QUERY(Limit.QUERIES, 1, 16 << 10, 0, 1),
    /** It may wait for its query's end, and uses nothing meanwhile. */
    QUERY_STATE(Limit.READS, 1, 4 << 10, 4 << 10, 1),
    RESULT(Limit.BYTES, 16 << 10, 0, 1, 1);

    private static final int PARSED_BYTES_PER_SLOT = 8 << 10;
    private static final int COPIED_BYTES_PER_SLOT = 256 << 10;
    private static final int SMALL_COMMIT_BYTES = 64 << 10;

    private final Limit limit;
    private final int baseCost;
    private final int requestBytesPerUnit;
    private final int replyBytesPerUnit;
    private final int slots;

    Work(Limit limit, int baseCost, int requestBytesPerUnit, int replyBytesPerUnit, int slots) {
        this.limit = limit;
        this.baseCost = baseCost;
        this.requestBytesPerUnit = requestBytesPerUnit;
        this.replyBytesPerUnit = replyBytesPerUnit;
        this.slots = slots;
    }

    /** Whether its reply can be replaced with a refusal, which promises that nothing changed. */
    public boolean onlyReads() {
        return limit == Limit.READS || this == RESULT;
    }

    /** Whether it makes a change whose reply may hold a table's whole definition. */
    public boolean changesAndReplies() {
        return this == ENGINE_COMMIT || this == DDL || this == PIN;
    }

    Work sized(long requestBytes) {
        return this == COMMIT && requestBytes > SMALL_COMMIT_BYTES ? LARGE_COMMIT : this;
    }

    /** For encoders or SQL workers, which have fair queues of their own. So it must not hold slots that others need. */
    boolean onlyWaits() {
        return this == INGEST || this == QUERY || this == QUERY_STATE;
    }

    boolean runsLong(long requestBytes) {
        return this == LISTING
                || limit == Limit.LARGE_COMMITS
                || (changesAndReplies() && requestBytes > SMALL_COMMIT_BYTES);
    }

    Limit limit() {
        return limit;
    }

    long cost(long requestBytes) {
        return baseCost + (requestBytesPerUnit == 0 ? 0 : requestBytes / requestBytesPerUnit);
    }

    long replyCost(long replyBytes) {
        return replyBytesPerUnit == 0 ? 0 : replyBytes / replyBytesPerUnit;
    }

    /** In slots, of which a small commit takes one. Its share is charged by these and by how long it really runs. */
    long weight(long requestBytes) {
        if (onlyWaits()) {
            return slots;
        }
        return slots + requestBytes / (limit == Limit.BYTES ? COPIED_BYTES_PER_SLOT : PARSED_BYTES_PER_SLOT);
    }
}
