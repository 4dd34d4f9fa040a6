package io.tallyhouse.catalog.client;

import com.google.protobuf.Descriptors.FieldDescriptor;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.tallyhouse.catalog.protocol.TableQueues;
import io.tallyhouse.catalog.protocol.tables.Census;
import io.tallyhouse.catalog.protocol.tables.Queue;
import io.tallyhouse.catalog.protocol.tables.Survey;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Metrics over the shards that this node leads, so that their sum over all nodes counts each shard once. */
public record ShardGauges(Supplier<List<Survey>> surveys) {
    private static final ScopedValue<Map<ShardGauges, List<Survey>>> SCRAPED = ScopedValue.newInstance();

    /** Gives all the gauges one set of surveys. A row that passed from one count to another would be missed otherwise. */
    public static <T> T atOneInstant(Supplier<T> scrape) {
        return ScopedValue.where(SCRAPED, new HashMap<>()).call(scrape::get);
    }

    public void register(MeterRegistry metrics) {
        for (FieldDescriptor count : Census.getDescriptor().getFields()) {
            if (count.getJavaType() != FieldDescriptor.JavaType.LONG) {
                continue;
            }
            Gauge.builder(
                            "tallyhouse.catalog." + count.getName(),
                            () -> seen().stream()
                                    .mapToLong(
                                            survey -> (Long) survey.getCensus().getField(count))
                                    .sum())
                    .register(metrics);
        }
        Gauge.builder("tallyhouse.backup.age", this::backupAgeSeconds)
                .baseUnit("seconds")
                .register(metrics);
        for (Queue queue : TableQueues.ALL) {
            String name = queue.name().toLowerCase(Locale.ROOT);
            Gauge.builder(
                            "tallyhouse.backlog.tables",
                            () -> backlogs(queue)
                                    .mapToInt(Survey.Backlog::getTables)
                                    .sum())
                    .tag("chore", name)
                    .register(metrics);
            Gauge.builder("tallyhouse.backlog.age", () -> longestWaitMs(queue) / 1000.0)
                    .tag("chore", name)
                    .baseUnit("seconds")
                    .register(metrics);
        }
    }

    private List<Survey> seen() {
        return SCRAPED.isBound() ? SCRAPED.get().computeIfAbsent(this, _ -> surveys.get()) : surveys.get();
    }

    /** Not a number if none of these shards has been backed up. */
    private double backupAgeSeconds() {
        return seen().stream()
                .filter(Survey::hasBackupAgeMs)
                .mapToDouble(survey -> survey.getBackupAgeMs() / 1000.0)
                .min()
                .orElse(Double.NaN);
    }

    private long longestWaitMs(Queue queue) {
        return backlogs(queue).mapToLong(Survey.Backlog::getLongestWaitMs).max().orElse(0);
    }

    private Stream<Survey.Backlog> backlogs(Queue queue) {
        return seen().stream()
                .flatMap(survey -> survey.getBacklogsList().stream())
                .filter(backlog -> backlog.getQueue() == queue);
    }
}
