package io.tallyhouse.query.service;

import io.tallyhouse.catalog.protocol.QueryStates;
import io.tallyhouse.catalog.protocol.queries.QueryRecord;
import io.tallyhouse.model.Futures;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What all the requests on a node that ask after one query share, so that a thousand cost its shard no more than one. */
final class QueryWatch {
    /** One kind of read. At most one is under way, and each answers all who asked before it began. */
    static final class Reads {
        private @Nullable CompletableFuture<QueryRecord> next;
        private CompletableFuture<QueryRecord> latest = CompletableFuture.completedFuture(null);
        private long begun;

        synchronized long begun() {
            return begun;
        }

        /** The answer of a read that had not begun when {@link #begun} gave this count. */
        QueryRecord after(long count, Supplier<QueryRecord> read) {
            CompletableFuture<QueryRecord> own = new CompletableFuture<>();
            CompletableFuture<QueryRecord> shared;
            CompletableFuture<QueryRecord> before;
            synchronized (this) {
                before = latest;
                shared = begun > count ? latest : next;
                next = shared == null ? own : next;
            }
            if (shared != null) {
                return Futures.await(shared);
            }
            var _ = before.exceptionally(_ -> null).join();
            synchronized (this) {
                latest = own;
                next = null;
                begun++;
            }
            return Futures.await(own.completeAsync(read, Runnable::run));
        }
    }

    record News(long number, QueryRecord record) {}

    final Reads polls = new Reads();
    volatile long polledAtMs;

    private QueryRecord told = QueryRecord.getDefaultInstance();
    private long tellings;

    synchronized void tell(QueryRecord record) {
        // Word of a page can come after word of the end.
        if (tellings == 0 || QueryStates.isOpen(told.getQuery())) {
            told = record;
            tellings++;
            notifyAll();
        }
    }

    synchronized long tellings() {
        return tellings;
    }

    /** Null if nothing more has been told within that time. A monitor, since a timeout costs it no look at the other waiters. */
    synchronized @Nullable News newsAfter(long count, long waitNanos) throws InterruptedException {
        long endNanos = System.nanoTime() + waitNanos;
        while (tellings == count && endNanos - System.nanoTime() > 0) {
            TimeUnit.NANOSECONDS.timedWait(this, endNanos - System.nanoTime());
        }
        return tellings == count ? null : new News(tellings, told);
    }
}
