package io.tallyhouse.admission;

import static java.util.Objects.requireNonNull;

import io.tallyhouse.admission.proto.TenantReport;
import io.tallyhouse.model.RequestException;
import java.time.Duration;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.IntPredicate;

/**
 * One tenant's standing on this node. Each bucket fills at the whole cluster's rate, and pays for what other nodes
 * report too, so it does not matter how a tenant spreads its requests.
 */
final class Account {
    static final long TOLERATED_BACKLOG_SECONDS = 300;
    private static final long SECONDS_PER_HALVING = 60;

    /** A backlog may be the workers' fault, so it never stops a tenant. */
    private static final int MAX_HALVINGS = 6;

    /** Other nodes are told at once of one part in this many of a limit, or of a second of a rate. */
    private static final long URGENT_PARTS = 50;

    private static final int MOST_SEATS_SEARCHED = 1024;
    private static final double REJECTIONS_PER_SECOND = 50;
    private static final long LONGEST_HOLD_NANOS = 2_000_000_000;

    /** A node always has one part in this many of the rate, or a job on another could keep it in debt for ever. */
    private static final double DDL_SHARES = 10;

    private static final Duration DDL_AT_ONCE = Duration.ofMillis(500);

    /**
     * @param configured those that the operator has given in the settings
     * @param isHeldBack whether a tenant has long been waiting in one of this node's queues
     */
    record Defaults(Map<Limit, Long> values, Set<Limit> configured, IntPredicate isHeldBack) {}

    private record Connections(int count, long untilNanos) {}

    private static final class Meter {
        final Bucket bucket;
        long used;
        long unreported;

        Meter(Limit limit, long nowNanos) {
            bucket = new Bucket(limit.burst(), nowNanos);
        }
    }

    private final int tenant;
    private final Defaults defaults;
    private final ActiveTenants active;
    private final Map<Limit, Meter> meters = new EnumMap<>(Limit.class);
    private final Bucket rejections;
    private final Bucket ddlPace;
    private final Bucket ownDdlShare;
    private final Map<String, Connections> connectionsElsewhere = new HashMap<>();
    private Map<Limit, Long> overrides = Map.of();
    private long overridesVersion;
    private volatile String pool = "";
    private volatile MeteredUse metered = MeteredUse.NONE;
    private long refused;
    private long unreportedRefusals;
    private boolean hasNews;
    private final SequencedSet<Seat> seats = new LinkedHashSet<>();
    private int connectionsReported;
    private int slowdown = 1;

    Account(int tenant, Defaults defaults, ActiveTenants active, long nowNanos) {
        this.tenant = tenant;
        this.defaults = defaults;
        this.active = active;
        this.rejections = new Bucket(Duration.ofSeconds(1), nowNanos);
        this.ownDdlShare = new Bucket(Duration.ZERO, nowNanos);
        this.ddlPace = new Bucket(DDL_AT_ONCE, nowNanos);
        Limit.RATES.forEach(limit -> meters.put(limit, new Meter(limit, nowNanos)));
    }

    synchronized long allowed(Limit limit) {
        return requireNonNull(overrides.getOrDefault(limit, defaults.values().get(limit)));
    }

    synchronized Map<Limit, Long> overrides() {
        return overrides;
    }

    String pool() {
        return pool;
    }

    synchronized void assign(long version, String name) {
        if (version >= overridesVersion) {
            overridesVersion = version;
            pool = name;
        }
    }

    MeteredUse metered() {
        return metered;
    }

    synchronized void follow(MeteredUse use) {
        if (use.version() >= metered.version()) {
            metered = use;
        }
    }

    /** Debts were counted at the old rates, so they end. */
    synchronized void override(long version, Map<Limit, Long> limits, long nowNanos) {
        overridesVersion = Math.max(overridesVersion, version);
        if (version == overridesVersion && !limits.equals(overrides)) {
            overrides = limits;
            Limit.RATES.forEach(limit -> meter(limit).bucket.forgiveDebt(nowNanos));
        }
    }

