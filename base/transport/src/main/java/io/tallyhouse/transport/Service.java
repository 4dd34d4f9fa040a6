package io.tallyhouse.transport;

import java.net.ProtocolException;

/** What a message is for. Each service has connections of its own, so bulk bytes never delay a vote or a commit. */
public enum Service {
    /** Raft messages and recovery probes. */
    RAFT(1),
    /** Commands on their way to a group's leader, and as one-way messages the changes of tenants' access. */
    PROPOSAL(2),
    /** Reads on their way to a group's leader, and as one-way messages the changes of tenants' limits. */
    QUERY(3),
    /** Copies of a replica's rows. */
    CHECKPOINT(4),
    /** Small store messages: look-ups, deletes, probes. */
    STORE_CONTROL(5),
    /** Object bytes and listings. */
    STORE_DATA(6),
    /** Joining and the cluster map, and as one-way messages the offers of maintenance. */
    CLUSTER(7),
    /** What tenants have used on each node. */
    USAGE(8),
    /** Small objects and deletes on their way to their holders, whose replies are small too. */
    STORE_WRITES(9),
    /** The rows that a leader has written, for its followers. */
    SHARED_ROWS(13),
    /** Readings of wall clocks. */
    CLOCK(20),
    /** What a shard has for workers of SQL to do. */
    SQL_OFFERS(21),
    /** An engine's reads of rendered files, and as one-way messages its uploads, for the node that it loaded from. */
    ENGINE_VISITS(59),
    /** Reads of a group that has no leader. */
    STALE_QUERY(87),
    /** What a node remembers of a tenant whose home shard is out of reach. */
    KEYRINGS(88);

    /** The one connection to each peer that always has heartbeats. When it ends, so do the others. */
    static final Service WATCHED = CLUSTER;

    private final int wireId;

    Service(int wireId) {
        this.wireId = wireId;
    }

    int wireId() {
        return wireId;
    }

    /**
     * Whether two nodes use one connection both ways, the one that the lesser id dialled. Then one write takes all that
     * is for the peer, and TCP's acknowledgements ride on it. It suits a service that sends little at a time.
     */
    boolean isTwoWay() {
        return this == RAFT || this == STORE_WRITES;
    }

    /** The store has nothing but the cluster's id by which to tell its own nodes from strangers. */
    boolean needsSameCluster() {
        return this == STORE_CONTROL || this == STORE_DATA || this == STORE_WRITES;
    }

    static Service fromWireId(int wireId) throws ProtocolException {
        for (Service service : values()) {
            if (service.wireId == wireId) {
                return service;
            }
        }
        throw new ProtocolException("unknown service " + wireId);
    }
}
