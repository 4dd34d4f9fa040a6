package io.tallyhouse.replication.platform;

import java.time.Duration;
import java.util.concurrent.Executor;

/** Runs tasks one at a time, in order. Its tasks must not wait for a sync or for the network. */
public interface Loop extends Executor {
    void schedule(Runnable task, Duration delay);
}
