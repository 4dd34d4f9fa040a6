package io.tallyhouse.bench.cleanup;

import io.tallyhouse.bench.load.Metrics;

/** Work for maintenance, built through the ordinary routes and held back until it is released. */
public interface Backlog {
    String name();

    long size();

    void release();

    /** A count that rises by one for each item that is cleared, whatever it starts from. */
    double progress(Metrics metrics, long otherCommits);
}
