package io.tallyhouse.iceberg.commit;

import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongSupplier;
import java.util.function.ToIntFunction;

/**
 * Notes that network threads leave for long work to take. A cache that evicts in order has one lock, and its holder may be a thread
 * of low priority that has lost its core. So this has two generations, and forgets the older as a whole.
 */
final class NoteBox<V> {
    private static final int OVERHEAD_BYTES = 200;

    private record Generation<V>(Map<String, V> notes, AtomicLong bytes, long beganNanos) {
        Generation(long nowNanos) {
            this(new ConcurrentHashMap<>(), new AtomicLong(), nowNanos);
        }
    }

    private record Both<V>(Generation<V> newer, Generation<V> older) {}

    private final AtomicReference<Both<V>> generations;
    private final long maxBytes;
    private final long lifeNanos;
    private final LongSupplier nanos;
    private final ToIntFunction<V> bytes;

    /** A note is kept for at least half its life, unless those after it that are still there take half the bytes. */
    NoteBox(long maxBytes, Duration life, LongSupplier nanos, ToIntFunction<V> bytes) {
        this.maxBytes = maxBytes;
        this.lifeNanos = life.toNanos();
        this.nanos = nanos;
        this.bytes = bytes;
        long nowNanos = nanos.getAsLong();
        generations = new AtomicReference<>(new Both<>(new Generation<>(nowNanos), new Generation<>(nowNanos)));
    }

    void put(String key, V note) {
        Generation<V> newer = aged().newer();
        V replaced = newer.notes().put(key, note);
        newer.bytes().addAndGet(weight(key, note) - (replaced == null ? 0 : weight(key, replaced)));
    }

    Optional<V> take(String key) {
        Both<V> both = aged();
        return take(both.newer(), key).or(() -> take(both.older(), key));
    }

    private Optional<V> take(Generation<V> generation, String key) {
        Optional<V> note = Optional.ofNullable(generation.notes().remove(key));
        note.ifPresent(taken -> generation.bytes().addAndGet(-weight(key, taken)));
        return note;
    }

    private Both<V> aged() {
        long nowNanos = nanos.getAsLong();
        return generations.updateAndGet(both -> {
            Generation<V> newer = both.newer();
            if (nowNanos - newer.beganNanos() > lifeNanos) {
                return new Both<>(new Generation<>(nowNanos), new Generation<>(nowNanos));
            }
            if (nowNanos - newer.beganNanos() > lifeNanos / 2) {
                return new Both<>(new Generation<>(newer.beganNanos() + lifeNanos / 2), newer);
            }
            return newer.bytes().get() > maxBytes / 2 ? new Both<>(new Generation<>(nowNanos), newer) : both;
        });
    }

    private long weight(String key, V note) {
        return (long) OVERHEAD_BYTES + key.length() + bytes.applyAsInt(note);
    }
}