    /** A default is there to protect others, so it binds only a tenant that is over its share of a full node. */
    synchronized long waitNanos(Limit limit, long nowNanos) {
        Bucket bucket = meter(limit).bucket;
        if (bucket.waitNanos(nowNanos) > 0 && !binds(limit, nowNanos)) {
            bucket.forgiveDebt(nowNanos);
        }
        return bucket.waitNanos(nowNanos);
    }

    synchronized void check(Limit limit, long nowNanos) {
        long waitNanos = waitNanos(limit, nowNanos);
        if (waitNanos > 0) {
            throw overLimit(limit, waitNanos);
        }
    }

    synchronized void checkAndSpend(Limit limit, long cost, long nowNanos) {
        check(limit, nowNanos);
        spend(limit, cost, nowNanos);
    }

    synchronized void spend(Limit limit, long cost, long nowNanos) {
        meter(limit).unreported += cost;
        hasNews = true;
        pay(limit, cost, nowNanos);
    }

    /** Charges DDL that may begin now. Returns false if others are active, and it would be ahead of its limit's rate. */
    synchronized boolean tryBeginDdl(long cost, long nowNanos) {
        boolean isPaced = active.anyBut(tenant, nowNanos);
        if (isPaced && ddlPace.waitNanos(nowNanos) > 0) {
            if (ownDdlShare.waitNanos(nowNanos) > 0) {
                return false;
            }
            ownDdlShare.spend(DDL_SHARES * cost / ddlPerSecond(), nowNanos);
        }
        checkAndSpend(Limit.DDL, cost, nowNanos);
        ddlPace.spend(isPaced ? (double) cost / ddlPerSecond() : 0, nowNanos);
        return true;
    }

    /** Spaces out the replies to commits that were rejected. That slows a writer in a loop, and no commit that lands. */
    synchronized long holdRejectionNanos(long nowNanos) {
        if (!active.anyBut(tenant, nowNanos)) {
            return 0;
        }
        long holdNanos = Math.min(LONGEST_HOLD_NANOS, rejections.waitNanos(nowNanos));
        if (holdNanos < LONGEST_HOLD_NANOS) {
            rejections.spend(1 / REJECTIONS_PER_SECOND, nowNanos);
        }
        return holdNanos;
    }

    synchronized void countRefusal() {
        refused++;
        unreportedRefusals++;
        hasNews = true;
    }

    /** Returns the seat that has made way, whose connection must be closed. */
    synchronized Optional<Seat> connect(Seat seat, long nowNanos) {
        Optional<Seat> unseated = Optional.empty();
        if (connections(nowNanos) >= allowed(Limit.CONNECTIONS)) {
            unseated = takeLongIdleSeat(nowNanos);
            if (unseated.isEmpty()) {
                throw OverLimit.refusal(
                        "this tenant is at its limit 'connections' of " + allowed(Limit.CONNECTIONS), 0);
            }
        }
        seats.add(seat);
        return unseated;
    }

    /** Each search goes on from where the last one ended. */
    private Optional<Seat> takeLongIdleSeat(long nowNanos) {
        for (int looks = Math.min(seats.size(), MOST_SEATS_SEARCHED); looks > 0; looks--) {
            Seat next = seats.removeFirst();
            if (next.isLongIdle(nowNanos)) {
                return Optional.of(next);
            }
            seats.addLast(next);
        }
        return Optional.empty();
    }

    synchronized void disconnect(Seat seat) {
        seats.remove(seat);
        hasNews = true;
    }

    /** @param inTurn whether to report even what matters to no limit */
    synchronized Optional<TenantReport> takeReport(long backlogSeconds, boolean inTurn) {
        boolean anything = hasNews || !seats.isEmpty();
        if (backlogSeconds == 0 && !(anything && (inTurn || isUrgent()))) {
            return Optional.empty();
        }
        TenantReport.Builder report = TenantReport.newBuilder()
                .setTenant(tenant)
                .setRefused(unreportedRefusals)
                .setConnections(seats.size())
                .setBacklogSeconds(backlogSeconds);
        for (Meter meter : meters.values()) {
            report.addSpent(meter.unreported);
            meter.unreported = 0;
        }
        unreportedRefusals = 0;
        connectionsReported = seats.size();
        hasNews = false;
        return Optional.of(report.build());
    }

