package io.tallyhouse.catalog.client.tenants;

import com.google.common.base.Suppliers;
import com.google.common.collect.Sets;
import io.tallyhouse.catalog.protocol.Keyrings;
import io.tallyhouse.catalog.protocol.TenantRefusals;
import io.tallyhouse.catalog.protocol.home.CredentialRow;
import io.tallyhouse.catalog.protocol.home.Keyring;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.Futures;
import io.tallyhouse.model.RequestException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One tenant's keyring as this node last read it, trusted for a limited time from when it asked. A node may miss the news
 * of a revocation, so one that is cut off stops honouring all of the tenant's secrets, except for pinned reads.
 */
public final class KeyringLease {
    private static final Logger LOG = LoggerFactory.getLogger(KeyringLease.class);

    /** A lease in use is renewed in the background, so by default requests outlast 35 s without the home shard. */
    private static final double RENEWED_AFTER = 0.3;

    private static final long RETRY_MS = 500;

    /** Short, so that a tenant is back soon after it is resumed. */
    private static final long SUSPENDED_TRUST_MS = 2_000;

    /** For this long after a read has failed, pinned reads do not wait for the next. */
    private static final Duration OUTAGE_TRUST = Duration.ofSeconds(10);

    private static final Duration HEARSAY_TRUST = Duration.ofSeconds(5);

    /** @param number counts the reads that were begun */
    @SuppressWarnings("ArrayRecordComponent") // Searched on every request, and never compared.
    private record Reading(long number, long askedAtMs, long askedAtNanos, Keyring keyring, long[] serials) {
        Reading(long number, long askedAtMs, long askedAtNanos, Keyring keyring) {
            this(
                    number,
                    askedAtMs,
                    askedAtNanos,
                    keyring,
                    Keyrings.serials(keyring).sorted().toArray());
        }

        boolean suspended() {
            return keyring.getSuspension().getSuspended();
        }

        boolean has(long serial) {
            return Arrays.binarySearch(serials, serial) >= 0;
        }

        boolean revokes(long serial) {
            return serial <= keyring.getLastSerial() && !has(serial);
        }

        /** Whether the secret's overlap or its credential's life has ended since this reading. */
        boolean hasRunOut(long serial, long nowMs) {
            return keyring.getCredentialsList().stream()
                    .anyMatch(row -> (row.getPrevious().getSerial() == serial
                                    && row.getPrevious().getEndsAtMs() <= nowMs)
                            || (Keyrings.hasExpired(row, nowMs)
                                    && Keyrings.secrets(row).anyMatch(secret -> secret.getSerial() == serial)));
        }

        boolean allowsTheSameAs(Reading other) {
            return suspended() == other.suspended()
                    && keyring.getLastSerial() == other.keyring.getLastSerial()
                    && Arrays.equals(serials, other.serials);
        }

        Keyring withoutHashes() {
            Keyring.Builder bare = keyring.toBuilder();
            for (CredentialRow.Builder credential : bare.getCredentialsBuilderList()) {
                credential.getSecretBuilder().clearSha256();
                if (credential.hasPrevious()) {
                    credential.getPreviousBuilder().clearSha256();
                }
            }
            return bare.build();
        }
    }

    private final Supplier<Keyring> source;
    private final Supplier<List<Keyring>> peers;
    private final Consumer<Keyring> remember;
    private final long trustMs;
    private final InstantSource clock;
    private final LongSupplier nanoTime;
    private volatile Reading last;
    private volatile long readsBegun;
    private volatile long distrustedThrough;
    private volatile long begunAtNanos;

    /** The changes made here, which any reading up to {@link #distrustedThrough} may lack. */
    private volatile Set<Reach> changes = Set.of();

    /** Empty unless the latest read failed. */
    private volatile OptionalLong failedAtNanos = OptionalLong.empty();

    /** From the peers, since the latest read that succeeded. */
    private volatile List<Reading> hearsay = List.of();

    private CompletableFuture<Reading> reading;
    private long rememberedNumber;

    /**
     * @param peers what other nodes remember, which this one asks for when the source fails
     * @param remembered from before a restart, so it is never trusted, and only stops pinned reads
     * @param remember is given each keyring that shows a change of access, or that a refusal rests on
     */
    public KeyringLease(
            Supplier<Keyring> source,
            Supplier<List<Keyring>> peers,
            Keyring remembered,
            Consumer<Keyring> remember,
            Duration trust,
            InstantSource clock,
            LongSupplier nanoTime) {
        this.last = new Reading(0, 0, 0, remembered);
        this.reading = CompletableFuture.completedFuture(last);
        this.remember = remember;
        this.trustMs = trust.toMillis();
        this.source = source;
        this.peers = Suppliers.memoizeWithExpiration(peers::get, HEARSAY_TRUST);
        this.clock = clock;
        this.nanoTime = nanoTime;
    }

