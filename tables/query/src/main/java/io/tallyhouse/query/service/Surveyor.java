package io.tallyhouse.query.service;

import com.google.common.util.concurrent.Uninterruptibles;
import io.tallyhouse.catalog.client.queries.QueryLedger;
import io.tallyhouse.catalog.client.queries.QueryLedgers;
import io.tallyhouse.catalog.protocol.queries.Backlog;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;

/**
 * Looks after the ledgers of the shards that this node leads. It offers workers whatever
 * is due there, so that a lost offer costs only a moment.
 */
final class Surveyor implements AutoCloseable {
    private static final Duration INTERVAL = Duration.ofMillis(100);
    /** For a shard with no open query. */
    private static final Duration IDLE_INTERVAL = Duration.ofSeconds(1);

    private static final Duration COUNT_INTERVAL = Duration.ofSeconds(5);

    private record Count(int queued, long atNanos) {}

    private final Map<Integer, Count> counts = new ConcurrentHashMap<>();
    private final QueryLedgers ledgers;
    private final Consumer<Backlog> workers;
    private final StrayResults strays;
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    private final Set<Object> underWay = ConcurrentHashMap.newKeySet();
    private final Thread thread = Thread.ofVirtual().name("query-surveyor").unstarted(this::serve);

    private Surveyor(QueryLedgers ledgers, Consumer<Backlog> workers, StrayResults strays) {
        this.ledgers = ledgers;
        this.workers = workers;
        this.strays = strays;
    }

    static Surveyor start(QueryLedgers ledgers, Consumer<Backlog> workers, StrayResults strays) {
        Surveyor surveyor = new Surveyor(ledgers, workers, strays);
        surveyor.thread.start();
        return surveyor;
    }

    int queued() {
        return ledgers.ledHere().stream()
                .map(ledger -> counts.get(ledger.shard()))
                .filter(Objects::nonNull)
                .mapToInt(Count::queued)
                .sum();
    }

    @Override
    public void close() {
        thread.interrupt();
        Uninterruptibles.joinUninterruptibly(thread);
        threads.shutdownNow();
    }

    private void serve() {
        while (sleep(INTERVAL)) {
            Workshop.attempt("begin the surveys", () -> ledgers.ledHere().forEach(this::visit));
        }
    }

    private void visit(QueryLedger ledger) {
        unlessUnderWay(ledger.shard(), () -> survey(ledger));
        if (ledger.shard() == StrayResults.SWEEPING_SHARD) {
            unlessUnderWay(strays, () -> {
                Workshop.attempt("sweep the results", strays::sweep);
                sleep(StrayResults.INTERVAL);
            });
        }
    }

    /** Each on a thread of its own, so that a shard that does not answer delays no other. */
    private void unlessUnderWay(Object key, Runnable step) {
        if (underWay.add(key)) {
            threads.execute(() -> {
                try {
                    Workshop.attempt("survey the queries", step);
                } finally {
                    underWay.remove(key);
                }
            });
        }
    }

    private void survey(QueryLedger ledger) {
        Count last = counts.get(ledger.shard());
        boolean counting = last == null || System.nanoTime() - last.atNanos() > COUNT_INTERVAL.toNanos();
        Backlog backlog = counting ? ledger.countedBacklog() : ledger.backlog();
        if (counting) {
            counts.put(ledger.shard(), new Count(backlog.getQueued(), System.nanoTime()));
        }
        workers.accept(backlog.toBuilder().clearPools().clearQueued().build());
        backlog.getPoolsList()
                .forEach(pool ->
                        workers.accept(pool.toBuilder().setShard(ledger.shard()).build()));

        if (backlog.getPackedFor() != 0) {
            QueryLedger home = ledgers.of(backlog.getPackedFor());
            unlessUnderWay(home, home::migrate);
        }
        if (!backlog.getHasOpen() && !backlog.getTimerDue()) {
            sleep(IDLE_INTERVAL);
        }
    }

    private static boolean sleep(Duration pause) {
        try {
            Thread.sleep(pause);
            return true;
        } catch (InterruptedException closing) {
            return false;
        }
    }
}
