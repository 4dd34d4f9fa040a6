package io.tallyhouse.admission;

import io.micrometer.core.instrument.MeterRegistry;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.Settings;
import io.tallyhouse.replication.Groups;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Decides, for every port of a node, whether a tenant's request runs now, waits or is refused. No method blocks or
 * talks to another node. Time passes in it only while a {@link Pulse} runs.
 */
public final class Admission {
    /** Requests with no tenant yet share this many places in a queue, so that one in a loop delays few others. */
    private static final int STRANGER_GROUPS = 16;

    private final boolean enabled;
    private final Accounts accounts;
    private final Queues queues;
    private final LongSupplier nanoTime;

    public Admission(Settings settings, LongSupplier nanoTime, MeterRegistry metrics) {
        this.enabled = settings.get(AdmissionSettings.ENABLED);
        this.accounts = new Accounts(settings, nanoTime);
        this.queues = new Queues(settings, nanoTime, metrics);
        this.nanoTime = nanoTime;
    }

    /** Makes the commands that the work sends through {@link #sharing} count as this tenant's. */
    public static <T> T onBehalfOf(int tenant, Supplier<T> work) {
        return ScopedValue.where(FairGroups.TENANT, tenant).call(work::get);
    }

    public static void runOnBehalfOf(int tenant, Runnable work) {
        ScopedValue.where(FairGroups.TENANT, tenant).run(work);
    }

    public Accounts accounts() {
        return accounts;
    }

    public long allowed(int tenant, Limit limit) {
        return enabled ? accounts.of(tenant).allowed(limit) : Long.MAX_VALUE;
    }

    /** Refuses what {@link #admit} would refuse for a limit, and charges nothing: for before a body is read. */
    public void check(int tenant, Work work, long requestBytes) {
        if (enabled) {
            accounts.of(tenant).check(work.sized(requestBytes).limit(), nanoTime.getAsLong());
        }
    }

    /** Charges the request and queues it, or refuses it. */
    public Pass admit(int tenant, Work kind, long requestBytes) {
        if (!enabled) {
            return Pass.FREE;
        }
        Work work = kind.sized(requestBytes);
        Account account = accounts.of(tenant);
        long cost = work.cost(requestBytes);
        account.checkAndSpend(work.limit(), cost, nanoTime.getAsLong());
        FairQueue queue = queues.of(work);
        Turn turn;
        try {
            turn = queue.enter(tenant, work.weight(work == Work.STORE ? cost + requestBytes : cost));
        } catch (RequestException overloaded) {
            account.countRefusal();
            throw overloaded;
        }
        if (!turn.granted.isDone()) {
            var _ = turn.granted.exceptionally(_ -> {
                account.countRefusal();
                return null;
            });
        }
        return new QueuedPass(account, work, queue, turn, nanoTime);
    }

    /** @param fingerprint the same for a request that is sent again */
    public Pass admitStranger(int fingerprint) {
        if (!enabled) {
            return Pass.FREE;
        }
        FairQueue queue = queues.of(Work.SIGN_IN);
        Turn turn = queue.enter(-1 - Math.floorMod(fingerprint, STRANGER_GROUPS), 1);
        return new QueuedPass(null, Work.SIGN_IN, queue, turn, nanoTime);
    }

    /** Charges a stranger who has proved to be a tenant. Any earlier, and others could use up that tenant's limit. */
    public void signIn(int tenant) {
        if (enabled) {
            accounts.of(tenant).checkAndSpend(Limit.TOKENS, Work.SIGN_IN.cost(0), nanoTime.getAsLong());
        }
    }

    /** For each new connection. */
    public Seat newSeat() {
        return new Seat(enabled ? accounts : null);
    }

    /** The same groups, with a fair queue before each. */
    public Groups sharing(Groups groups) {
        return enabled ? new FairGroups(groups, queues) : groups;
    }

    void tick() {
        queues.tick();
    }
}
