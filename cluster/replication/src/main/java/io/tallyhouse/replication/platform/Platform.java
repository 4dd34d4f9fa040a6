package io.tallyhouse.replication.platform;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Executor;

/** Every thread, clock and source of chance that replication uses, so that a simulation can supply its own. */
public interface Platform extends AutoCloseable {
    /** The same loop for every group, since they send together. */
    Loop loop(int group);

    /** Writes and syncs the shared log. */
    Executor logWriter();

    /** For slow disk work: opening, flushing and copying rows, and reading old entries. */
    Executor disk();

    /** Applies the entries that a caller waits for. */
    Executor appliers();

    /** Applies followers' entries, in runs that would delay the others. */
    Executor backgroundAppliers();

    Executor queries();

    /** For the queries that a tenant's long work sends. */
    default Executor longQueries(int tenant) {
        return queries();
    }

    /** For a crowd of requests that have waited for a leader. */
    default Executor retries() {
        return loop(0);
    }

    long nanoTime();

    long wallTimeMs();

    long randomLong();

    /** Not zero. It outlasts reboots and renames, and differs for a copy of the file. */
    long identityOf(Path file) throws IOException;

    /** Waits for running tasks, and drops later ones. */
    @Override
    void close();
}
