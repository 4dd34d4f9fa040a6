package io.tallyhouse.worker;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.Scheduling;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.Catalog;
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
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Goes round the shards, claiming as many tables as it has free slots for, and gives each one turn of one chore. */
final class ChoreLoop implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ChoreLoop.class);

    /** Asking a shard that is down takes until a timeout, so it is left out for this many times as long. */
    private static final int REST_FACTOR = 4;

    private static final int TRIES = 3;
    private static final Duration LEAST_REST = Duration.ofSeconds(1);

    /** One bounded turn of work on one table. */
    interface Job {
        /** After a failure the table is offered again when its lease ends. */
        void run(TableId table);
    }

    record Plan(Chore chore, Job job, int slots, Duration poll, Duration lease, Thread.Builder threads) {}

    private final Plan plan;
    private final Catalog catalog;
    private final MeterRegistry metrics;
    private final String name;
    private final ExecutorService threads;
    private final Semaphore freeSlots;
    private final BlockingQueue<Integer> shardsToAsk = new LinkedBlockingQueue<>();
    private final Map<Integer, Long> restUntilNanos = new HashMap<>();

    private ChoreLoop(Plan plan, Catalog catalog, MeterRegistry metrics) {
        this.plan = plan;
        this.catalog = catalog;
        this.metrics = metrics;
        this.name = plan.chore().name().toLowerCase(Locale.ROOT);
        this.threads =
                Executors.newCachedThreadPool(threadFactory(plan.threads().name(name + "-", 0)));
        this.freeSlots = new Semaphore(plan.slots());
    }

    static ChoreLoop start(Plan plan, Catalog catalog, MeterRegistry metrics) {
        ChoreLoop loop = new ChoreLoop(plan, catalog, metrics);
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

    private static ThreadFactory threadFactory(Thread.Builder builder) {
        ThreadFactory factory = builder.factory();
        // At a low priority, merges fall behind on a full machine, and files pile up just when commits are most.
        return builder instanceof Thread.Builder.OfVirtual ? factory : Scheduling.PATIENT.threads(factory);
    }

    private void dispatch() {
        try {
            long nextRoundNanos = System.nanoTime();
            while (!threads.isShutdown()) {
                if (System.nanoTime() - nextRoundNanos >= 0) {
                    catalog.shards().get().forEach(this::ask);
                    nextRoundNanos = System.nanoTime() + plan.poll().toNanos();
                }
                Integer shard = shardsToAsk.poll(nextRoundNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
                if (shard != null) {
                    serve(shard);
                }
            }
        } catch (InterruptedException | RejectedExecutionException closed) {
            LOG.debug("The {} loop has stopped", name);
        }
    }

    /** Has the shard asked for work without waiting for the next round. */
    synchronized void ask(int shard) {
        if (!shardsToAsk.contains(shard)) {
            shardsToAsk.add(shard);
        }
    }

    private void serve(int shard) throws InterruptedException {
        freeSlots.acquire();
        int room = 1 + freeSlots.drainPermits();
        List<TableId> tables = claim(shard, room);
        freeSlots.release(room - tables.size());
        tables.forEach(table -> threads.execute(() -> run(table)));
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
            return catalog.upkeep().claim(shard, plan.chore(), limit, plan.lease());
        } catch (RuntimeException problem) {
            long nowNanos = System.nanoTime();
            restUntilNanos.put(shard, nowNanos + LEAST_REST.toNanos() + REST_FACTOR * (nowNanos - startNanos));
            metrics.counter("tallyhouse.maintenance.failed.claims", "chore", name)
                    .increment();
            LOG.debug("Cannot claim {} work in shard {}", name, shard, problem);
            return List.of();
        }
    }

    /** Giving up leaves the table waiting for the rest of its lease, which is too dear for one refusal. */
    private void runPatiently(TableId table) {
        for (int tries = 1; ; tries++) {
            try {
                plan.job().run(table);
                return;
            } catch (RequestException problem) {
                boolean passing = problem.failure() == Failure.UNAVAILABLE || problem.failure() == Failure.UNKNOWN;
                if (!passing || tries == TRIES || threads.isShutdown()) {
                    throw problem;
                }
                LOG.info("Trying again to {} table {}: {}", name, table, problem.getMessage());
                LockSupport.parkNanos(LEAST_REST.toNanos());
            }
        }
    }

    private void run(TableId table) {
        Timer.Sample started = Timer.start(metrics);
        String outcome = "failed";
        try {
            runPatiently(table);
            // A busy table is often due again by now, and should not wait for the next round.
            ask(table.shard());
            outcome = "done";
        } catch (RequestException problem) {
            if (problem.failure() == Failure.NO_SUCH_TABLE) {
                outcome = "done";
            } else {
                LOG.warn("Cannot {} table {} now: {}", name, table, problem.getMessage());
            }
        } catch (RuntimeException problem) {
            LOG.error("Cannot {} table {}", name, table, problem);
        } finally {
            started.stop(metrics.timer("tallyhouse.maintenance.turns", "chore", name, "outcome", outcome));
            freeSlots.release();
        }
    }
}
