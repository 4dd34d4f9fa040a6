package io.tallyhouse.query.service;

import com.google.common.util.concurrent.Uninterruptibles;
import io.tallyhouse.catalog.client.queries.QueryLedger;
import io.tallyhouse.catalog.protocol.queries.Backlog;
import io.tallyhouse.catalog.protocol.queries.Query;
import io.tallyhouse.catalog.protocol.queries.QueryCommand;
import io.tallyhouse.catalog.protocol.queries.QueryRecord;
import io.tallyhouse.catalog.protocol.queries.QueryReply;
import io.tallyhouse.catalog.protocol.queries.Room;
import io.tallyhouse.runtime.DiskHealth;
import io.tallyhouse.runtime.Scheduling;
import io.tallyhouse.runtime.Settings;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes the queries that it is offered while it has free slots, and keeps up their leases. Each shard chooses whose turn it
 * is among its tenants, and the worker chooses among the shards by the same rule.
 */
final class Worker implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Worker.class);
    private static final Duration TICK = Duration.ofMillis(50);
    private static final Duration IDLE_TICK = Duration.ofSeconds(1);
    /** It carries progress one way and cancellations the other. */
    private static final Duration BEAT = Duration.ofMillis(300);
    /** A rerun may cost hours, so queries wait this long for a bad disk before their leases are left to end. */
    private static final Duration DISK_PATIENCE = Duration.ofSeconds(30);

    private static final Duration RIGHTS_CHECK = Duration.ofSeconds(2);
    /** Enough for a crash of each of three nodes in turn. A worker that is stopped hands its queries back. */
    private static final int MAX_LOST_LEASES = 4;

    private static final Duration HANDING_BACK = Duration.ofSeconds(2);
    /** Each beat names the queries that were lately handed on, so a shard with this many gives the worker no more for now. */
    private static final int MAX_HANDED_ON = 1000;

    /** The worker's dealings with one shard. Each has its own beats, so one that is down costs the others nothing. */
    private static final class Line {
        final QueryLedger ledger;
        final Map<QueryRun, Thread> runs = new ConcurrentHashMap<>();
        final Map<QueryCommand.Beat.Held, Long> handedOnUntilNanos = new ConcurrentHashMap<>();
        volatile boolean isBeating;
        /** Workers fire the timers, since they renew first. A leader that did would end every lease after a pause of its node. */
        volatile boolean isTimerDue;

        volatile long nextBeatNanos = System.nanoTime();
        volatile long servedNanos = System.nanoTime();

        Line(QueryLedger ledger) {
            this.ledger = ledger;
        }

        boolean isBeatDue() {
            return isTimerDue
                    || (!(runs.isEmpty() && handedOnUntilNanos.isEmpty()) && System.nanoTime() - nextBeatNanos >= 0);
        }

        void handOn(QueryRun run, Duration pause) {
            handedOnUntilNanos.put(run.held(), System.nanoTime() + pause.toNanos());
            nextBeatNanos = System.nanoTime();
        }
    }

    private record Queue(Line line, String pool) {}

    private record Turn(Line line, Backlog waiting, long servedNanos) {
        static final Comparator<Turn> ORDER = Comparator.<Turn>comparingInt(turn -> turn.waiting.getFewestRunning())
                .thenComparingLong(Turn::servedNanos);
    }

    private final String node;
    private final Workshop workshop;
    private final Tidier tidier;
    private final BooleanSupplier accepting;
    private final DiskHealth disk;
    private final WorkerSlots slots;
    private final Duration lease;
    private final Map<Integer, Line> lines = new ConcurrentHashMap<>();
    /** Where queries are thought to wait. A shared worker also serves the pools that have none of their own. */
    private final Map<Queue, Backlog> offered = new ConcurrentHashMap<>();

    private final Semaphore wakeUps = new Semaphore(0);
    private final Thread thread = Thread.ofVirtual().name("query-worker").unstarted(this::serve);
    private volatile boolean isClosed;
    private long nextRightsCheckNanos = System.nanoTime();

    private Worker(String node, Workshop workshop, BooleanSupplier accepting, DiskHealth disk, Settings settings) {
        this.node = node;
        this.workshop = workshop;
        this.tidier = new Tidier(workshop);
        this.accepting = accepting;
        this.disk = disk;
        this.slots = new WorkerSlots(settings.get(QuerySettings.SLOTS));
        this.lease = settings.get(QuerySettings.LEASE);
    }

    static Worker start(String node, Workshop workshop, BooleanSupplier accepting, DiskHealth disk, Settings settings) {
        Worker worker = new Worker(node, workshop, accepting, disk, settings);
        workshop.metrics().gauge("tallyhouse.queries.running", worker, Worker::running);
        worker.thread.start();
        return worker;
    }

    private static QueryCommand.Beat.Builder emptyBeat() {
        return QueryCommand.Beat.newBuilder().setMaxLostLeases(MAX_LOST_LEASES);
    }

    int running() {
        return lines.values().stream().mapToInt(line -> line.runs.size()).sum();
    }

    int busy() {
        return slots.busy();
    }

    boolean isRunning(Query query) {
        return line(query.getSubmitter().getHomeShard()).runs.keySet().stream()
                .anyMatch(run -> run.id().equals(query.getId()));
    }

    /** It does not block. */
    void offer(Backlog backlog) {
        if (backlog.getTidyingDue()) {
            tidier.start(backlog.getShard());
        }
        if (backlog.getTimerDue()) {
            line(backlog.getShard()).isTimerDue = true;
        }
        noteWaiting(backlog);
        wakeUps.release();
    }

    /**
     * Takes the query by the command that submits it, if it can. A worker that is half full gives the others the first chance, which
     * spreads the load.
     */
    QueryRecord submit(QueryCommand.Submit.Builder submit, Offers others) {
        Line line = line(submit.getSubmitter().getHomeShard());
        Optional<WorkerSlots.Slot> claim = slots.isHalfFull() || !offered.isEmpty()
                ? Optional.empty()
                : claim(
                        line,
                        Backlog.newBuilder()
                                .setShard(line.ledger.shard())
                                .setPool(submit.getPool())
                                .build());
        // A submission that is sent again must not keep the beat of its first try, whose slot has gone.
        claim.ifPresentOrElse(_ -> submit.setThenBeat(beat(line, claim)), submit::clearThenBeat);
        QueryReply reply = exchange(line, claim, () -> line.ledger.submit(submit));
        noteWaiting(reply.getBacklog());
        if (reply.getBacklog().hasFewestRunning() && !(others.send(reply.getBacklog()) && slots.isHalfFull())) {
            wakeUps.release();
        }
        return reply.getSubject();
    }

    /** Its queries are rerun elsewhere. */
    @Override
    public void close() {
        synchronized (this) {
            isClosed = true;
        }
        thread.interrupt();
        Uninterruptibles.joinUninterruptibly(thread);
        long endNanos = System.nanoTime() + HANDING_BACK.toNanos();
        for (Thread handing : lines.values().stream().map(Worker::handBack).toList()) {
            Uninterruptibles.joinUninterruptibly(handing, Duration.ofNanos(endNanos - System.nanoTime()));
        }
        tidier.close();
        workshop.engine().close();
    }

    /** If that fails, the queries are rerun once their leases end. */
    private static Thread handBack(Line line) {
        QueryCommand.Beat.Builder beat = emptyBeat();
        line.runs.keySet().forEach(run -> beat.addGivenUp(run.held()));
        beat.addAllGivenUp(List.copyOf(line.handedOnUntilNanos.keySet()));
        line.runs.forEach(Worker::stop);
        return Thread.startVirtualThread(() -> {
            if (beat.getGivenUpCount() > 0) {
                Workshop.attempt("hand queries back", () -> line.ledger.beat(beat));
            }
        });
    }

    private Line line(int shard) {
        return lines.computeIfAbsent(shard, _ -> new Line(workshop.ledgers().of(shard)));
    }

    private void noteWaiting(Backlog backlog) {
        if (backlog.hasFewestRunning() && workshop.offers().isForThisNode(backlog.getPool())) {
            offered.put(new Queue(line(backlog.getShard()), backlog.getPool()), backlog);
        }
    }

    private void serve() {
        try {
            while (true) {
                var _ = wakeUps.tryAcquire((isIdle() ? IDLE_TICK : TICK).toNanos(), TimeUnit.NANOSECONDS);
                wakeUps.drainPermits();
                Workshop.attempt("schedule queries", this::step);
            }
        } catch (InterruptedException _) {
            LOG.debug("the worker for queries has stopped");
        }
    }

    private boolean isIdle() {
        return offered.isEmpty()
                && lines.values().stream().allMatch(line -> line.runs.isEmpty() && line.handedOnUntilNanos.isEmpty());
    }

    private void step() {
        if (disk.oldestUnfinished().compareTo(DISK_PATIENCE) >= 0) {
            lines.values().forEach(line -> line.runs.forEach(Worker::stop));
            return;
        }
        if (System.nanoTime() - nextRightsCheckNanos >= 0) {
            nextRightsCheckNanos = System.nanoTime() + RIGHTS_CHECK.toNanos();
            lines.values()
                    .forEach(
                            line -> line.runs.keySet().forEach(run -> Thread.startVirtualThread(run::cancelIfRevoked)));
        }
        slots.failedTrials().forEach(this::requeue);
        offered.keySet().removeIf(queue -> !workshop.offers().isForThisNode(queue.pool()));
        offered.entrySet().stream()
                .map(offer -> new Turn(
                        offer.getKey().line(), offer.getValue(), offer.getKey().line().servedNanos))
                .sorted(Turn.ORDER)
                .filter(turn -> !turn.line().isBeating)
                .forEachOrdered(turn -> claim(turn.line(), turn.waiting()).ifPresent(claim -> {
                    offered.remove(new Queue(turn.line(), turn.waiting().getPool()));
                    startBeat(turn.line(), Optional.of(claim));
                }));
        lines.values().stream()
                .filter(line -> !line.isBeating && line.isBeatDue())
                .forEach(line -> startBeat(line, Optional.empty()));
    }

    private void requeue(QueryRun run) {
        Line line = line(run.homeShard());
        Thread running = line.runs.get(run);
        if (running != null && run.abandon()) {
            running.interrupt();
            line.handOn(run, Duration.ZERO);
        }
    }

    private Optional<WorkerSlots.Slot> claim(Line line, Backlog waiting) {
        Optional<WorkerSlots.Slot> claim = slots.claim(waiting);
        if (claim.isPresent()
                && (isClosed
                        || !workshop.offers().isForThisNode(waiting.getPool())
                        || disk.isBad()
                        || line.handedOnUntilNanos.size() >= MAX_HANDED_ON
                        || !accepting.getAsBoolean())) {
            claim.get().close();
            return Optional.empty();
        }
        return claim;
    }

    private QueryCommand.Beat.Builder beat(Line line, Optional<WorkerSlots.Slot> claim) {
        return emptyBeat()
                .addAllHeld(line.runs.keySet().stream().map(QueryRun::held).toList())
                .addAllGivenUp(List.copyOf(line.handedOnUntilNanos.keySet()))
                .setWorker(node)
                .setLeaseMs(lease.toMillis())
                .setPool(claim.map(WorkerSlots.Slot::pool).orElse(""))
                .setRoom(claim.map(WorkerSlots.Slot::room).orElse(Room.FOR_NOBODY));
    }

    private void startBeat(Line line, Optional<WorkerSlots.Slot> claim) {
        line.isBeating = true;
        line.isTimerDue = false;
        line.nextBeatNanos = System.nanoTime() + BEAT.toNanos();
        QueryCommand.Beat.Builder beat = beat(line, claim);

        Thread.startVirtualThread(() -> {
            try {
                Workshop.attempt(
                        "reach a shard's queries",
                        () -> heard(line, beat, exchange(line, claim, () -> line.ledger.beat(beat))));
            } finally {
                line.isBeating = false;
                wakeUps.release();
            }
        });
    }

    private void heard(Line line, QueryCommand.BeatOrBuilder beat, QueryReply reply) {
        // Only now is it certain that the ledger has heard of them.
        for (QueryCommand.Beat.Held told : beat.getGivenUpList()) {
            line.handedOnUntilNanos.computeIfPresent(told, (_, until) -> System.nanoTime() - until < 0 ? until : null);
        }
        line.runs.forEach((run, running) -> {
            if (reply.getLostList().stream().anyMatch(run::isSameAttempt)) {
                stop(run, running);
            }
        });
        // Otherwise what waits may be only the queries that this worker passes over.
        if (reply.getRecordsCount() > 0 || beat.getGivenUpCount() == 0) {
            noteWaiting(reply.getBacklog());
        }
    }

    /** Sends a command, and starts the query that it brings, if any. */
    private QueryReply exchange(Line line, Optional<WorkerSlots.Slot> claim, Supplier<QueryReply> command) {
        boolean isFilled = false;
        try {
            QueryReply reply = command.get();
            isFilled = reply.getRecordsCount() > 0
                    && start(
                            line,
                            new QueryRun(reply.getRecords(0), workshop, claim.orElseThrow()::isTrial),
                            claim.orElseThrow());
            return reply;
        } finally {
            if (!isFilled) {
                claim.ifPresent(WorkerSlots.Slot::close);
            }
            wakeUps.release();
        }
    }

    private synchronized boolean start(Line line, QueryRun run, WorkerSlots.Slot claim) {
        if (isClosed || !claim.fill(run)) {
            line.handOn(run, Duration.ZERO);
            if (isClosed) {
                handBack(line);
            }
            return false;
        }
        line.servedNanos = System.nanoTime();
        if (line.runs.isEmpty() && line.handedOnUntilNanos.isEmpty()) {
            line.nextBeatNanos = System.nanoTime() + BEAT.toNanos();
        }
        // A platform thread, because the engine copies whole files and results on it.
        Thread running = Thread.ofPlatform().name("query").daemon().unstarted(() -> {
            Scheduling.PATIENT.applyToThisThread();
            try {
                run.toEnd();
            } finally {
                run.handOnFor().ifPresent(pause -> line.handOn(run, pause));
                line.runs.remove(run);
                noteWaiting(run.backlogAtEnd());
                claim.close();
                wakeUps.release();
            }
        });
        line.runs.put(run, running);
        running.start();
        return true;
    }

    private static void stop(QueryRun run, Thread running) {
        if (run.abandon()) {
            running.interrupt();
        }
    }
}
