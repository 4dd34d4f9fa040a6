package io.tallyhouse.replication;

import io.micrometer.core.instrument.MeterRegistry;
import io.tallyhouse.replication.export.ReplicaDigests;
import io.tallyhouse.replication.platform.Platform;
import io.tallyhouse.replication.platform.SystemPlatform;
import io.tallyhouse.replication.replica.LocalReplicas;
import io.tallyhouse.replication.route.ReplicaControl;
import io.tallyhouse.replication.route.Router;
import io.tallyhouse.replication.route.StaleReads;
import io.tallyhouse.replication.rows.Databases;
import io.tallyhouse.replication.rows.RocksTuning;
import io.tallyhouse.runtime.Settings;
import io.tallyhouse.runtime.scheduler.Scheduler;
import io.tallyhouse.transport.Service;
import io.tallyhouse.transport.Transport;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/** One node's replicas, and its way to every group's leader. */
public final class ReplicationService implements AutoCloseable {
    private static final Duration RESIGN_WITHIN = Duration.ofSeconds(2);
    private static final Duration READMIT_WITHIN = Duration.ofSeconds(10);

    private final Platform platform;
    private final LocalReplicas local;
    private final Router router;
    private final StaleReads groups;
    private final ReplicaControl control;
    private final AtomicBoolean closed = new AtomicBoolean();

    private ReplicationService(LocalReplicas local, Transport transport, Platform platform) {
        this.platform = platform;
        this.local = local;
        this.router = new Router(local, transport, platform);
        this.groups = new StaleReads(router, local, transport, platform);
        this.control = new ReplicaControl(local, router, transport, platform);
    }

    /** Opens the shared log under {@code directory}. No replica runs until it is {@linkplain Replicas#host hosted}. */
    public static ReplicationService start(
            Path directory, Transport transport, Settings settings, MeterRegistry metrics) {
        return start(directory, transport, settings, metrics, new Scheduler(), InstantSource.system());
    }

    /** Shares the node's scheduler with its other long work. */
    public static ReplicationService start(
            Path directory,
            Transport transport,
            Settings settings,
            MeterRegistry metrics,
            Scheduler scheduler,
            InstantSource wallClock) {
        return start(
                directory,
                transport,
                settings,
                metrics,
                new SystemPlatform(settings, wallClock, transport.threadOf(Service.RAFT), scheduler),
                new RocksTuning(settings, metrics));
    }

    /** Runs on the given threads, clocks and databases, which it closes when it is closed. */
    public static ReplicationService start(
            Path directory,
            Transport transport,
            Settings settings,
            MeterRegistry metrics,
            Platform platform,
            Databases databases) {
        try {
            ReplicationService service = new ReplicationService(
                    new LocalReplicas(directory, transport, settings, platform, databases, metrics),
                    transport,
                    platform);
            service.local.start();
            service.router.start();
            service.groups.start();
            return service;
        } catch (IOException problem) {
            platform.close();
            databases.close();
            throw new UncheckedIOException("cannot open " + directory + ": " + problem.getMessage(), problem);
        }
    }

    /** Whether this node holds replicas, and its disk was known at the start to be no old copy. */
    public boolean diskWasProvenCurrent() {
        return local.diskWasProvenCurrent();
    }

    public Groups groups() {
        return groups;
    }

    public ReplicaDigests digests() {
        return new ReplicaDigests(groups, groups);
    }

    public Replicas replicas() {
        return control;
    }

    /** Hands over leadership and flushes the rows. Close the transport afterwards. */
    @Override
    public void close() {
        if (closed.getAndSet(true)) {
            return;
        }
        control.close();
        local.awaitReadmissions()
                .completeOnTimeout(null, READMIT_WITHIN.toMillis(), TimeUnit.MILLISECONDS)
                .join();
        local.resign()
                .completeOnTimeout(null, RESIGN_WITHIN.toMillis(), TimeUnit.MILLISECONDS)
                .join();
        router.close();
        local.stop().join();
        platform.close();
        try {
            local.close();
        } catch (IOException problem) {
            throw new UncheckedIOException(problem);
        }
    }
}
