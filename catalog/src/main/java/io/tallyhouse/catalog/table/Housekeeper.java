package io.tallyhouse.catalog.table;

import io.micrometer.core.instrument.MeterRegistry;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.replication.Groups;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tidies each shard that this node leads, and publishes what those shards hold and owe. */
public final class Housekeeper implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Housekeeper.class);
    private static final Duration IDLE_WAIT = Duration.ofMillis(500);
    private static final Duration REPORT_PERIOD = Duration.ofSeconds(2);

    /** About 40,000 snapshots or 14,000 files a second, over all the shards that a node leads. */
    private static final int STEPS_PER_SECOND = 340;

    private final TableShards shards;
    private final Groups groups;
    private final ShardGauges gauges;
    private final AtomicLong nextStepNanos = new AtomicLong(System.nanoTime());
    private final Set<Integer> attended = ConcurrentHashMap.newKeySet();
    private final ExecutorService threads = Executors.newThreadPerTaskExecutor(
            Thread.ofVirtual().name("housekeeper").factory());

    private volatile Map<Integer, Duration> backlogs = Map.of();

    public Housekeeper(TableShards shards, Groups groups, MeterRegistry metrics) {
        this.shards = shards;
        this.groups = groups;
        this.gauges = new ShardGauges(shards.client(), metrics);
    }

    public Housekeeper start() {
        threads.execute(() -> repeat(() -> true, this::attendNewShards));
        threads.execute(() -> repeat(() -> true, this::report));
        return this;
    }

    /** By tenant id, how far expiry or collection is behind in the shards led here, if by a minute or more. */
    public Map<Integer, Duration> backlogs() {
        return backlogs;
    }

    @Override
    public void close() {
        threads.shutdownNow();
    }

    private Duration attendNewShards() {
        for (int shard : ledShards()) {
            if (attended.add(shard)) {
                threads.execute(() -> {
                    repeat(() -> groups.ledHere().contains(shard), () -> tidy(shard));
                    attended.remove(shard);
                });
            }
        }
        return IDLE_WAIT;
    }

    private Duration tidy(int shard) {
        return shards.tidy(shard) ? untilNextStep() : IDLE_WAIT;
    }

    /** Evenly spaced, with no credit for idle time: a burst of steps would show in commits' latency. */
    private Duration untilNextStep() {
        long nowNanos = System.nanoTime();
        long gapNanos = TimeUnit.SECONDS.toNanos(1) / STEPS_PER_SECOND;
        long turnNanos = nextStepNanos.updateAndGet(last -> nowNanos + Math.max(0, last + gapNanos - nowNanos));
        return Duration.ofNanos(turnNanos - nowNanos);
    }

    private Duration report() {
        gauges.refresh(ledShards());
        backlogs = TenantBacklogs.of(shards.client(), ledShards());
        return REPORT_PERIOD;
    }

    private List<Integer> ledShards() {
        return groups.ledHere().stream().filter(group -> group != Groups.ROOT).toList();
    }

    /** @param step says how long to wait before the next */
    private void repeat(BooleanSupplier wanted, Supplier<Duration> step) {
        while (wanted.getAsBoolean() && !threads.isShutdown()) {
            Duration wait = IDLE_WAIT;
            try {
                wait = step.get();
            } catch (RequestException noLeader) {
                LOG.debug("housekeeping must wait: {}", noLeader.getMessage());
            } catch (RuntimeException unexpected) {
                LOG.warn("housekeeping failed", unexpected);
            }
            LockSupport.parkNanos(wait.toNanos());
        }
    }
}