    public void screen(long serial) {
        Reading known = last;
        // A rebuild can undo a revocation or a deletion, so that news grows old too.
        if (known.revokes(serial) && trusts(known, ageMs(known))) {
            renewIfDue(known);
            keep(known);
            throw TenantRefusals.revoked();
        }
        if (known.suspended() && trusts(known, ageMs(known))) {
            keep(known);
            throw TenantRefusals.suspended();
        }
    }

    public boolean isConfirmed(long serial) {
        Reading known = last;
        if (!trusts(known, ageMs(known)) || known.suspended() || !known.has(serial)) {
            return false;
        }
        renewIfDue(known);
        return true;
    }

    public void confirm(long serial) {
        if (isConfirmed(serial)) {
            return;
        }
        screen(serial);
        Reading known = readAfresh();
        if (!known.has(serial) || known.suspended()) {
            keep(known);
            throw known.has(serial) ? TenantRefusals.suspended() : TenantRefusals.revoked();
        }
    }

    /** Learns and keeps whatever a sign-in was just refused for. */
    void catchUp() {
        keep(readAfresh());
    }

    public void confirmForPin(long serial) {
        Reading known = last;
        boolean isOutdated = known.number() <= distrustedThrough
                && changes.stream().anyMatch(change -> change.covers(serial, known.keyring()));
        if (isOutdated || known.suspended() || known.revokes(serial) || known.hasRunOut(serial, clock.millis())) {
            confirm(serial);
        } else if (failedAtNanos.stream().anyMatch(at -> nanoTime.getAsLong() - at < OUTAGE_TRUST.toNanos())) {
            renewIfDue(known);
        } else {
            try {
                confirm(serial);
            } catch (RequestException refusal) {
                if (refusal.failure() != Failure.UNAVAILABLE || failedAtNanos.isEmpty()) {
                    throw refusal;
                }
            }
        }
        if (isSaidToHaveEnded(serial)) {
            confirm(serial);
        }
    }

    private boolean isSaidToHaveEnded(long serial) {
        List<Reading> heard = hearsay;
        return !heard.isEmpty()
                && (heard.stream().anyMatch(peer -> peer.revokes(serial) || peer.hasRunOut(serial, clock.millis()))
                        || Stream.concat(Stream.of(last), heard.stream())
                                .max(Comparator.comparingLong(
                                        known -> known.keyring().getSuspension().getVersion()))
                                .orElseThrow()
                                .suspended());
    }

    /** A read that is under way may be from before the change, too. The next is begun now, to spare other secrets' pins. */
    public synchronized void distrust(Reach change) {
        Set<Reach> unread = last.number() <= distrustedThrough ? changes : Set.of();
        changes = Sets.union(unread, Set.of(change)).immutableCopy();
        distrustedThrough = readsBegun;
        renew();
    }

    /** Does not wait. */
    void renew() {
        var _ = read();
    }

    private void renewIfDue(Reading known) {
        if ((failedAtNanos.isPresent() || ageMs(known) > trustMs * RENEWED_AFTER)
                && nanoTime.getAsLong() - begunAtNanos > RETRY_MS * 1_000_000) {
            renew();
        }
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

    /** A first reading is none unless a change was made here, or a node would keep a keyring for every tenant. */
    private boolean isNews(Reading fresh) {
        Reading known = last;
        return known.keyring().equals(Keyring.getDefaultInstance())
                ? !changes.isEmpty()
                : !known.allowsTheSameAs(fresh);
    }

    /** Once for each reading, and never one over a later one. */
    private synchronized void keep(Reading known) {
        if (known.number() > rememberedNumber) {
            rememberedNumber = known.number();
            remember.accept(known.withoutHashes());
        }
    }

    private Reading ask(long number) {
        long askedAtMs = clock.millis();
        long askedAtNanos = nanoTime.getAsLong();
        try {
            Reading fresh = new Reading(number, askedAtMs, askedAtNanos, source.get());
            if (isNews(fresh)) {
                keep(fresh);
            }
            last = fresh;
            hearsay = List.of();
            failedAtNanos = OptionalLong.empty();
            return fresh;
        } catch (RequestException failure) {
            hearsay = Stream.concat(hearsay.stream().map(Reading::keyring), peers.get().stream())
                    .distinct()
                    .map(keyring -> new Reading(0, 0, 0, keyring))
                    .toList();
            failedAtNanos = OptionalLong.of(nanoTime.getAsLong());
            LOG.debug("cannot read a keyring now: {}", failure.getMessage());
            throw Failure.UNAVAILABLE.because(
                    "this node cannot check the credential for now: " + failure.getMessage(), failure);
        }
    }
}
