package io.tallyhouse.admission;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Counts one connection against the tenant that used it last. One thread at a time uses it. At the tenant's limit, a
 * connection that has long been idle gives its seat to a new one, or engines between visits would lock writers out.
 */
public final class Seat {
    /** Well beyond the time after which clients' pools check a connection before they use it again. */
    static final Duration LONG_IDLE = Duration.ofSeconds(10);

    private static final long IN_USE = Long.MIN_VALUE;

    private final @Nullable Accounts accounts;
    private @Nullable Account holder;
    private volatile Runnable hangUp = () -> {};
    private volatile long idleSinceNanos = IN_USE;

    Seat(@Nullable Accounts accounts) {
        this.accounts = accounts;
    }

    /**
     * Call it whenever a request's tenant may differ from the last one's. After a refusal, close the connection.
     *
     * @param closeConnection may be run on any thread
     */
    public void take(int tenant, Runnable closeConnection) {
        if (accounts == null) {
            return;
        }
        Account account = accounts.of(tenant);
        if (account != holder) {
            hangUp = closeConnection;
            account.connect(this, accounts.nowNanos()).ifPresent(unseated -> unseated.hangUp.run());
            leave();
            holder = account;
        }
    }

    public void beganRequest() {
        idleSinceNanos = IN_USE;
    }

    public void endedRequest() {
        if (accounts != null) {
            idleSinceNanos = accounts.nowNanos();
        }
    }

    public void leave() {
        if (holder != null) {
            holder.disconnect(this);
            holder = null;
        }
    }

    boolean isLongIdle(long nowNanos) {
        long sinceNanos = idleSinceNanos;
        return sinceNanos != IN_USE && nowNanos - sinceNanos > LONG_IDLE.toNanos();
    }
}
