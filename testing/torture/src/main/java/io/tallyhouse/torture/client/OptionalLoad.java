package io.tallyhouse.torture.client;

import java.util.EnumSet;
import java.util.Set;

/** Clients that a run has only if asked, so that an old seed keeps its workload. */
public enum OptionalLoad {
    INGEST,
    SQL,
    REVOCATION,
    TWINS,
    SUCCESSIONS,
    REPLACEMENTS,
    FILES,
    TRANSACTIONS,
    GRANTS,
    STRICT_SUCCESSIONS;

    /** What {@code --all} stands for. Later loads must be named, so that its seeds keep their workload too. */
    public static Set<OptionalLoad> usual() {
        return EnumSet.range(INGEST, FILES);
    }
}
