package io.tallyhouse.engines;

import io.tallyhouse.client.Table;
import io.tallyhouse.model.Futures;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;

/** Appends events, with ids from {@link #FIRST_ID} up, in enough files to keep compaction busy. */
final class NativeWriter implements AutoCloseable {
    static final long FIRST_ID = 1_000_000;

    private static final int FILES_PER_COMMIT = 16;
    private static final Duration PAUSE = Duration.ofMillis(500);

    private final CompletableFuture<Long> lastId;
    private volatile boolean stopping;

    NativeWriter(Table table) {
        lastId = CompletableFuture.supplyAsync(() -> write(table), Thread::startVirtualThread);
    }

    /** Returns the rows that were acknowledged. */
    List<String> stop() {
        close();
        return Lake.events(FIRST_ID, Futures.await(lastId));
    }

    @Override
    public void close() {
        stopping = true;
    }

    private long write(Table table) {
        long id = FIRST_ID - 1;
        do {
            Lake.appendFiles(table, id + 1, id + FILES_PER_COMMIT);
            id += FILES_PER_COMMIT;
            LockSupport.parkNanos(PAUSE.toNanos());
        } while (!stopping);
        return id;
    }
}
