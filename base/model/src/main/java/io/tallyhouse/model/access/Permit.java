package io.tallyhouse.model.access;

/** This node's knowledge of whether one secret still counts. Keep it: asking again then needs no look-up. */
public interface Permit {
    /** Refuses only what is already known to be refused, and never blocks. */
    void screen();

    /** Whether {@link #confirm} would pass at once. It never blocks, and keeps the permit fresh just as well. */
    boolean isConfirmed();

    /**
     * Fails with {@code UNAUTHENTICATED} once the secret is revoked or its tenant deleted, {@code FORBIDDEN} while the
     * tenant is suspended, and {@code UNAVAILABLE} if this node cannot find out. It blocks only after a long pause in
     * use. Long work should call it every few seconds.
     */
    void confirm();

    /**
     * The same for what a pinned query needs to go on, which must outlast the tenant's home shard. If this node cannot
     * find out, it goes by what it last heard.
     */
    void confirmForPin();
}
