package io.tallyhouse.catalog.client;

import io.tallyhouse.catalog.client.home.HomeShards;
import io.tallyhouse.catalog.client.home.ShardEras;
import io.tallyhouse.catalog.client.metering.Metering;
import io.tallyhouse.catalog.client.metering.SizeRecount;
import io.tallyhouse.catalog.client.names.Cascades;
import io.tallyhouse.catalog.client.names.Doubts;
import io.tallyhouse.catalog.client.names.HomeNames;
import io.tallyhouse.catalog.client.names.NameCache;
import io.tallyhouse.catalog.client.names.NameRepairs;
import io.tallyhouse.catalog.client.names.Names;
import io.tallyhouse.catalog.client.names.Namespaces;
import io.tallyhouse.catalog.client.names.Settler;
import io.tallyhouse.catalog.client.review.Review;
import io.tallyhouse.catalog.client.shard.ShardCount;
import io.tallyhouse.catalog.client.shard.TableLifecycle;
import io.tallyhouse.catalog.client.shard.TableSettings;
import io.tallyhouse.catalog.client.tenants.AuditLog;
import io.tallyhouse.catalog.client.tenants.Credentials;
import io.tallyhouse.catalog.client.tenants.OperatorLimits;
import io.tallyhouse.catalog.client.tenants.TenantChores;
import io.tallyhouse.catalog.client.tenants.Tenants;
import io.tallyhouse.catalog.protocol.HomeSettings;
import io.tallyhouse.replication.Groups;
import io.tallyhouse.runtime.Repeats;
import io.tallyhouse.runtime.Settings;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;

/** Everything that the home shards keep, from any node. Each shard must run a {@code HomeMachine}. */
public final class Home implements AutoCloseable {
    private static final Duration SWEEP_INTERVAL = Duration.ofSeconds(1);

    private final Tenants tenants;
    private final OperatorLimits limits;
    private final Credentials credentials;
    private final AuditLog auditLog;
    private final Metering metering;
    private final Namespaces namespaces;
    private final Names names;
    private final Cascades cascades;
    private final HomeSweeper sweeper;
    private final Review review;
    private final Doubts doubts;
    private final Duration requestKeyLifetime;
    private final ScheduledExecutorService timer = Executors.newScheduledThreadPool(
            3, Thread.ofVirtual().name("home-sweeper").factory());

    public Home(
            Groups groups,
            TableLifecycle lifecycle,
            ShardCount shardCount,
            OperatorLimits.InForce inForce,
            Settings settings,
            RandomGenerator random,
            Consumer<Duration> pause,
            LongSupplier nanoTime) {
        requestKeyLifetime = settings.get(TableSettings.REQUEST_KEY);
        HomeShards shards = new HomeShards(groups, requestKeyLifetime, random);
        lifecycle.learnOfDropsFrom(new DropRecords(shards, shardCount)::wasDropped);
        Settler settler = new Settler(shards, lifecycle, pause);
        TenantChores chores = new TenantChores(shards, lifecycle);
        doubts = new Doubts(shards);
        tenants = new Tenants(chores, shardCount, random, doubts, inForce);
        limits = new OperatorLimits(shards, tenants, inForce);
        credentials = new Credentials(shards, random);
        auditLog = new AuditLog(shards);
        metering = new Metering(shards, shardCount, inForce);
        namespaces = new Namespaces(settler);
        names = new HomeNames(
                settler,
                shardCount::knownShards,
                new NameCache(settings.get(HomeSettings.NAME_CACHE_BYTES), new ShardEras(lifecycle, nanoTime)),
                inForce::maxTables);
        cascades = new Cascades(settler, names);
        sweeper = new HomeSweeper(shards, settler, chores, limits, cascades);
        review = new Review(
                tenants,
                new NameRepairs(shards, lifecycle, settler),
                shardCount::allShards,
                doubts,
                new SizeRecount(metering, lifecycle)::recount);
    }

    /** Also starts sweeping the shards that this node leads. */
    public static Home start(
            Groups groups,
            TableLifecycle lifecycle,
            ShardCount shardCount,
            OperatorLimits.InForce inForce,
            Settings settings) {
        Home home = new Home(
                groups,
                lifecycle,
                shardCount,
                inForce,
                settings,
                new SecureRandom(),
                wait -> LockSupport.parkNanos(wait.toNanos()),
                System::nanoTime);
        Repeats.every(SWEEP_INTERVAL, home.timer, "sweep the home shards", home.sweeper::sweep);
        Repeats.every(SWEEP_INTERVAL, home.timer, "review the home shards", home.review::runIfWanted);
        Repeats.every(SWEEP_INTERVAL, home.timer, "write the audit log", home.auditLog::catchUp);
        return home;
    }

    /**
     * This node's disk may be from a backup. All nodes restart for one, so it is enough that the registry's own ask for
     * a review.
     */
    public void suspectABackup(IntPredicate holdsShard) {
        doubts.raise(holdsShard.test(HomeShards.REGISTRY));
    }

    public Tenants tenants() {
        return tenants;
    }

    public Credentials credentials() {
        return credentials;
    }

    public AuditLog auditLog() {
        return auditLog;
    }

    public Metering metering() {
        return metering;
    }

    public OperatorLimits limits() {
        return limits;
    }

    public Namespaces namespaces() {
        return namespaces;
    }

    public Cascades cascades() {
        return cascades;
    }

    public Names names() {
        return names;
    }

    /** How long a resend is sure to get the first answer. */
    public Duration requestKeyLifetime() {
        return requestKeyLifetime;
    }

    public Review review() {
        return review;
    }

    public HomeSweeper sweeper() {
        return sweeper;
    }

    @Override
    public void close() {
        timer.shutdownNow();
    }
}
