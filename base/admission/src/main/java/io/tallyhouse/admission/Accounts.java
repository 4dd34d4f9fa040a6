package io.tallyhouse.admission;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.tallyhouse.admission.proto.TenantReport;
import io.tallyhouse.admission.proto.UsageReport;
import io.tallyhouse.runtime.Settings;
import java.time.Duration;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;

/** Every tenant's account on this node, and what keeps them in step with the other nodes'. */
public final class Accounts {
    static final Duration REPORT_PERIOD = Duration.ofMillis(250);
    /** Of the tenants that are near no limit. The others' use of a node bounds their number. */
    static final int ROUTINE_TENANTS_PER_REPORT = 256;
    /** A dead node's news stops counting this long after the next was due. */
    private static final long REPORT_LIFE_NANOS = 2_000_000_000L;

    private record Heard(Map<Integer, Long> backlogSeconds, long atNanos) {}

    private final Map<Integer, Account> byTenant = new ConcurrentHashMap<>();
    private final Map<String, Heard> byNode = new ConcurrentHashMap<>();
    private final Account.Defaults defaults;
    private final ActiveTenants active;
    private final LongSupplier nanoTime;
    private int round;

    Accounts(Settings settings, IntPredicate isHeldBack, LongSupplier nanoTime) {
        Set<Limit> all = EnumSet.allOf(Limit.class);
        this.defaults = new Account.Defaults(
                Maps.immutableEnumMap(Maps.toMap(all, limit -> settings.get(limit.setting()))),
                Sets.immutableEnumSet(Sets.filter(
                        all,
                        limit -> settings.given().containsKey(limit.setting().key()))),
                isHeldBack);
        this.active = new ActiveTenants(nanoTime.getAsLong());
        this.nanoTime = nanoTime;
    }

    public Map<Limit, Long> defaults() {
        return defaults.values();
    }

    public TenantUsage usage(int tenant) {
        return of(tenant).usage(nowNanos());
    }

    /** Whether this node has heard of the tenant. Asking for any other's usage would open an account for it. */
    public boolean has(int tenant) {
        return byTenant.containsKey(tenant);
    }

    /** Those that an operator has set. */
    public Map<Limit, Long> overrides(int tenant) {
        return of(tenant).overrides();
    }

    /** Replaces all that operators have set for the tenant, unless a later version has arrived first. */
    public void override(int tenant, long version, Map<String, Long> limits) {
        of(tenant).override(version, Limit.byName(limits), nowNanos());
    }

    /** Whose workers run the tenant's queries; empty for the shared ones. */
    public String pool(int tenant) {
        return of(tenant).pool();
    }

    /** The version is that of the limits. */
    public void assign(int tenant, long version, String pool) {
        of(tenant).assign(version, pool);
    }

    public MeteredUse metered(int tenant) {
        return of(tenant).metered();
    }

    /** It is ignored if a later version has arrived first. */
    public void follow(int tenant, MeteredUse use) {
        of(tenant).follow(use);
    }

    long slowedTenants() {
        return byTenant.values().stream().filter(Account::isSlowed).count();
    }

    boolean severalAreActive() {
        return active.areSeveral(nanoTime.getAsLong());
    }

    boolean othersAreActive(int tenant) {
        return active.anyBut(tenant, nanoTime.getAsLong());
    }

    Account of(int tenant) {
        Account known = byTenant.get(tenant);
        return known != null
                ? known
                : byTenant.computeIfAbsent(tenant, _ -> new Account(tenant, defaults, active, nanoTime.getAsLong()));
    }

    long nowNanos() {
        return nanoTime.getAsLong();
    }

    void hear(String node, UsageReport report) {
        long nowNanos = nowNanos();
        long lifeNanos = REPORT_LIFE_NANOS + report.getRounds() * REPORT_PERIOD.toNanos();
        Map<Integer, Long> backlogSeconds = new HashMap<>();
        for (TenantReport tenant : report.getTenantsList()) {
            of(tenant.getTenant()).hear(node, tenant, nowNanos, lifeNanos);
            if (tenant.getBacklogSeconds() > 0) {
                backlogSeconds.put(tenant.getTenant(), tenant.getBacklogSeconds());
            }
        }
        byNode.put(node, new Heard(backlogSeconds, nowNanos));
    }

    /** Brings each account up to date with the backlogs, and returns this node's news. One thread at a time calls it. */
    UsageReport settle(Map<Integer, Duration> backlogsHere) {
        byNode.values().removeIf(heard -> nowNanos() - heard.atNanos() > REPORT_LIFE_NANOS);
        Map<Integer, Long> backlogSeconds = new HashMap<>();
        byNode.values()
                .forEach(heard -> heard.backlogSeconds()
                        .forEach((tenant, seconds) -> backlogSeconds.merge(tenant, seconds, Math::max)));
        backlogsHere.keySet().forEach(this::of);
        int rounds = Math.max(1, Math.ceilDiv(byTenant.size(), ROUTINE_TENANTS_PER_REPORT));
        round = (round + 1) % rounds;
        UsageReport.Builder news = UsageReport.newBuilder().setRounds(rounds);
        byTenant.forEach((tenant, account) -> {
            long hereSeconds = backlogsHere.getOrDefault(tenant, Duration.ZERO).toSeconds();
            account.slowFor(Math.max(hereSeconds, backlogSeconds.getOrDefault(tenant, 0L)));
            account.takeReport(
                            hereSeconds > Account.TOLERATED_BACKLOG_SECONDS ? hereSeconds : 0,
                            Math.floorMod(tenant, rounds) == round)
                    .ifPresent(news::addTenants);
        });
        return news.build();
    }
}
