package io.tallyhouse.maintenance;

import com.google.common.collect.Comparators;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.Pin;
import io.tallyhouse.model.catalog.Pins;
import io.tallyhouse.model.catalog.Snapshot;
import io.tallyhouse.model.catalog.TableRef;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.OptionalLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A pin on a table's current snapshot. The job itself renews it as it goes, so a job that hangs holds nothing. */
public final class PinnedHead implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(PinnedHead.class);
    private static final Duration LEASE = Duration.ofMinutes(1);
    private static final int RENEWALS_PER_LEASE = 3;

    private final Pins pins;
    private final InstantSource clock;
    private final TableId table;
    private final Duration lease;
    private final Pin pin;
    private Instant renewedAt;
    private boolean handedOver;

    public PinnedHead(Pins pins, InstantSource clock, TableId table) {
        this(pins, clock, table, clock.instant(), pins.pin(TableRef.byId(table), OptionalLong.empty(), lease(pins)));
    }

    /** Takes over a pin that was asked for at that time, with a {@link #lease(Pins)}. */
    public PinnedHead(Pins pins, InstantSource clock, TableId table, Instant askedAt, Pin pin) {
        this.pins = pins;
        this.clock = clock;
        this.table = table;
        this.lease = lease(pins);
        this.renewedAt = askedAt;
        this.pin = pin;
    }

    public static Duration lease(Pins pins) {
        return Comparators.min(LEASE, pins.longestLife());
    }

    public Snapshot snapshot() {
        return pin.getSnapshot();
    }

    /** As of when the pin was taken, a running write had reserved the files added up to this snapshot. */
    public long reservedThrough() {
        return pin.getReservedThrough();
    }

    public Duration lease() {
        return lease;
    }

    /** Cheap unless a renewal is due; returns whether one was. Fails with {@code EXPIRED} if the pin has ended. */
    public boolean renewIfDue() {
        Instant now = clock.instant();
        if (Duration.between(renewedAt, now).abs().compareTo(lease.dividedBy(RENEWALS_PER_LEASE)) < 0) {
            return false;
        }
        pins.renew(table, pin.getNumber(), lease);
        renewedAt = now;
        return true;
    }

    /** Returns the pin's number, and leaves its release to the caller. */
    public long handOver() {
        handedOver = true;
        return pin.getNumber();
    }

    @Override
    public void close() {
        if (handedOver) {
            return;
        }
        try {
            pins.release(table, pin.getNumber());
        } catch (RequestException problem) {
            LOG.debug("A pin on table {} is left to lapse: {}", table, problem.getMessage());
        }
    }
}
