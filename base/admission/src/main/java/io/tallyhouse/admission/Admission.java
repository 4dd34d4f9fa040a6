package io.tallyhouse.admission;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.FunctionTimer;
import io.micrometer.core.instrument.MeterRegistry;
import io.tallyhouse.runtime.Settings;
import io.tallyhouse.runtime.scheduler.Payer;
import io.tallyhouse.runtime.scheduler.Scheduler;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Decides, for every port of a node, whether a tenant's request runs now, waits or is refused. It talks to no other
 * node, and never blocks. Time passes in it only while an {@link AdmissionTimers} runs.
 */
public final class Admission {
    /** Requests with no tenant yet share this many places in a queue, so that one in a loop delays few others. */
    private static final int STRANGER_GROUPS = 16;

    private static final long FULL_FOR_NANOS = 200_000_000;

    private final boolean enabled;
    private final Accounts accounts;
    private final RecentRefusals refusals;
    private final Scheduler scheduler;
    private final Intake intake;
    private final DdlQueues ddl = new DdlQueues();
    private final Map<Integer, MainLoader> mainLoaders = new ConcurrentHashMap<>();
    private final CoreWaits coreWaits = new CoreWaits();
    private final ChargedPass.Shared shared;
    private final LongSupplier nanoTime;
    private volatile long fullUntilNanos;

    public Admission(Settings settings, Scheduler scheduler, LongSupplier nanoTime, MeterRegistry metrics) {
        this.enabled = settings.get(AdmissionSettings.ENABLED);
        this.scheduler = scheduler;
        this.accounts = new Accounts(settings, this::holdsBack, nanoTime);
        this.intake = new Intake(scheduler, nanoTime.getAsLong());
        this.refusals = new RecentRefusals(accounts);
        this.shared = new ChargedPass.Shared(scheduler, intake, nanoTime);
        this.nanoTime = nanoTime;
        this.fullUntilNanos = nanoTime.getAsLong();
        register(metrics);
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

    /** The quota if the tenant has reached it, and otherwise zero. */
    public long reached(int tenant, Limit quota, long nowMs) {
        long allowed = allowed(tenant, quota);
        return accounts.metered(tenant).of(quota, nowMs) >= allowed ? allowed : 0;
    }

    /** Whether the work on this thread has other tenants' requests to keep out of the way of. */
    public boolean othersAreActive() {
        return enabled && accounts.othersAreActive(Payer.current().tenant());
    }

    /** Whether short work had to wait for cores a moment ago. Other programs can keep it so for ever. */
    public boolean isFull() {
        return enabled && nanoTime.getAsLong() - fullUntilNanos < 0;
    }

    /** Whether short requests are being turned away. */
    public boolean isOverloaded() {
        return intake.isRefusing();
    }

    /** Refuses a tenant that is over a limit, and charges nothing: for before a body is read. */
    public void check(int tenant, Work kind, long requestBytes) {
        if (enabled && kind != Work.ACCESS) {
            accounts.of(tenant).check(kind.sized(requestBytes).limit(), nanoTime.getAsLong());
        }
    }

    /** The kind that a request is if that credential, which may write, has sent it. */
    public Work ofWriter(int tenant, long credential, Work kind) {
        boolean isReader = kind == Work.LOAD
                && mainLoaders
                        .computeIfAbsent(tenant, _ -> new MainLoader())
                        .isBesideABurst(credential, nanoTime.getAsLong());
        return isReader ? kind.ofReader() : kind;
    }

    /** Charges the request, or refuses it. */
    public Pass admit(int tenant, Work kind, long requestBytes) {
        if (!enabled) {
            return Pass.FREE;
        }
        Work work = kind.sized(requestBytes);
        Account account = accounts.of(tenant);
        coreWaits.watchThisThread();
        Work.Length length = work.length(requestBytes);
        if (length == Work.Length.SHORT && intake.turnsAway(tenant, work == Work.COMMIT)) {
            if (work.isResent()) {
                throw Scheduler.overloaded();
            }
            length = Work.Length.LONG;
        }
        long nowNanos = nanoTime.getAsLong();
        if (work == Work.INGEST || work == Work.FILE) {
            // A post ends in a commit, and its tenant needs the same protection as one that sends its own.
            account.checkAndSpend(Limit.COMMITS, 1, nowNanos);
        }
        if (work == Work.DDL) {
            return new ChargedPass(
                    shared, tenant, account, work, length, ddl.enter(account, work.cost(requestBytes), nowNanos));
        }
        if (work == Work.ACCESS) {
            account.spend(work.limit(), work.cost(requestBytes), nowNanos);
        } else {
            account.checkAndSpend(work.limit(), work.cost(requestBytes), nowNanos);
        }
        return new ChargedPass(shared, tenant, account, work, length, Pass.FREE.turn());
    }

    /** @param fingerprint the same for a request that is sent again */
    public Pass admitStranger(int fingerprint) {
        if (!enabled) {
            return Pass.FREE;
        }
        int group = -1 - Math.floorMod(fingerprint, STRANGER_GROUPS);
        return new ChargedPass(shared, group, null, Work.SIGN_IN, Work.Length.LONG, Pass.FREE.turn());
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

    void tick() {
        long nowNanos = nanoTime.getAsLong();
        boolean isCrowded = coreWaits.wereLong();
        if (isCrowded) {
            fullUntilNanos = nowNanos + FULL_FOR_NANOS;
        }
        // A tenant that is alone has nobody to give way to.
        scheduler.tick(isCrowded && accounts.severalAreActive());
        intake.tick(nowNanos);
        ddl.tick(nowNanos);
    }

    private boolean holdsBack(int tenant) {
        return scheduler.status().heldBack().contains(tenant) || intake.turnsAway(tenant, false);
    }

    private void register(MeterRegistry metrics) {
        metrics.gauge(
                "tallyhouse.scheduler.places", scheduler, it -> it.status().places());
        metrics.gauge(
                "tallyhouse.scheduler.waiting", scheduler, it -> it.status().waitingJobs());
        FunctionCounter.builder(
                        "tallyhouse.scheduler.cpu.seconds",
                        scheduler,
                        it -> it.status().cpuNanos() / 1e9)
                .register(metrics);
        FunctionTimer.builder(
                        "tallyhouse.core.waits",
                        coreWaits,
                        CoreWaits::wakes,
                        CoreWaits::waitedNanos,
                        TimeUnit.NANOSECONDS)
                .register(metrics);
        metrics.gauge("tallyhouse.slowed.tenants", accounts, Accounts::slowedTenants);
        metrics.gauge("tallyhouse.admission.overloaded", intake, it -> it.isRefusing() ? 1 : 0);
    }
}
