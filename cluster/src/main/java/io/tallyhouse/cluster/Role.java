package io.tallyhouse.cluster;

/** What a node does. Every catalog node is also a gateway. */
public enum Role {
    CATALOG,
    STORE,
    WORKER
}
