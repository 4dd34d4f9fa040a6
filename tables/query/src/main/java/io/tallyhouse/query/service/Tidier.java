package io.tallyhouse.query.service;

import com.google.protobuf.ByteString;
import io.tallyhouse.catalog.client.queries.QueryLedger;
import io.tallyhouse.catalog.protocol.LedgerRules;
import io.tallyhouse.catalog.protocol.queries.Query;
import io.tallyhouse.catalog.protocol.queries.QueryRecord;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.query.engine.Checkpoints;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Frees the pins and unused pages of queries that have ended, and later deletes their results. Any step may be done twice. */
final class Tidier implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Tidier.class);
    private static final Duration LEASE = Duration.ofSeconds(10);
    private static final String PURPOSE = "tidy after a query";

    private final Workshop workshop;
    private final Set<Integer> shardsUnderWay = ConcurrentHashMap.newKeySet();
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();

    Tidier(Workshop workshop) {
        this.workshop = workshop;
    }

    /** Returns at once, so that a slow store never costs a running query its lease. */
    synchronized void start(int shard) {
        if (!threads.isShutdown() && shardsUnderWay.add(shard)) {
            threads.execute(() -> {
                try {
                    Workshop.attempt(PURPOSE, () -> tidyAll(workshop.ledgers().of(shard)));
                } finally {
                    shardsUnderWay.remove(shard);
                }
            });
        }
    }

    @Override
    public synchronized void close() {
        threads.shutdownNow();
    }

    private void tidyAll(QueryLedger ledger) {
        List<QueryRecord> claimed;
        do {
            claimed = ledger.claimTidying(LEASE);
            tidy(claimed, ledger);
        } while (claimed.size() == LedgerRules.MAX_TIDIED && !threads.isShutdown());
    }

    private void tidy(List<QueryRecord> claimed, QueryLedger ledger) {
        Queue<Query> done = new ConcurrentLinkedQueue<>();
        try (ExecutorService each = Executors.newVirtualThreadPerTaskExecutor()) {
            for (QueryRecord record : claimed) {
                each.execute(() -> Workshop.attempt(PURPOSE, () -> {
                    tidy(record.getQuery(), record.getJob().getCheckpoint());
                    done.add(record.getQuery());
                }));
            }
        }
        if (!done.isEmpty()) {
            ledger.tidied(List.copyOf(done));
        }
    }

    private void tidy(Query query, ByteString checkpoint) {
        if (query.getWasDirect()) {
            return;
        }
        if (query.getTidying() == Query.Tidying.ERASE) {
            workshop.results().erase(query.getId());
            return;
        }
        if (!checkpoint.isEmpty()) {
            release(query, Checkpoints.withoutPinsOf(query.getResult().getTransaction(), checkpoint));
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
}
