package io.tallyhouse.admission;

import io.micrometer.core.instrument.MeterRegistry;
import io.tallyhouse.model.Settings;
import io.tallyhouse.replication.Groups;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides, for every port of a node, whether a tenant's request runs now, waits or is refused. No method blocks or
 * talks to another node. Time passes in it only while a {@link Pulse} runs.
 */
public final class Admission {
    /** Requests with no tenant yet share this many places in a queue, so that one in a loop delays few others. */
    private static final int STRANGER_GROUPS = 16;

    private final boolean enabled;
    private final Accounts accounts;
    private final RecentRefusals refusals;
    private final Queues queues;
    private final LongSupplier nanoTime;

    public Admission(Settings settings, LongSupplier nanoTime, MeterRegistry metrics) {
        this.enabled = settings.get(AdmissionSettings.ENABLED);
        this.accounts = new Accounts(settings, nanoTime);
        this.refusals = new RecentRefusals(accounts);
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

    public RecentRefusals refusals() {
        return refusals;
    }

    public long allowed(int tenant, Limit limit) {
        return enabled ? accounts.of(tenant).allowed(limit) : Long.MAX_VALUE;
    }

    /** Whether the work on this thread has other tenants' commits to keep out of the way of. */
    public boolean othersCommit() {
        return enabled && accounts.othersCommit(FairGroups.TENANT.orElse(FairGroups.MAINTENANCE));
    }

    /** Refuses what {@link #admit} would refuse at once, and charges nothing: for before a body is read. */
    public void check(int tenant, Work kind, long requestBytes) {
        if (enabled) {
            Work work = kind.sized(requestBytes);
            Account account = accounts.of(tenant);
            account.check(work.limit(), nanoTime.getAsLong());
            Pacer pacer = pacer(account, work);
            if (pacer != null) {
                pacer.check(tenant);
            }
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
        if (work == Work.INGEST || work == Work.FILE) {
            // A post ends in a commit, and its tenant needs the same protection as one that sends its own.
            account.checkAndSpend(Limit.COMMITS, 1, nanoTime.getAsLong());
        }
        account.checkAndSpend(work.limit(), cost, nanoTime.getAsLong());
        long weight = work.weight(work == Work.STORE ? cost + requestBytes : cost);
        Pacer pacer = pacer(account, work);
        return pacer == null
                ? queue(tenant, work, weight)
                : new PacedPass(
                        tenant, work, pacer, pacer.enter(tenant, cost).thenApply(_ -> queue(tenant, work, weight)));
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

    private @Nullable Pacer pacer(Account account, Work work) {
        Bulk kind = work.bulk();
        return kind != null && account.isPaced(work.limit(), nanoTime.getAsLong()) ? queues.pacerOf(kind) : null;
    }

    private Pass queue(int tenant, Work work, long weight) {
        FairQueue queue = queues.of(work);
        return new QueuedPass(accounts.of(tenant), work, queue, queue.enter(tenant, weight), nanoTime);
    }
}
