package io.tallyhouse.server;

import io.tallyhouse.catalog.client.TableShards;
import io.tallyhouse.catalog.protocol.tables.Census;
import io.tallyhouse.catalog.protocol.tables.Survey;
import io.tallyhouse.membership.ClusterSettings;
import io.tallyhouse.membership.MappedSplits;
import io.tallyhouse.membership.placement.SplitChoice;
import io.tallyhouse.membership.placement.SplitChoice.Weight;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.catalog.ShardSplits;
import io.tallyhouse.runtime.Repeats;
import io.tallyhouse.runtime.Settings;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Has the shards that are hot or large split, while this node leads the root group. */
final class AutoSplits implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(AutoSplits.class);
    private static final int SURVEYS_AT_ONCE = 16;

    private final MappedSplits map;
    private final TableShards shards;
    private final long mostEntries;
    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor(
            Thread.ofVirtual().name("auto-splits").factory());

    /** As of the last look, if the cluster was at rest then. */
    private Optional<ShardSplits> resting = Optional.empty();

    private List<Integer> wantedBefore = List.of();

    private AutoSplits(MappedSplits map, TableShards shards, Settings settings) {
        this.map = map;
        this.shards = shards;
        this.mostEntries = settings.get(ClusterSettings.SPLIT_ENTRIES);
    }

    static AutoSplits start(MappedSplits map, TableShards shards, Settings settings) {
        AutoSplits splits = new AutoSplits(map, shards, settings);
        if (settings.get(ClusterSettings.AUTO_SPLIT)) {
            Repeats.every(settings.get(ClusterSettings.SPLIT_PERIOD), splits.timer, "split shards", splits::look);
        }
        return splits;
    }

    @Override
    public void close() {
        timer.shutdownNow();
    }

    /** A shard must be chosen at two looks in a row, so that neither a burst nor the wake of a split sets one off. */
    private void look() {
        try {
            Optional<ShardSplits> now = map.ifAtRestAndLedHere();
            List<Integer> wanted = now.map(this::choose).orElse(List.of());
            List<Integer> stillWanted = now.equals(resting)
                    ? wanted.stream().filter(wantedBefore::contains).toList()
                    : List.of();
            resting = now;
            wantedBefore = wanted;
            if (!stillWanted.isEmpty()) {
                LOG.info("The shards {} are hot or large, and will split", stillWanted);
                map.split(stillWanted, now.orElseThrow());
            }
        } catch (RequestException later) {
            LOG.debug("No shard can split now: {}", later.getMessage());
        } catch (RuntimeException unexpected) {
            LOG.warn("The look for shards to split failed", unexpected);
        }
    }

    private List<Integer> choose(ShardSplits splits) {
        Map<Integer, Weight> weights = shards.catalog().shards().get().stream()
                .gather(Gatherers.mapConcurrent(SURVEYS_AT_ONCE, shard -> Map.entry(shard, weigh(shard))))
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
        return new SplitChoice(splits, weights, map.catalogNodes(), mostEntries).choose();
    }

    private Weight weigh(int shard) {
        Survey survey = shards.survey(shard);
        if (survey.getHasLeftovers()) {
            throw Failure.UNAVAILABLE.because("shard %d still counts tables that it has given away".formatted(shard));
        }
        Census census = survey.getCensus();
        return new Weight(
                map.commandsPerSecond(shard),
                census.getLiveFiles() + census.getRetainedSnapshots(),
                census.getTables());
    }
}
