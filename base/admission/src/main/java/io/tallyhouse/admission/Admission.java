package io.tallyhouse.admission;

import io.micrometer.core.instrument.MeterRegistry;
import io.tallyhouse.replication.Groups;
import io.tallyhouse.runtime.Settings;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Decides, for every port of a node, whether a tenant's request runs now, waits or is refused. It talks to no other
 * node, and blocks only where it says so. Time passes in it only while a {@link AdmissionTimers} runs.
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
        this(settings, Runtime.getRuntime().availableProcessors(), nanoTime, metrics);
    }

    Admission(Settings settings, int coreCount, LongSupplier nanoTime, MeterRegistry metrics) {
        this.enabled = settings.get(AdmissionSettings.ENABLED);
        this.queues = new Queues(settings, coreCount, nanoTime, metrics);
        this.accounts = new Accounts(settings, queues::holdBack, nanoTime);
        this.refusals = new RecentRefusals(accounts);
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

    /** Whether the work on this thread has other tenants' requests to keep out of the way of. */
    public boolean othersAreActive() {
        return enabled && accounts.othersAreActive(FairGroups.TENANT.orElse(FairGroups.MAINTENANCE));
    }

    /** Whether the cores were full a moment ago. Other programs can keep them so for ever. */
    public boolean isFull() {
        return enabled && queues.isFull();
    }

    /** Refuses a tenant that is over a limit, and charges nothing: for before a body is read. */
    public void check(int tenant, Work kind, long requestBytes) {
        if (enabled) {
            accounts.of(tenant).check(kind.sized(requestBytes).limit(), nanoTime.getAsLong());
        }
    }

    /** Charges the request and queues it, or refuses it. */
    public Pass admit(int tenant, Work kind, long requestBytes) {
        if (!enabled) {
            return Pass.FREE;
        }
        Work work = kind.sized(requestBytes);
        Account account = accounts.of(tenant);
        if (work == Work.INGEST || work == Work.FILE) {
            // A post ends in a commit, and its tenant needs the same protection as one that sends its own.
            account.checkAndSpend(Limit.COMMITS, 1, nanoTime.getAsLong());
        }
        account.checkAndSpend(work.limit(), work.cost(requestBytes), nanoTime.getAsLong());
        return new QueuedPass(tenant, account, work, requestBytes, queues, nanoTime);
    }

    /** Runs one step of a long job that has been accepted, when its tenant's turn at the cores comes. It blocks. */
    public void runInTurn(int tenant, Runnable step) {
        if (!enabled) {
            step.run();
            return;
        }
        accounts.sawActive(tenant);
        Turn turn;
        do {
            turn = new Turn(tenant, Turn.SLOTS_PER_CORE, false);
            queues.cores().enter(turn, false);
        } while (turn.granted.handle((_, refusal) -> refusal != null).join());
        try {
            step.run();
        } finally {
            queues.cores().leave(turn, Pass.Outcome.DONE);
        }
    }

    /** @param fingerprint the same for a request that is sent again */
    public Pass admitStranger(int fingerprint) {
        if (!enabled) {
            return Pass.FREE;
        }
        int group = -1 - Math.floorMod(fingerprint, STRANGER_GROUPS);
        return new QueuedPass(group, null, Work.SIGN_IN, 0, queues, nanoTime);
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
        queues.tick(accounts.severalAreActive());
    }

    void measured(double coresBusy) {
        queues.measured(coresBusy);
    }
}
