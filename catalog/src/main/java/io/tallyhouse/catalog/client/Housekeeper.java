package io.tallyhouse.catalog.client;

import com.google.common.collect.Comparators;
import io.micrometer.core.instrument.MeterRegistry;
import io.tallyhouse.catalog.client.shard.TableSettings;
import io.tallyhouse.catalog.protocol.CommandRules;
import io.tallyhouse.catalog.protocol.tables.Census;
import io.tallyhouse.catalog.protocol.tables.Queue;
import io.tallyhouse.catalog.protocol.tables.Survey;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.upgrade.Change;
import io.tallyhouse.replication.Groups;
import io.tallyhouse.runtime.Pacer;
import io.tallyhouse.runtime.Settings;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Surveys each shard that this node leads, tidies it when that is due, and publishes what it holds and owes. */
public final class Housekeeper implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Housekeeper.class);

    /** A shard that has not changed since its last survey is left alone for this many, unless work falls due. */
    private static final int CALM_PERIODS = 4;

    private final TableShards shards;
    private final Groups groups;
    private final BooleanSupplier nodeIsFull;
    private final Pacer pace;
    private final int stepRows;
    private final Duration surveyPeriod;
    private final Map<Integer, Survey> surveys = new ConcurrentHashMap<>();
    private final Map<Integer, Long> calmUntilNanos = new ConcurrentHashMap<>();
    private final Set<Integer> surveying = ConcurrentHashMap.newKeySet();
    private final Set<Integer> walking = ConcurrentHashMap.newKeySet();
    private final Set<Integer> discarding = ConcurrentHashMap.newKeySet();
    private final Set<Integer> tidying = ConcurrentHashMap.newKeySet();
    private final ExecutorService threads = Executors.newThreadPerTaskExecutor(
            Thread.ofVirtual().name("housekeeper").factory());

    public Housekeeper(
            TableShards shards, Groups groups, BooleanSupplier nodeIsFull, Settings settings, MeterRegistry metrics) {
        this.shards = shards;
        this.groups = groups;
        this.nodeIsFull = nodeIsFull;
        this.pace = new Pacer(settings.get(TableSettings.TIDY_RATE), this::shouldYield);
        this.stepRows = settings.get(TableSettings.STEP_ROWS);
        this.surveyPeriod = settings.get(TableSettings.SURVEY_PERIOD);
        new ShardGauges(() -> List.copyOf(surveys.values())).register(metrics);
    }

    public Housekeeper start() {
        threads.execute(this::goRound);
        return this;
    }

    /** By tenant id, how far expiry or collection is behind in the shards led here, if by a minute or more. */
    public Map<Integer, Duration> backlogs() {
        return surveys.values().stream()
                .flatMap(survey -> survey.getTenantWaitsMsMap().entrySet().stream())
                .collect(Collectors.toUnmodifiableMap(
                        Map.Entry::getKey, wait -> Duration.ofMillis(wait.getValue()), Comparators::max));
    }

    /**
     * Whether expiry and collection should leave more of this node's cores to the commits of the shards that it leads.
     * Not once they are behind, or a node that stays full might never catch up.
     */
    public boolean shouldYield() {
        return nodeIsFull.getAsBoolean()
                && !surveys.isEmpty()
                && backlogs().isEmpty()
                && surveys.values().stream().noneMatch(Survey::getCollectionStopped);
    }

    @Override
    public void close() {
        threads.shutdownNow();
    }

    /** The shards are spread over the period, so that the work which their surveys set off is too. */
    private void goRound() {
        try {
            while (!threads.isShutdown()) {
                Set<Integer> led = new HashSet<>(groups.ledHere());
                led.remove(Groups.ROOT);
                surveys.keySet().retainAll(led);
                Duration gap = surveyPeriod.dividedBy(led.size() + 1L);
                for (int shard : led) {
                    if (!isCalm(shard)) {
                        begin(surveying, shard, () -> survey(shard));
                    }
                    Thread.sleep(gap);
                }
                Thread.sleep(gap);
            }
        } catch (InterruptedException | RejectedExecutionException closed) {
            LOG.debug("Housekeeping has stopped");
        }
    }

    private boolean isCalm(int shard) {
        Long untilNanos = calmUntilNanos.get(shard);
        return untilNanos != null && System.nanoTime() - untilNanos < 0;
    }

    private void survey(int shard) {
        Survey survey = shards.survey(shard);
        Survey before = surveys.put(shard, survey);
        if (before != null && before.getCensus().equals(survey.getCensus())) {
            Duration calm =
                    Comparators.min(Duration.ofMillis(survey.getCalmForMs()), surveyPeriod.multipliedBy(CALM_PERIODS));
            calmUntilNanos.put(shard, System.nanoTime() + calm.toNanos());
        }
        if (survey.getBacklogsList().stream().anyMatch(due -> due.getQueue() == Queue.TIDY && due.getTables() > 0)) {
            begin(tidying, shard, () -> repeat(shard, shards::tidyBacklog));
        }
        if (survey.getHasLeftovers()) {
            begin(discarding, shard, () -> repeat(shard, shards.splitDriver()::discard));
        }
        if (isWalkDue(survey.getCensus())) {
            begin(walking, shard, () -> repeat(shard, shards::walkAfterUpgrade));
        }
    }

    private void repeat(int shard, IntPredicate step) {
        do {
            pace.await(stepRows);
        } while (!threads.isShutdown() && groups.ledHere().contains(shard) && step.test(shard));
    }

    /** Runs the work on a thread of its own, so that a shard which is down holds up no other, unless it is running. */
    private void begin(Set<Integer> running, int shard, Runnable work) {
        if (running.add(shard)) {
            threads.execute(() -> {
                try {
                    work.run();
                } catch (RequestException | RejectedExecutionException later) {
                    LOG.debug("Housekeeping of shard {} must wait: {}", shard, later.getMessage());
                } catch (RuntimeException unexpected) {
                    LOG.warn("Housekeeping of shard {} failed", shard, unexpected);
                } finally {
                    running.remove(shard);
                }
            });
        }
    }

    private boolean isWalkDue(Census census) {
        int rules = Stream.of(Change.MENDED_STATISTICS, Change.OLD_RECEIPTS_FADE)
                .filter(groups::has)
                .mapToInt(change -> change.level().rules())
                .max()
                .orElse(CommandRules.RELEASE_0_5);
        return census.getTables() > 0 && census.getWalkedForRules() < rules;
    }
}
