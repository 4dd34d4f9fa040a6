package io.tallyhouse.gateway.auth;

import com.google.common.collect.EvictingQueue;
import com.nimbusds.jose.KeySourceException;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.JWKSelector;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.source.JWKSource;
import com.nimbusds.jose.proc.SecurityContext;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One provider's public keys, fetched on a thread of their own. All tenants' sign-ins share a few queues, so only a few
 * may wait for a provider that is slow or has been failing. The others are refused at once.
 */
final class ProviderKeys implements JWKSource<SecurityContext> {
    static final int PATIENT_SIGN_INS = 4;

    private static final long LIFE_NANOS = Duration.ofMinutes(5).toNanos();

    /** Anyone can send a token with an unknown key, so the keys are fetched at most twice in this time. */
    private static final long REFETCH_GAP_NANOS = Duration.ofSeconds(5).toNanos();

    /** A crowd may wait for this much of a fetch, since its clients may not try again. */
    private static final long USUAL_FETCH_NANOS = Duration.ofSeconds(2).toNanos();

    private static final long LONGEST_WAIT_NANOS = Duration.ofSeconds(20).toNanos();

    private record Fetched(JWKSet keys, long atNanos) {}

    private record Fetch(CompletableFuture<Optional<JWKSet>> keys, long crowdWaitsUntilNanos) {}

    private final Supplier<Optional<JWKSet>> provider;
    private final LongSupplier nanoTime;
    private final Semaphore patient = new Semaphore(PATIENT_SIGN_INS);
    private final Queue<Long> fetchesNanos = EvictingQueue.create(2);
    private volatile @Nullable Fetched known;
    private @Nullable Fetch latest;

    /** @param provider blocks, and is empty if it fails */
    ProviderKeys(Supplier<Optional<JWKSet>> provider, LongSupplier nanoTime) {
        this.provider = provider;
        this.nanoTime = nanoTime;
    }

    @Override
    public List<JWK> get(JWKSelector selector, @Nullable SecurityContext context) throws KeySourceException {
        Fetched present = known;
        List<JWK> keys = present != null && nanoTime.getAsLong() - present.atNanos() < LIFE_NANOS
                ? selector.select(present.keys())
                : List.of();
        return keys.isEmpty() ? selector.select(fresh()) : keys;
    }

    JWKSet fresh() throws KeySourceException {
        Fetch fetch = fetchUnderWay();
        boolean isPatient = patient.tryAcquire();
        try {
            long waitNanos = isPatient ? LONGEST_WAIT_NANOS : fetch.crowdWaitsUntilNanos() - nanoTime.getAsLong();
            Optional<JWKSet> keys = waitNanos <= 0
                    ? fetch.keys().getNow(Optional.empty())
                    : fetch.keys()
                            .copy()
                            .completeOnTimeout(Optional.empty(), waitNanos, TimeUnit.NANOSECONDS)
                            .join();
            return keys.orElseThrow(() -> new KeySourceException("the keys have not come"));
        } finally {
            patient.release(isPatient ? 1 : 0);
        }
    }

    private synchronized Fetch fetchUnderWay() throws KeySourceException {
        if (latest != null && !latest.keys().isDone()) {
            return latest;
        }
        long nowNanos = nanoTime.getAsLong();
        if (fetchesNanos.size() == 2 && nowNanos - fetchesNanos.element() < REFETCH_GAP_NANOS) {
            throw new KeySourceException("the keys have just been fetched");
        }
        fetchesNanos.add(nowNanos);
        boolean isFailing = latest != null && latest.keys().join().isEmpty();
        CompletableFuture<Optional<JWKSet>> keys = CompletableFuture.supplyAsync(
                this::fetch,
                task -> Thread.ofPlatform().daemon().name("provider-keys").start(task));
        latest = new Fetch(keys.exceptionally(_ -> Optional.empty()), nowNanos + (isFailing ? 0 : USUAL_FETCH_NANOS));
        return latest;
    }

    private Optional<JWKSet> fetch() {
        Optional<JWKSet> keys = provider.get();
        keys.ifPresent(found -> known = new Fetched(found, nanoTime.getAsLong()));
        return keys;
    }
}
