package io.tallyhouse.query.service;

import io.tallyhouse.catalog.protocol.queries.Backlog;

/** Tells other nodes' workers what a shard has for them, so that none of them polls. An offer may be lost. */
@FunctionalInterface
public interface Offers {
    /** Goes to a few of them, and does not block. Returns whether there is any. */
    boolean send(Backlog backlog);

    /** Whether this node's worker is among those that run this pool's queries. */
    default boolean isForThisNode(String pool) {
        return true;
    }
}
