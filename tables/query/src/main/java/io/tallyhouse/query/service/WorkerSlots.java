package io.tallyhouse.query.service;

import io.tallyhouse.catalog.protocol.queries.Backlog;
import io.tallyhouse.catalog.protocol.queries.Room;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One worker's room for queries. While long ones hold the regular slots, a few more give waiting reads a trial, since only
 * running a query shows that it is short.
 */
final class WorkerSlots {
    /** A query that has run for this time is long. */
    private static final Duration TRIAL = Duration.ofSeconds(2);

    /** Busy cores or a cold cache stretch a short query too, so a trial goes on until it has had this much of a core. */
    private static final Duration TRIAL_CPU = Duration.ofSeconds(1);

    private static final Duration LONGEST_TRIAL = Duration.ofSeconds(20);

    private static final int TRIAL_SLOTS = 2;
    /** A shard that takes longer to answer keeps no slot from the others. */
    private static final Duration PATIENCE = Duration.ofMillis(500);

    /** It is set aside for a command that may bring a query, and is free again once it is closed. */
    final class Slot implements AutoCloseable {
        private final int shard;
        private final String pool;
        private final long sinceNanos = System.nanoTime();
        private volatile Room room;
        private @Nullable QueryRun run;

        private Slot(int shard, String pool, Room room) {
            this.pool = pool;
            this.shard = shard;
            this.room = room;
        }

        String pool() {
            return pool;
        }

        Room room() {
            return room;
        }

        /** It is false if the shard answered so late that the slot has gone to another. */
        boolean fill(QueryRun taken) {
            synchronized (WorkerSlots.this) {
                if (count(other -> other.run != null && other.isTrial() == isTrial())
                        < (isTrial() ? TRIAL_SLOTS : regular)) {
                    run = taken;
                }
                return run != null;
            }
        }

        @Override
        public void close() {
            synchronized (WorkerSlots.this) {
                open.remove(this);
            }
        }

        boolean isTrial() {
            return room == Room.FOR_A_TRIAL;
        }

        private boolean isOverdue() {
            return run == null && System.nanoTime() - sinceNanos > PATIENCE.toNanos();
        }

        private boolean hasHadItsChance() {
            return run != null && (run.hasComputedFor(TRIAL_CPU) || run.hasRunFor(LONGEST_TRIAL));
        }

        private boolean isLong() {
            return run != null && run.hasRunFor(TRIAL);
        }
    }

    private final int regular;
    /** No query in a regular slot is preempted, so the other slots are kept from tenants that already have one. */
    private final int forAnyone;

    private final Set<Slot> open = new HashSet<>();

    WorkerSlots(int regular) {
        this.regular = regular;
        this.forAnyone = regular - (regular + 2) / 4;
    }

    /** For whatever waits in a shard. */
    synchronized Optional<Slot> claim(Backlog waiting) {
        Room room = roomFor(waiting);
        if (room == Room.FOR_NOBODY || count(slot -> slot.shard == waiting.getShard() && slot.isOverdue()) > 0) {
            return Optional.empty();
        }
        Slot slot = new Slot(waiting.getShard(), waiting.getPool(), room);
        open.add(slot);
        return Optional.of(slot);
    }

    /** Gives those whose trial is over a regular slot if it can, and returns the others. */
    synchronized List<QueryRun> failedTrials() {
        List<QueryRun> failed = new ArrayList<>();
        for (Slot slot : open) {
            if (slot.isTrial() && slot.isLong() && taken(false) < forAnyone) {
                slot.room = Room.FOR_ANYONE;
            } else if (slot.isTrial() && slot.isLong() && slot.hasHadItsChance()) {
                failed.add(Objects.requireNonNull(slot.run));
            }
        }
        return failed;
    }

    synchronized boolean isHalfFull() {
        return taken(false) * 2 >= regular;
    }

    /** Counts those that await a command too, so that a drain never sees none just before a query starts. */
    synchronized int busy() {
        return open.size();
    }

    private Room roomFor(Backlog waiting) {
        long taken = taken(false);
        if (taken < forAnyone) {
            return Room.FOR_ANYONE;
        }
        if (taken < regular && waiting.getFewestRunning() == 0) {
            return Room.FOR_NEWCOMERS;
        }
        // A trial that fails is wasted, so there is none while the regular slots are soon free.
        boolean isStuck = count(slot -> !slot.isTrial() && slot.isLong()) >= forAnyone;
        return isStuck && waiting.getHasUntried() && taken(true) < TRIAL_SLOTS ? Room.FOR_A_TRIAL : Room.FOR_NOBODY;
    }

    private long taken(boolean trials) {
        return count(slot -> slot.isTrial() == trials && !slot.isOverdue());
    }

    private long count(Predicate<Slot> which) {
        return open.stream().filter(which).count();
    }
}
