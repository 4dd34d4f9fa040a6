package io.tallyhouse.gateway.http;

import io.netty.channel.Channel;
import io.tallyhouse.admission.Seat;
import io.tallyhouse.model.Failure;
import java.time.Duration;

/** Whose connection it is, and how it has behaved. Only its network thread uses it, except where a method says. */
final class ConnectionAccount {
    /** For a connection that has shown no token. */
    static final long BRIEF_IDLE_NANOS = Duration.ofSeconds(60).toNanos();

    /** Refusals in a row that are answered at once: 8 that said to wait, or 1,024 others. */
    private static final int TOLERATED_STRIKES = 1024;

    private static final int STRIKES_FOR_NOT_WAITING = TOLERATED_STRIKES / 8;
    private static final long DELAY_NANOS = Duration.ofSeconds(1).toNanos();

    private final Channel channel;
    private final OpenConnections open;
    private final Seat seat;
    private final long idleNanos;
    private boolean known;
    private boolean turnedAway;
    private int tenant;
    private int caller;
    private int strikes;
    private volatile boolean used;

    ConnectionAccount(Channel channel, OpenConnections open, Seat seat, Duration idle) {
        this.channel = channel;
        this.open = open;
        this.seat = seat;
        this.idleNanos = idle.toNanos();
    }

    void opened() {
        open.opened(this);
    }

    void closed() {
        open.closed(this);
        seat.leave();
    }

    void beganRequest() {
        caller = 0;
    }

    /** The tenant whose token the present request has shown, or zero. */
    int caller() {
        return caller;
    }

    void operator() {
        becomeKnown();
    }

    /** Refuses a tenant that has too many connections. Through a proxy, each request may be another tenant's. */
    void tenant(int id) {
        caller = id;
        if (id != tenant) {
            turnedAway = true;
            seat.take(id);
            turnedAway = false;
            tenant = id;
            strikes = 0;
        }
        becomeKnown();
    }

    boolean isTurnedAway() {
        return turnedAway;
    }

    void served() {
        strikes = 0;
    }

    /** How long to hold the refusal back. A client that will not wait then sends one request a second. */
    long refused(Failure failure) {
        if (strikes >= TOLERATED_STRIKES) {
            return DELAY_NANOS;
        }
        strikes += failure == Failure.UNAVAILABLE ? STRIKES_FOR_NOT_WAITING : 1;
        return 0;
    }

    long idleNanos() {
        return known ? idleNanos : Math.min(idleNanos, BRIEF_IDLE_NANOS);
    }

    /** Whether it has carried a request since this was last asked. From any thread. */
    boolean takeUsed() {
        boolean was = used;
        used = false;
        return was;
    }

    /** From any thread. */
    void evict() {
        var _ = channel.close();
    }

    private void becomeKnown() {
        used = true;
        if (!known) {
            known = true;
            open.identified(this);
        }
    }
}
