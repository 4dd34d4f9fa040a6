package io.tallyhouse.torture.client;

/** Clients that a run has only if asked, so that an old seed keeps its workload. */
public enum OptionalLoad {
    INGEST,
    SQL,
    REVOCATION,
    TWINS,
    SUCCESSIONS,
    REPLACEMENTS,
    FILES
}
