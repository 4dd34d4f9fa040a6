package io.tallyhouse.gateway.http;

import io.tallyhouse.admission.Seat;
import io.tallyhouse.http.ServerExchange;
import io.tallyhouse.model.Failure;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongSupplier;

/** Whose connection it is, and how it has behaved. Only its network thread uses it. */
final class ConnectionAccount {
    /** Refusals in a row that are answered at once: 8 that said to wait, or 1,024 others. */
    private static final int TOLERATED_STRIKES = 1024;

    private static final int STRIKES_FOR_NOT_WAITING = TOLERATED_STRIKES / 8;
    private static final long DELAY_NANOS = Duration.ofSeconds(1).toNanos();

    private final Seat seat;
    private final LongSupplier nanoTime;
    private boolean turnedAway;
    private int tenant;
    private int caller;
    private int strikes;
    private long toldToWaitUntilNanos;

    ConnectionAccount(Seat seat, LongSupplier nanoTime) {
        this.seat = seat;
        this.nanoTime = nanoTime;
        this.toldToWaitUntilNanos = nanoTime.getAsLong();
    }

    void closed() {

        seat.leave();
    }

    void beganRequest() {
        caller = 0;
        seat.beganRequest();
    }

    void endedRequest() {
        seat.endedRequest();
    }

    /** The tenant whose token the present request has shown, or zero. */
    int caller() {
        return caller;
    }

    /** Refuses a tenant that has too many connections. Through a proxy, each request may be another tenant's. */
    void tenant(int id, ServerExchange wire) {
        caller = id;
        if (id != tenant) {
            turnedAway = true;
            seat.take(id, wire.hangUp());
            turnedAway = false;
            tenant = id;
            strikes = 0;
        }
    }

    boolean isTurnedAway() {
        return turnedAway;
    }

    void served() {
        strikes = 0;
    }

    /** How long to hold the refusal back. A client that will not wait then sends one request a second. */
    long refused(Failure failure, boolean isNodeOverloaded) {
        long holdNanos = strike(failure);
        if (failure == Failure.UNAVAILABLE) {
            long nowNanos = nanoTime.getAsLong();
            if (isNodeOverloaded && nowNanos - toldToWaitUntilNanos < 0) {
                // Quick refusals would take the network threads from the commits. Equal holds would end in one wave.
                holdNanos = DELAY_NANOS / 2 + ThreadLocalRandom.current().nextLong(DELAY_NANOS);
            }
            toldToWaitUntilNanos = nowNanos + holdNanos + DELAY_NANOS;
        }
        return holdNanos;
    }

    private long strike(Failure failure) {
        if (strikes >= TOLERATED_STRIKES) {
            return DELAY_NANOS;
        }
        strikes += failure == Failure.UNAVAILABLE ? STRIKES_FOR_NOT_WAITING : 1;
        return 0;
    }
}