    synchronized void hear(String node, TenantReport report, long nowNanos, long lifeNanos) {
        connectionsElsewhere.put(node, new Connections(report.getConnections(), nowNanos + lifeNanos));
        refused += report.getRefused();
        for (int index = 0; index < Math.min(report.getSpentCount(), Limit.RATES.size()); index++) {
            if (report.getSpent(index) > 0) {
                pay(Limit.RATES.get(index), report.getSpent(index), nowNanos);
                if (Limit.RATES.get(index) == Limit.DDL && active.anyBut(tenant, nowNanos)) {
                    ddlPace.spend((double) report.getSpent(index) / ddlPerSecond(), nowNanos);
                }
            }
        }
    }

    synchronized void slowFor(long backlogSeconds) {
        long halvings = Math.ceilDiv(backlogSeconds - TOLERATED_BACKLOG_SECONDS, SECONDS_PER_HALVING);
        slowdown = 1 << Math.clamp(halvings, 0, MAX_HALVINGS);
    }

    synchronized boolean isSlowed() {
        return slowdown > 1;
    }

    synchronized TenantUsage usage(long nowNanos) {
        Map<Limit, Long> amounts = new EnumMap<>(Limit.class);
        Limit.RATES.forEach(limit -> amounts.put(limit, meter(limit).used));
        amounts.put(Limit.CONNECTIONS, connections(nowNanos));
        return new TenantUsage(amounts, refused, slowdown);
    }

    /** A limit that the operator has lowered refuses instead, once its burst is spent. */
    private long ddlPerSecond() {
        return Math.max(allowed(Limit.DDL), Limit.DDL.defaultValue());
    }

    synchronized RequestException overLimit(Limit limit, long waitNanos) {
        String reason = slowdownOf(limit) > 1 ? ", lowered until its expiry and collection catch up" : "";
        return OverLimit.refusal(
                "this tenant is over its limit '" + limit.key() + "' of " + allowed(limit) / slowdownOf(limit)
                        + " a second" + reason,
                waitNanos);
    }

    private boolean isUrgent() {
        boolean urgent = Math.max(seats.size(), connectionsReported) * URGENT_PARTS >= allowed(Limit.CONNECTIONS);
        for (Limit limit : Limit.RATES) {
            urgent |= meter(limit).unreported * slowdownOf(limit) * URGENT_PARTS >= allowed(limit);
        }
        return urgent;
    }

    private long connections(long nowNanos) {
        long count = seats.size();
        for (Iterator<Connections> nodes = connectionsElsewhere.values().iterator(); nodes.hasNext(); ) {
            Connections heard = nodes.next();
            if (nowNanos - heard.untilNanos() > 0) {
                nodes.remove();
            } else {
                count += heard.count();
            }
        }
        return count;
    }

    private Meter meter(Limit limit) {
        return requireNonNull(meters.get(limit));
    }

    private void pay(Limit limit, long cost, long nowNanos) {
        meter(limit).used += cost;
        meter(limit).bucket.spend((double) cost * slowdownOf(limit) / allowed(limit), nowNanos);
        active.saw(tenant, nowNanos);
    }

    private boolean binds(Limit limit, long nowNanos) {
        return overrides.containsKey(limit)
                || defaults.configured().contains(limit)
                || slowdownOf(limit) > 1
                || (active.anyBut(tenant, nowNanos) && defaults.isHeldBack().test(tenant));
    }

    private int slowdownOf(Limit limit) {
        return isCommits(limit) ? slowdown : 1;
    }

    private static boolean isCommits(Limit limit) {
        return limit == Limit.COMMITS || limit == Limit.LARGE_COMMITS;
    }
}
