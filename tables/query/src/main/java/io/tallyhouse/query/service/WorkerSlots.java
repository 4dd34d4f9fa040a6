package io.tallyhouse.query.service;

import io.tallyhouse.catalog.queries.proto.Room;
import java.time.Duration;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;

/** Counts one worker's queries, and the slots that it has set aside for commands that may bring it another. */
final class WorkerSlots {
    /** A shard that takes longer to answer keeps no slot from the others. */
    private static final Duration PATIENCE = Duration.ofMillis(500);

    /** A slot that is set aside until it is closed. */
    final class Claim implements AutoCloseable {
        private final int shard;
        private final Room room;
        private final long sinceNanos = System.nanoTime();

        private Claim(int shard, Room room) {
            this.shard = shard;
            this.room = room;
        }

        Room room() {
            return room;
        }

        /** Keeps the slot until {@link #free}. It is false if the shard answered so late that the slot has gone. */
        boolean fill() {
            synchronized (WorkerSlots.this) {
                claims.remove(this);
                boolean isFree = filled < total;
                filled += isFree ? 1 : 0;
                return isFree;
            }
        }

        @Override
        public void close() {
            synchronized (WorkerSlots.this) {
                claims.remove(this);
            }
        }

        private boolean isOverdue() {
            return System.nanoTime() - sinceNanos > PATIENCE.toNanos();
        }
    }

    private final int total;
    private final Set<Claim> claims = new HashSet<>();
    private int filled;

    WorkerSlots(int total) {
        this.total = total;
    }

    /**
     * No query is preempted, so some slots are kept from tenants that already have one.
     *
     * @param tenantsRunning how many the tenant whose turn it is has
     */
    synchronized Optional<Claim> claim(int shard, int tenantsRunning) {
        long free = total - taken();
        Room room = free > (total + 2) / 4 ? Room.FOR_ANYONE : Room.FOR_NEWCOMERS;
        if (free <= 0
                || (room == Room.FOR_NEWCOMERS && tenantsRunning > 0)
                || claims.stream().anyMatch(other -> other.shard == shard && other.isOverdue())) {
            return Optional.empty();
        }
        Claim claim = new Claim(shard, room);
        claims.add(claim);
        return Optional.of(claim);
    }

    synchronized void free() {
        filled--;
    }

    synchronized boolean isHalfFull() {
        return taken() * 2 >= total;
    }

    /** Counts every claim too, so that a drain never sees none just before one starts. */
    synchronized int busy() {
        return filled + claims.size();
    }

    private long taken() {
        return filled + claims.stream().filter(claim -> !claim.isOverdue()).count();
    }
}
