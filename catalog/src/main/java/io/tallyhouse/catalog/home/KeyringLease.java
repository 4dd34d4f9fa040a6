package io.tallyhouse.catalog.home;

import io.tallyhouse.catalog.home.proto.Keyring;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.Futures;
import io.tallyhouse.model.RequestException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One tenant's keyring as this node last read it, trusted for a limited time from when it asked. Nobody tells a node
 * of a revocation: one that is cut off stops honouring all of the tenant's secrets.
 */
final class KeyringLease {
    private static final Logger LOG = LoggerFactory.getLogger(KeyringLease.class);

    /** A lease in use is renewed in the background, so by default requests outlast 35 s without the home shard. */
    private static final double RENEWED_AFTER = 0.3;

    private static final long RETRY_MS = 500;

    /** Short, so that a tenant is back soon after it is resumed. */
    private static final long SUSPENDED_TRUST_MS = 2_000;

    /** @param number counts the reads that were begun */
    @SuppressWarnings("ArrayRecordComponent") // Searched on every request, and never compared.
    private record Reading(
            long number, long askedAtMs, long askedAtNanos, long lastSerial, long[] serials, boolean suspended) {
        boolean has(long serial) {
            return Arrays.binarySearch(serials, serial) >= 0;
        }
    }

    private final Supplier<Keyring> source;
    private final long trustMs;
    private final InstantSource clock;
    private final LongSupplier nanoTime;
    private volatile Reading last = new Reading(0, 0, 0, 0, new long[0], false);
    private volatile long readsBegun;
    private volatile long distrustedThrough;
    private volatile long begunAtNanos;
    private CompletableFuture<Reading> reading = CompletableFuture.completedFuture(last);

    KeyringLease(Supplier<Keyring> source, Duration trust, InstantSource clock, LongSupplier nanoTime) {
        this.trustMs = trust.toMillis();
        this.source = source;
        this.clock = clock;
        this.nanoTime = nanoTime;
    }

    void screen(long serial) {
        Reading known = last;
        // A serial is never issued twice, so a revocation holds however old the news of it is.
        if (serial <= known.lastSerial() && !known.has(serial)) {
            throw TenantPermits.revoked();
        }
        if (known.suspended() && trusts(known, ageMs(known))) {
            throw TenantPermits.suspended();
        }
    }

    boolean isConfirmed(long serial) {
        Reading known = last;
        long ageMs = ageMs(known);
        if (!trusts(known, ageMs) || known.suspended() || !known.has(serial)) {
            return false;
        }
        if (ageMs > trustMs * RENEWED_AFTER && nanoTime.getAsLong() - begunAtNanos > RETRY_MS * 1_000_000) {
            var _ = read();
        }
        return true;
    }

    void confirm(long serial) {
        if (isConfirmed(serial)) {
            return;
        }
        screen(serial);
        Reading known = readAfresh();
        if (!known.has(serial)) {
            throw TenantPermits.revoked();
        }
        if (known.suspended()) {
            throw TenantPermits.suspended();
        }
    }

    /** A read that is under way may be from before the change, too. */
    synchronized void distrust() {
        distrustedThrough = readsBegun;
    }

    private boolean trusts(Reading known, long ageMs) {
        return known.number() > distrustedThrough && ageMs < (known.suspended() ? SUSPENDED_TRUST_MS : trustMs);
    }

    /** The wall clock can be set back, and the other stands still while a machine sleeps, so the older answer counts. */
    private long ageMs(Reading known) {
        return Math.max(clock.millis() - known.askedAtMs(), (nanoTime.getAsLong() - known.askedAtNanos()) / 1_000_000);
    }

    /** Waits for a read that began after this call, and that no pause has made stale since. */
    private Reading readAfresh() {
        long earlier = readsBegun;
        Reading known = Futures.await(read());
        if (known.number() <= earlier) {
            known = Futures.await(read());
        }
        if (ageMs(known) >= trustMs) {
            throw Failure.UNAVAILABLE.because("this node took too long to check the credential");
        }
        return known;
    }

    /** However many requests wait, one read is under way. */
    private synchronized CompletableFuture<Reading> read() {
        if (reading.isDone()) {
            long number = readsBegun + 1;
            readsBegun = number;
            begunAtNanos = nanoTime.getAsLong();
            reading = CompletableFuture.supplyAsync(() -> ask(number), Thread::startVirtualThread);
        }
        return reading;
    }

    private Reading ask(long number) {
        long askedAtMs = clock.millis();
        long askedAtNanos = nanoTime.getAsLong();
        try {
            Keyring keyring = source.get();
            Reading fresh = new Reading(
                    number,
                    askedAtMs,
                    askedAtNanos,
                    keyring.getLastSerial(),
                    KeyringRows.serials(keyring).sorted().toArray(),
                    keyring.getSuspension().getSuspended());
            last = fresh;
            return fresh;
        } catch (RequestException failure) {
            LOG.debug("cannot read a keyring now: {}", failure.getMessage());
            throw Failure.UNAVAILABLE.because(
                    "this node cannot check the credential for now: " + failure.getMessage(), failure);
        }
    }
}
