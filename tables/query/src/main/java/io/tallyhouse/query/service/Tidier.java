package io.tallyhouse.query.service;

import com.google.protobuf.ByteString;
import io.tallyhouse.catalog.queries.proto.Lifetimes;
import io.tallyhouse.catalog.queries.proto.Query;
import io.tallyhouse.catalog.queries.proto.QueryId;
import io.tallyhouse.catalog.queries.proto.QueryRecord;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Frees the pins and unused pages of queries that have ended, and later deletes their results. Any step may be done twice. */
final class Tidier implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Tidier.class);
    private static final Duration LEASE = Duration.ofSeconds(10);
    private static final Duration SWEEP_INTERVAL = Duration.ofSeconds(30);

    private final Workshop workshop;
    private final Duration longestLife;
    private final InstantSource clock;
    private final Semaphore idle = new Semaphore(1);
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    private long nextSweepNanos = System.nanoTime();

    Tidier(Workshop workshop, Lifetimes lifetimes, InstantSource clock) {
        this.workshop = workshop;
        this.longestLife = Duration.ofMillis(lifetimes.getRunMs() + lifetimes.getResultMs());
        this.clock = clock;
    }

    /** Returns at once, so that a slow store never costs a running query its lease. */
    void poke(boolean tidyingDue) {
        boolean sweepDue = System.nanoTime() - nextSweepNanos >= 0;
        if ((tidyingDue || sweepDue) && idle.tryAcquire()) {
            nextSweepNanos = sweepDue ? System.nanoTime() + SWEEP_INTERVAL.toNanos() : nextSweepNanos;
            threads.execute(() -> {
                try {
                    attempt(sweepDue ? this::sweepStrays : this::tidy);
                } finally {
                    idle.release();
                }
            });
        }
    }

    @Override
    public void close() {
        threads.shutdownNow();
    }

    private void tidy() {
        Queue<Query> done = new ConcurrentLinkedQueue<>();
        try (ExecutorService each = Executors.newVirtualThreadPerTaskExecutor()) {
            for (QueryRecord record : workshop.ledger().claimTidying(LEASE)) {
                each.execute(() -> attempt(() -> {
                    tidy(record.getQuery(), record.getJob().getCheckpoint());
                    done.add(record.getQuery());
                }));
            }
        }
        if (!done.isEmpty()) {
            workshop.ledger().tidied(List.copyOf(done));
        }
    }

    private void tidy(Query query, ByteString checkpoint) {
        if (query.getTidying() == Query.Tidying.ERASE) {
            workshop.results().erase(query.getId());
            return;
        }
        if (!checkpoint.isEmpty()) {
            release(query, checkpoint);
        }
        // An attempt that fails erases its own pages, but not if its worker dies or cannot reach the store.
        if (query.getAttempt() > (query.hasResult() ? 1 : 0)) {
            workshop.results().eraseUnused(query);
        }
    }

    private void release(Query query, ByteString checkpoint) {
        try {
            workshop.engine().release(workshop.submitters().actingFor(query), checkpoint);
        } catch (RequestException failure) {
            if (Workshop.mayPass(failure)) {
                throw failure;
            }
            LOG.info("the pins of query {} are left to end: {}", query.getId().getUuid(), failure.getMessage());
        }
    }

    /** A worker that was paused can write a page after its query has been erased. */
    private void sweepStrays() {
        for (QueryId id : workshop.results().submittedBefore(clock.instant().minus(longestLife))) {
            if (isErased(id)) {
                workshop.results().erase(id);
            }
        }
    }

    private boolean isErased(QueryId id) {
        try {
            return workshop.ledger().find(id).getQuery().getTidying() == Query.Tidying.FORGET;
        } catch (RequestException failure) {
            return failure.failure() == Failure.NOT_FOUND;
        }
    }

    private static void attempt(Runnable step) {
        try {
            step.run();
        } catch (RequestException failure) {
            LOG.debug("tidying after a query must wait: {}", failure.getMessage());
        } catch (RuntimeException bug) {
            LOG.error("cannot tidy after a query", bug);
        }
    }
}
