package io.tallyhouse.membership;

/** What a node does. Every catalog node is also a gateway. */
public enum Role {
    CATALOG,
    STORE,
    WORKER
}
