package io.tallyhouse.query.engine;

import com.google.common.collect.Comparators;
import com.google.protobuf.ByteString;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.tallyhouse.catalog.client.shard.TableSettings;
import io.tallyhouse.catalog.protocol.queries.Job;
import io.tallyhouse.client.Tenant;
import io.tallyhouse.model.upgrade.Gate;
import io.tallyhouse.query.engine.direct.DirectAnswer;
import io.tallyhouse.query.engine.direct.DirectEngine;
import io.tallyhouse.query.engine.direct.DirectReader;
import io.tallyhouse.query.engine.sandbox.ChildUsage;
import io.tallyhouse.query.engine.sandbox.Limits;
import io.tallyhouse.query.engine.sandbox.Sandbox;
import io.tallyhouse.query.engine.sandbox.Sandboxes;
import io.tallyhouse.query.engine.sandbox.ScratchDisk;
import io.tallyhouse.query.engine.scan.FileCache;
import io.tallyhouse.query.engine.scan.ParallelSteps;
import io.tallyhouse.query.engine.scan.PinnedTable;
import io.tallyhouse.query.engine.scan.Scans;
import io.tallyhouse.query.engine.statement.Sources;
import io.tallyhouse.runtime.Settings;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;

/** SQL on DuckDB, in child processes that each serve one tenant under one set of grants. */
public final class DuckEngine implements SqlEngine {
    private static final Duration SWEEP_INTERVAL = Duration.ofSeconds(1);
    private static final int RELEASES_AT_ONCE = 8;

    private final Sandboxes sandboxes;
    private final Gate gate;
    private final FileCache cache;
    private final boolean prunes;
    private final Duration maxTime;
    private final DirectEngine direct;
    private final Ticker sweeper;

    private DuckEngine(Settings settings, Path directory, Gate gate, InstantSource clock, MeterRegistry metrics)
            throws IOException {
        this.gate = gate;
        Duration cacheLife = settings.get(EngineSettings.CACHE_LIFE);
        ScratchDisk disk = new ScratchDisk(directory, settings.get(EngineSettings.RESERVED_BYTES));
        Limits limits = new Limits(
                settings.get(EngineSettings.MEMORY_BYTES),
                Math.min(
                        settings.get(EngineSettings.THREADS),
                        Runtime.getRuntime().availableProcessors()),
                settings.get(EngineSettings.DISK_BYTES),
                disk,
                settings.get(EngineSettings.CONFINE));
        this.cache = new FileCache(
                directory.resolve("cache"),
                settings.get(EngineSettings.CACHE_BYTES),
                disk,
                cacheLife,
                clock,
                metrics.counter("tallyhouse.sql.fetched.bytes"));
        this.sandboxes = new Sandboxes(
                directory.resolve("children"), limits, settings.get(EngineSettings.IDLE_PROCESSES), cacheLife, clock);
        this.prunes = settings.get(EngineSettings.PRUNE);
        this.maxTime = settings.get(EngineSettings.MAX_TIME);
        this.direct = new DirectEngine(
                sandboxes,
                (sandbox, audience) -> new Scans(sandbox, cache, audience, prunes, () -> true),
                Comparators.min(cacheLife, settings.get(TableSettings.PIN_MAX)),
                metrics);
        this.sweeper = new Ticker(SWEEP_INTERVAL, SWEEP_INTERVAL, () -> {
            direct.sweep();
            cache.sweep();
            sandboxes.sweep();
        });
    }

    /** It empties its part of the directory, and starts no process before the first statement. */
    public static DuckEngine start(Settings settings, Path directory, Gate gate, MeterRegistry metrics) {
        List.of("cache", "children").forEach(part -> ChildUsage.delete(directory.resolve(part)));
        try {
            DuckEngine engine = new DuckEngine(settings, directory, gate, InstantSource.system(), metrics);
            Gauge.builder("tallyhouse.sql.cache.bytes", engine.cache, FileCache::totalBytes)
                    .register(metrics);
            Gauge.builder("tallyhouse.sql.processes", engine.sandboxes, Sandboxes::count)
                    .register(metrics);
            return engine;
        } catch (IOException problem) {
            throw new UncheckedIOException("cannot use " + directory, problem);
        }
    }

    @Override
    public StatementOutcome run(Tenant tenant, Statement statement, Attempt attempt) throws InterruptedException {
        try {
            return new Execution(tenant, statement, attempt, gate).run(work -> inSandbox(statement, attempt, work));
        } catch (RuntimeException failure) {
            if (Thread.interrupted()) {
                throw new InterruptedException("the statement was stopped");
            }
            throw failure;
        }
    }

    @Override
    public Optional<DirectAnswer> readDirectly(DirectReader reader, Job job) {
        return direct.read(reader, job);
    }

    @Override
    public void release(Tenant tenant, ByteString checkpoint) {
        ParallelSteps.map(Sources.pinIds(Checkpoints.parse(checkpoint).getSourcesMap()), RELEASES_AT_ONCE, pinId -> {
            PinnedTable.release(tenant, pinId);
            return pinId;
        });
    }

    @Override
    public void close() {
        sweeper.close();
        direct.close();
        sandboxes.close();
    }

    private StatementOutcome inSandbox(Statement statement, Attempt attempt, Execution.Work work) {
        Sandbox sandbox = sandboxes.borrow(statement.audience());
        try (Scans scans = new Scans(sandbox, cache, statement.audience(), prunes, attempt::isCheapToRerun);
                Watch _ = new Watch(sandbox, scans, maxTime, attempt::progress)) {
            attempt.started(sandbox::statementCpu);
            sandbox.useClock(attempt.clock());
            return work.run(sandbox, scans);
        } finally {
            attempt.leftItsProcess();
            sandboxes.giveBack(statement.audience(), sandbox);
        }
    }
}
