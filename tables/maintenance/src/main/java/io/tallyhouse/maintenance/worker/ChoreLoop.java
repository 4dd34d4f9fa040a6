package io.tallyhouse.maintenance.worker;

import com.google.common.collect.Lists;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.Upkeep;
import io.tallyhouse.model.catalog.Upkeep.Chore;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Claims tables from the shards that it is told have one chore due, and gives them their turns. It never polls. */
final class ChoreLoop implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ChoreLoop.class);

    /** Asking a shard that is down takes until a timeout, so it is left out for this many times as long. */
    private static final int REST_FACTOR = 4;

    private static final int TRIES = 3;
    private static final Duration LEAST_REST = Duration.ofSeconds(1);

    /** One bounded turn of work, on tables of one shard. */
    interface Job {
        /** Returns whether any is due again at once. After a failure they are offered again when their lease ends. */
        boolean run(List<TableId> tables);
    }

    /** @param slots how many turns run at once */
    record Plan(Chore chore, Job job, int tablesPerTurn, int slots, Duration lease, ThreadFactory threads) {}

    private final Plan plan;
    private final Upkeep upkeep;
    private final MeterRegistry metrics;
    private final String name;
    private final ExecutorService threads;
    private final Semaphore freeSlots;
    private final BlockingQueue<Integer> shardsToAsk = new LinkedBlockingQueue<>();
    private final Map<Integer, Long> restUntilNanos = new HashMap<>();

    private ChoreLoop(Plan plan, Upkeep upkeep, MeterRegistry metrics) {
        this.plan = plan;
        this.upkeep = upkeep;
        this.metrics = metrics;
        this.name = plan.chore().name().toLowerCase(Locale.ROOT);
        this.threads = Executors.newCachedThreadPool(plan.threads());
        this.freeSlots = new Semaphore(plan.slots());
    }

    static ChoreLoop start(Plan plan, Upkeep upkeep, MeterRegistry metrics) {
        ChoreLoop loop = new ChoreLoop(plan, upkeep, metrics);
        loop.threads.execute(loop::dispatch);
        return loop;
    }

    /** On a thread like its jobs', but in no slot. */
    void runAside(Runnable work) {
        threads.execute(work);
    }

    @Override
    public void close() {
        threads.shutdownNow();
    }

    private void dispatch() {
        try {
            while (!threads.isShutdown()) {
                serve(shardsToAsk.take());
            }
        } catch (InterruptedException | RejectedExecutionException closed) {
            LOG.debug("The {} loop has stopped", name);
        }
    }

    /** Has the shard asked for work, once a slot is free. */
    synchronized void ask(int shard) {
        if (!shardsToAsk.contains(shard)) {
            shardsToAsk.add(shard);
        }
    }

    private void serve(int shard) throws InterruptedException {
        freeSlots.acquire();
        int slots = 1 + freeSlots.drainPermits();
        int room = slots * plan.tablesPerTurn();
        List<TableId> tables = claim(shard, room);
        List<List<TableId>> turns = Lists.partition(tables, plan.tablesPerTurn());
        freeSlots.release(slots - turns.size());
        turns.forEach(turn -> threads.execute(() -> run(shard, turn)));
        if (tables.size() == room) {
            ask(shard);
        }
    }

    private List<TableId> claim(int shard, int limit) {
        long startNanos = System.nanoTime();
        if (startNanos - restUntilNanos.getOrDefault(shard, startNanos) < 0) {
            return List.of();
        }
        try {
            return upkeep.claim(shard, plan.chore(), limit, plan.lease());
        } catch (RuntimeException | Error problem) {
            long nowNanos = System.nanoTime();
            restUntilNanos.put(shard, nowNanos + LEAST_REST.toNanos() + REST_FACTOR * (nowNanos - startNanos));
            metrics.counter("tallyhouse.maintenance.failed.claims", "chore", name)
                    .increment();
            LOG.debug("Cannot claim {} work in shard {}", name, shard, problem);
            return List.of();
        }
    }

    /** Giving up leaves the table waiting for the rest of its lease, which is too dear for one refusal. */
    private boolean runPatiently(List<TableId> tables) {
        for (int tries = 1; ; tries++) {
            try {
                return plan.job().run(tables);
            } catch (RequestException problem) {
                boolean passing = problem.failure() == Failure.UNAVAILABLE || problem.failure() == Failure.UNKNOWN;
                if (!passing || tries == TRIES || threads.isShutdown()) {
                    throw problem;
                }
                LOG.info("Trying again to {} table {}: {}", name, tables, problem.getMessage());
                LockSupport.parkNanos(LEAST_REST.toNanos());
            }
        }
    }

    private void run(int shard, List<TableId> tables) {
        Timer.Sample started = Timer.start(metrics);
        String outcome = "failed";
        try {
            if (runPatiently(tables)) {
                ask(shard);
            }
            outcome = "done";
        } catch (RequestException problem) {
            if (problem.failure() == Failure.NO_SUCH_TABLE) {
                outcome = "done";
            } else {
                LOG.warn("Cannot {} table {} now: {}", name, tables, problem.getMessage());
            }
        } catch (RuntimeException problem) {
            LOG.error("Cannot {} table {}", name, tables, problem);
        } finally {
            started.stop(metrics.timer("tallyhouse.maintenance.turns", "chore", name, "outcome", outcome));
            freeSlots.release();
        }
    }
}
