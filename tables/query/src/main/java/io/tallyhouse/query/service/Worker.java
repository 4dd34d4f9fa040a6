package io.tallyhouse.query.service;

import com.google.common.util.concurrent.Uninterruptibles;
import io.tallyhouse.catalog.queries.proto.QueryCommand;
import io.tallyhouse.catalog.queries.proto.QueryRecord;
import io.tallyhouse.catalog.queries.proto.QueryReply;
import io.tallyhouse.catalog.queries.proto.Room;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.runtime.DiskHealth;
import io.tallyhouse.runtime.Scheduling;
import io.tallyhouse.runtime.Settings;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Takes queries while it has free slots, and keeps up their leases. The ledger chooses whose turn it is. */
final class Worker implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Worker.class);
    private static final Duration POLL = Duration.ofMillis(100);
    /** It carries progress one way and cancellations the other. */
    private static final Duration BEAT = Duration.ofMillis(300);

    /** A rerun may cost hours, so queries wait this long for a bad disk before their leases are left to end. */
    private static final Duration DISK_PATIENCE = Duration.ofSeconds(30);

    private static final Duration RIGHTS_CHECK = Duration.ofSeconds(2);

    /** Enough for a crash of each of three nodes in turn. A worker that is stopped hands its queries back. */
    private static final int MAX_LOST_LEASES = 4;

    private static final Duration HANDING_BACK = Duration.ofSeconds(2);

    /** Each beat names the queries that were lately handed on, so a worker with this many takes no more for now. */
    private static final int MAX_HANDED_ON = 1000;

    private final String node;
    private final Workshop workshop;
    private final Tidier tidier;
    private final BooleanSupplier accepting;
    private final DiskHealth disk;
    private final int slots;
    private final Duration lease;
    private final Map<QueryRun, Thread> runs = new ConcurrentHashMap<>();
    private final Map<QueryCommand.Beat.Held, Long> handedOnUntilNanos = new ConcurrentHashMap<>();
    private final Semaphore wakeUps = new Semaphore(0);
    private final Thread thread = Thread.ofVirtual().name("query-worker").unstarted(this::serve);
    private volatile boolean claiming;
    private long nextBeatNanos = System.nanoTime();
    private long nextRightsCheckNanos = System.nanoTime();

    private Worker(
            String node,
            Workshop workshop,
            Tidier tidier,
            BooleanSupplier accepting,
            DiskHealth disk,
            Settings settings) {
        this.node = node;
        this.workshop = workshop;
        this.tidier = tidier;
        this.accepting = accepting;
        this.disk = disk;
        this.slots = settings.get(QuerySettings.SLOTS);
        this.lease = settings.get(QuerySettings.LEASE);
    }

    static Worker start(
            String node,
            Workshop workshop,
            Tidier tidier,
            BooleanSupplier accepting,
            DiskHealth disk,
            Settings settings) {
        Worker worker = new Worker(node, workshop, tidier, accepting, disk, settings);
        workshop.metrics().gauge("tallyhouse.queries.running", worker, Worker::running);
        worker.thread.start();
        return worker;
    }

    int running() {
        return runs.size();
    }

    /** Counts a claim that is under way too, so that a drain never sees none just before one starts. */
    int busy() {
        return (claiming ? 1 : 0) + running();
    }

    /** A worker that is half full leaves the query to whichever polls first, which spreads the load. */
    void wake() {
        if (running() * 2 < slots) {
            wakeUps.release();
        }
    }

    /** Its queries are rerun elsewhere. */
    @Override
    public void close() {
        thread.interrupt();
        Uninterruptibles.joinUninterruptibly(thread);
        List<QueryCommand.Beat.Held> held = Stream.concat(
                        runs.keySet().stream().map(QueryRun::held), handedOnUntilNanos.keySet().stream())
                .toList();
        runs.forEach(Worker::stop);
        if (!held.isEmpty()) {
            Uninterruptibles.joinUninterruptibly(Thread.startVirtualThread(() -> handBack(held)), HANDING_BACK);
        }
        tidier.close();
        workshop.engine().close();
    }

    private void handBack(List<QueryCommand.Beat.Held> held) {
        try {
            workshop.ledger()
                    .beat(QueryCommand.Beat.newBuilder()
                            .setMaxLostLeases(MAX_LOST_LEASES)
                            .addAllGivenUp(held));
        } catch (RequestException unreachable) {
            LOG.debug("the queries are rerun once their leases end: {}", unreachable.getMessage());
        }
    }

    private void serve() {
        try {
            while (true) {
                boolean woken = wakeUps.tryAcquire(POLL.toNanos(), TimeUnit.NANOSECONDS);
                wakeUps.drainPermits();
                try {
                    step(woken);
                } catch (RequestException unreachable) {
                    LOG.debug("cannot reach the queries' shard: {}", unreachable.getMessage());
                } catch (RuntimeException bug) {
                    LOG.error("cannot schedule queries", bug);
                }
            }
        } catch (InterruptedException _) {
            LOG.debug("the worker for queries has stopped");
        }
    }

    private void step(boolean woken) {
        if (disk.oldestUnfinished().compareTo(DISK_PATIENCE) >= 0) {
            runs.forEach(Worker::stop);
            return;
        }
        if (System.nanoTime() - nextRightsCheckNanos >= 0) {
            nextRightsCheckNanos = System.nanoTime() + RIGHTS_CHECK.toNanos();
            runs.keySet().forEach(run -> Thread.startVirtualThread(run::cancelIfRevoked));
        }
        boolean hasNews = !runs.isEmpty() || !handedOnUntilNanos.isEmpty();
        boolean mustBeat = woken || (hasNews && System.nanoTime() - nextBeatNanos >= 0);
        if (!mustBeat) {
            QueryReply due = workshop.ledger().due(room());
            tidier.poke(due.getTidyingDue());
            mustBeat = due.getBeatDue();
        }
        if (mustBeat) {
            claiming = true;
            try {
                beat();
            } finally {
                claiming = false;
            }
        }
    }

    private void beat() {
        nextBeatNanos = System.nanoTime() + BEAT.toNanos();
        QueryCommand.Beat.Builder beat = QueryCommand.Beat.newBuilder()
                .setWorker(node)
                .setLeaseMs(lease.toMillis())
                .setMaxLostLeases(MAX_LOST_LEASES)
                .setRoom(room());
        runs.keySet().forEach(run -> beat.addHeld(run.held()));
        beat.addAllGivenUp(List.copyOf(handedOnUntilNanos.keySet()));
        QueryReply reply = workshop.ledger().beat(beat);
        // Only now is it certain that the ledger has heard of them.
        for (QueryCommand.Beat.Held told : beat.getGivenUpList()) {
            handedOnUntilNanos.computeIfPresent(told, (_, until) -> System.nanoTime() - until < 0 ? until : null);
        }
        tidier.poke(reply.getTidyingDue());
        runs.forEach((run, running) -> {
            if (reply.getLostList().stream().anyMatch(run::isSameAttempt)) {
                stop(run, running);
            }
        });
        reply.getRecordsList().forEach(this::start);
        // What is due may be only the queries that this worker passes over.
        if (reply.getBeatDue() && reply.getRecordsCount() > 0) {
            wake();
        }
    }

    private void start(QueryRecord claimed) {
        QueryRun run = new QueryRun(claimed, workshop);
        // A platform thread, because the engine copies whole files and results on it.
        Thread running = Thread.ofPlatform().name("query").daemon().unstarted(() -> {
            Scheduling.PATIENT.applyToThisThread();
            try {
                run.toEnd();
            } finally {
                run.handOnFor()
                        .ifPresent(pause -> handedOnUntilNanos.put(run.held(), System.nanoTime() + pause.toNanos()));
                runs.remove(run);
                wakeUps.release(run.leftOthersWaiting() || run.handOnFor().isPresent() ? 1 : 0);
            }
        });
        runs.put(run, running);
        running.start();
    }

    private static void stop(QueryRun run, Thread running) {
        if (run.abandon()) {
            running.interrupt();
        }
    }

    /** No query is preempted, so some slots are kept from tenants that already have one. */
    private Room room() {
        int free = !disk.isBad() && accepting.getAsBoolean() ? slots - running() : 0;
        if (free <= 0 || handedOnUntilNanos.size() >= MAX_HANDED_ON) {
            return Room.FOR_NOBODY;
        }
        return free > (slots + 2) / 4 ? Room.FOR_ANYONE : Room.FOR_NEWCOMERS;
    }
}
