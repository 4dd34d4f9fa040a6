package io.tallyhouse.client.http;

import io.tallyhouse.model.Futures;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A token or key that expires. Past half its life it is replaced in the background, so callers seldom wait for it. */
public final class Renewing<T> {
    private record Held<T>(T value, long askedAtNanos, long lifeNanos) {
        boolean isPast(double shareOfLife) {
            return System.nanoTime() - askedAtNanos > shareOfLife * lifeNanos;
        }
    }

    private final Supplier<T> source;
    private final Function<T, Duration> life;
    private volatile @Nullable Held<T> held;
    private @Nullable CompletableFuture<T> renewal;

    public Renewing(Supplier<T> source, Function<T, Duration> life) {
        this.source = source;
        this.life = life;
    }

    public Renewing(T first, Supplier<T> source, Function<T, Duration> life) {
        this(source, life);
        hold(first, System.nanoTime());
    }

    public T get() {
        Held<T> current = held;
        if (current == null || current.isPast(0.9)) {
            return Futures.await(renewal().copy());
        }
        if (current.isPast(0.5)) {
            renewSoon();
        }
        return current.value();
    }

    /** Fetches another in the background, and keeps this one until then. */
    public void renewSoon() {
        var _ = renewal();
    }

    /** Call when the server has refused a value, so that the next {@link #get} fetches another. */
    public void discard(T refused) {
        Held<T> current = held;
        if (current != null && current.value().equals(refused)) {
            held = null;
        }
    }

    /** Callers share one, so that in an outage they fail together and do not queue. */
    private synchronized CompletableFuture<T> renewal() {
        if (renewal == null || renewal.isDone()) {
            long askedAtNanos = System.nanoTime();
            renewal = CompletableFuture.supplyAsync(() -> hold(source.get(), askedAtNanos), Thread::startVirtualThread);
        }
        return renewal;
    }

    private T hold(T value, long askedAtNanos) {
        held = new Held<>(value, askedAtNanos, life.apply(value).toNanos());
        return value;
    }
}
