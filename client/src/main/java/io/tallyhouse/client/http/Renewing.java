package io.tallyhouse.client.http;

import io.tallyhouse.model.RequestException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A token or key that expires. Past half its life it is replaced in the background, so callers seldom wait for it. */
public final class Renewing<T> {
    private static final Logger LOG = LoggerFactory.getLogger(Renewing.class);

    private record Held<T>(T value, long askedAtNanos, long lifeNanos) {
        boolean isPast(double shareOfLife) {
            return System.nanoTime() - askedAtNanos > shareOfLife * lifeNanos;
        }
    }

    private final Supplier<T> source;
    private final Function<T, Duration> life;
    private final AtomicBoolean renewing = new AtomicBoolean();
    private volatile @Nullable Held<T> held;

    public Renewing(Supplier<T> source, Function<T, Duration> life) {
        this.source = source;
        this.life = life;
    }

    public Renewing(T first, Supplier<T> source, Function<T, Duration> life) {
        this(source, life);
        this.held = new Held<>(first, System.nanoTime(), life.apply(first).toNanos());
    }

    public T get() {
        Held<T> current = held;
        if (current == null || current.isPast(0.9)) {
            return replace(current).value();
        }
        if (current.isPast(0.5) && renewing.compareAndSet(false, true)) {
            Thread.startVirtualThread(() -> renewEarly(current));
        }
        return current.value();
    }

    /** Call when the server has refused a value, so that the next {@link #get} fetches another. */
    public void discard(T refused) {
        Held<T> current = held;
        if (current != null && current.value().equals(refused)) {
            held = null;
        }
    }

    private void renewEarly(Held<T> old) {
        try {
            replace(old);
        } catch (RequestException failed) {
            LOG.debug("An early renewal failed; the next use tries again", failed);
        } finally {
            renewing.set(false);
        }
    }

    private synchronized Held<T> replace(@Nullable Held<T> old) {
        Held<T> current = held;
        if (current == null || current.equals(old)) {
            long askedAtNanos = System.nanoTime();
            T value = source.get();
            current = new Held<>(value, askedAtNanos, life.apply(value).toNanos());
            held = current;
        }
        return current;
    }
}
