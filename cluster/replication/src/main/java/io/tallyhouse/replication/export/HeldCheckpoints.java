package io.tallyhouse.replication.export;

import com.google.protobuf.ByteString;
import io.tallyhouse.model.Failure;
import io.tallyhouse.replication.LogPosition;
import io.tallyhouse.replication.Rows;
import io.tallyhouse.replication.rows.RowSnapshot;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.function.Supplier;

/**
 * The checkpoints that one replica keeps. A command asks for each, so all replicas keep the same rows, and a reader goes
 * on whichever of them leads. They are only in memory: a replica that restarts may lose them.
 */
public final class HeldCheckpoints {
    private final List<Held> held = new ArrayList<>();
    /** By id, the leases that the entry being applied asks for. */
    private final Map<Long, Long> wantedMs = new HashMap<>();

    private boolean closed;

    private static final class Held {
        final long id;
        final LogPosition position;
        final RowSnapshot rows;
        final AtomicInteger users = new AtomicInteger(1);
        long endMs;

        Held(long id, LogPosition position, RowSnapshot rows, long leaseMs) {
            this.id = id;
            this.position = position;
            this.rows = rows;
            this.endMs = position.logTimeMs() + leaseMs;
        }

        void release() {
            if (users.decrementAndGet() == 0) {
                rows.close();
            }
        }
    }

    synchronized void want(long id, long leaseMs) {
        wantedMs.put(id, leaseMs);
    }

    synchronized void keepUntil(long id, long endMs) {
        held.stream().filter(checkpoint -> checkpoint.id == id).forEach(checkpoint -> checkpoint.endMs = endMs);
    }

    /** Call it after each entry. It takes the checkpoints that the entry asked for, and ends those that have lapsed. */
    synchronized void settle(LogPosition position, Supplier<RowSnapshot> snapshot) {
        if (!wantedMs.isEmpty() && !closed) {
            wantedMs.forEach((id, leaseMs) -> held.add(new Held(id, position, snapshot.get(), leaseMs)));
            wantedMs.clear();
        }
        endThrough(position.logTimeMs());
    }

    ByteString read(long id, long index, BiFunction<LogPosition, Rows, ByteString> query) {
        Held checkpoint = use(id, index);
        try {
            return checkpoint.rows.read(rows -> query.apply(checkpoint.position, rows));
        } finally {
            checkpoint.release();
        }
    }

    public synchronized void close() {
        closed = true;
        endThrough(Long.MAX_VALUE);
    }

    private synchronized Held use(long id, long index) {
        Held found = held.stream()
                .filter(checkpoint -> checkpoint.id == id && checkpoint.position.index() == index)
                .findAny()
                .orElseThrow(() -> Failure.EXPIRED.because("the checkpoint has lapsed, or its node has restarted"));
        found.users.incrementAndGet();
        return found;
    }

    private void endThrough(long logTimeMs) {
        for (int last = held.size() - 1; last >= 0; last--) {
            if (held.get(last).endMs <= logTimeMs) {
                held.remove(last).release();
            }
        }
    }
}
