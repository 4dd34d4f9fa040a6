package io.tallyhouse.admission;

/** The kinds of request: which limit pays for each, what it costs there, and whether it is long work. */
public enum Work {
    /** A body's bytes stand for its files and columns, and are known before it is parsed. */
    COMMIT(Limit.COMMITS, 1, 2 << 10, 0),
    LARGE_COMMIT(Limit.LARGE_COMMITS, 1, 2 << 10, 0),
    /** It has manifests to read, and metadata to render. */
    ENGINE_COMMIT(Limit.COMMITS, 10, 2 << 10, 32 << 10),
    RESTORE(Limit.LARGE_COMMITS, 100, 0, 0),
    /** It takes four commands. */
    DDL(Limit.DDL, 1, 16 << 10, 0),
    /** A revocation or rotation. The credential's own DDL must neither delay it nor get it refused. */
    ACCESS(Limit.DDL, 1, 16 << 10, 0),
    READ(Limit.READS, 1, 4 << 10, 4 << 10),
    LISTING(Limit.READS, 1, 4 << 10, 4 << 10),
    /** Most of its reply is history that is already encoded. */
    LOAD(Limit.READS, 1, 4 << 10, 64 << 10),
    /** Its credential cannot write, or is not that of its tenant's burst of scheduled writers. So it has a queue of its own. */
    READERS_LOAD(Limit.READS, 1, 4 << 10, 64 << 10),
    PIN(Limit.PINS, 1, 4 << 10, 0),
    SIGN_IN(Limit.TOKENS, 1, 0, 0),
    INGEST(Limit.BYTES, 16 << 10, 1, 0),
    /** A Parquet file to store and commit. */
    FILE(Limit.BYTES, 16 << 10, 1, 0),
    /** A small S3 upload. Like those of any other S3 call, its bytes are charged as they move. */
    UPLOAD(Limit.BYTES, 16 << 10, 0, 0),
    STORE(Limit.BYTES, 16 << 10, 0, 0),
    /** A read of an Iceberg file that may have to be rendered first. */
    RENDERING(Limit.BYTES, 16 << 10, 0, 0),
    /** The same after a {@link #READERS_LOAD}. */
    READERS_RENDERING(Limit.BYTES, 16 << 10, 0, 0),
    QUERY(Limit.QUERIES, 1, 16 << 10, 0),
    /** It may wait for its query's end, and uses nothing meanwhile. */
    QUERY_STATE(Limit.READS, 1, 4 << 10, 4 << 10),
    RESULT(Limit.BYTES, 16 << 10, 0, 1);

    /** How a request is run. */
    enum Length {
        SHORT,
        /** It mostly waits, for encoders or SQL workers, so its time says nothing about the node. */
        WAITING,
        /** It waits for its turn to begin, and then runs in slices. */
        LONG,
        /** It runs in slices, but begins at once, since it may spend its time waiting for a client or an encoder. */
        STREAM
    }

    private static final int SMALL_BODY_BYTES = 64 << 10;

    private final Limit limit;
    private final int baseCost;
    private final int requestBytesPerUnit;
    private final int replyBytesPerUnit;

    Work(Limit limit, int baseCost, int requestBytesPerUnit, int replyBytesPerUnit) {
        this.limit = limit;
        this.baseCost = baseCost;
        this.requestBytesPerUnit = requestBytesPerUnit;
        this.replyBytesPerUnit = replyBytesPerUnit;
    }

    /** Whether its reply can be replaced with a refusal, which promises that nothing changed. */
    public boolean onlyReads() {
        return limit == Limit.READS || this == RESULT;
    }

    /** Whether it makes a change whose reply may hold a table's whole definition. */
    public boolean changesAndReplies() {
        return this == ENGINE_COMMIT || this == DDL || this == PIN;
    }

    /** The kind that it is if its credential cannot write. */
    public Work ofReader() {
        return switch (this) {
            case LOAD -> READERS_LOAD;
            case RENDERING -> READERS_RENDERING;
            default -> this;
        };
    }

    public Work sized(long requestBytes) {
        return this == COMMIT && requestBytes > SMALL_BODY_BYTES ? LARGE_COMMIT : this;
    }

    Length length(long requestBytes) {
        boolean isSmall = requestBytes <= SMALL_BODY_BYTES;
        return switch (this) {
            case COMMIT, READ, PIN, FILE, UPLOAD -> isSmall ? Length.SHORT : Length.LONG;
            case INGEST, QUERY, QUERY_STATE -> isSmall ? Length.WAITING : Length.STREAM;
            case STORE, RESULT -> Length.STREAM;
            case LARGE_COMMIT,
                    ENGINE_COMMIT,
                    RESTORE,
                    DDL,
                    ACCESS,
                    LISTING,
                    LOAD,
                    READERS_LOAD,
                    RENDERING,
                    READERS_RENDERING,
                    SIGN_IN -> Length.LONG;
        };
    }

    /** Whether every client sends it again after a refusal. */
    boolean isResent() {
        return this == COMMIT || this == FILE || this == UPLOAD;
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
}
