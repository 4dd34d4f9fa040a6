package io.tallyhouse.catalog.table;

import com.google.common.collect.Comparators;
import io.micrometer.core.instrument.MeterRegistry;
import io.tallyhouse.catalog.table.proto.Survey;
import io.tallyhouse.model.Pace;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.Settings;
import io.tallyhouse.replication.Groups;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tidies each shard that this node leads, and publishes what those shards hold and owe. */
public final class Housekeeper implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Housekeeper.class);
    private static final Duration IDLE_WAIT = Duration.ofSeconds(1);
    private static final Duration SURVEY_PERIOD = Duration.ofSeconds(2);

    private final TableShards shards;
    private final Groups groups;
    private final Pace pace;
    private final int stepRows;
    private final Set<Integer> attended = ConcurrentHashMap.newKeySet();
    private final ExecutorService threads = Executors.newThreadPerTaskExecutor(
            Thread.ofVirtual().name("housekeeper").factory());

    private volatile List<Survey> surveys = List.of();

    public Housekeeper(TableShards shards, Groups groups, Settings settings, MeterRegistry metrics) {
        this.shards = shards;
        this.groups = groups;
        this.pace = new Pace(settings.get(TableSettings.TIDY_RATE));
        this.stepRows = settings.get(TableSettings.STEP_ROWS);
        new ShardGauges(() -> surveys).register(metrics);
    }

    public Housekeeper start() {
        threads.execute(() -> repeat(() -> true, this::attendNewShards));
        threads.execute(() -> repeat(() -> true, this::survey));
        return this;
    }

    /** By tenant id, how far expiry or collection is behind in the shards led here, if by a minute or more. */
    public Map<Integer, Duration> backlogs() {
        return surveys.stream()
                .flatMap(survey -> survey.getTenantWaitsMsMap().entrySet().stream())
                .collect(Collectors.toUnmodifiableMap(
                        Map.Entry::getKey, wait -> Duration.ofMillis(wait.getValue()), Comparators::max));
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
        if (!shards.tidy(shard)) {
            return IDLE_WAIT;
        }
        pace.await(stepRows);
        return Duration.ZERO;
    }

    /** A shard that cannot answer must not leave the others' figures stale. */
    private Duration survey() {
        List<Survey> answers = new ArrayList<>();
        for (int shard : ledShards()) {
            try {
                answers.add(shards.survey(shard));
            } catch (RequestException noLeader) {
                LOG.debug("shard {} cannot be surveyed: {}", shard, noLeader.getMessage());
            }
        }
        surveys = answers;
        return SURVEY_PERIOD;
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
