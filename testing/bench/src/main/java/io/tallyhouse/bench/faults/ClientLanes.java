package io.tallyhouse.bench.faults;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;

/**
 * Divides a load among Java clients, one to a lane. All of a client's connections share one thread, which must not be
 * what is timed, and it does not catch up once too many calls are open: journal/design/a-dead-node.md.
 */
final class ClientLanes {
    /** With twice as many, calls took long enough to be sent twice, which kept them that slow. */
    static final int PLACES = 256;

    private static final int WRITES_PER_SECOND = 1_000;

    private final List<Semaphore> places;

    ClientLanes(int rate, int tables) {
        places = Stream.generate(() -> new Semaphore(PLACES, true))
                .limit(Math.min(Math.ceilDiv(rate, WRITES_PER_SECOND), tables))
                .toList();
    }

    int count() {
        return places.size();
    }

    /** The busiest tables have the lowest numbers, so they are dealt out in turn. */
    int of(int table) {
        return table % count();
    }

    /** False if the table's lane had no place for that long, and the write was not begun. */
    boolean run(int table, Duration patience, Runnable write) {
        Semaphore lane = places.get(of(table));
        if (!Uninterruptibles.tryAcquireUninterruptibly(lane, patience)) {
            return false;
        }
        try {
            write.run();
            return true;
        } finally {
            lane.release();
        }
    }
}
