package io.tallyhouse.replication.raft;

import io.tallyhouse.replication.platform.Platform;
import io.tallyhouse.runtime.DiskHealth;
import io.tallyhouse.runtime.scheduler.Payer;
import java.util.concurrent.Executor;

/** Runs one group's queries on the node's threads, and notices when none of them ends any more. Thread-safe. */
final class ReadExecutor implements Executor {
    private final Platform platform;
    private int unfinished;
    private long progressNanos;

    ReadExecutor(Platform platform) {
        this.platform = platform;
    }

    @Override
    public void execute(Runnable query) {
        begun();
        platform.queries().execute(() -> run(query));
    }

    /** A long query counts only once it runs. Its wait for its tenant's turn would be no shorter at another leader. */
    void executeFor(Payer payer, Runnable query) {
        if (payer.isLong()) {
            platform.longQueries(payer.tenant()).execute(() -> {
                begun();
                run(query);
            });
        } else {
            execute(query);
        }
    }

    private void run(Runnable query) {
        try {
            query.run();
        } finally {
            finished();
        }
    }

    synchronized boolean areStalled() {
        return unfinished > 0 && platform.nanoTime() - progressNanos >= DiskHealth.BAD_AFTER.toNanos();
    }

    private synchronized void begun() {
        if (unfinished++ == 0) {
            progressNanos = platform.nanoTime();
        }
    }

    private synchronized void finished() {
        unfinished--;
        progressNanos = platform.nanoTime();
    }
}
