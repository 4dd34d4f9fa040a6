package io.tallyhouse.catalog.table;

import com.google.protobuf.Descriptors.FieldDescriptor;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.tallyhouse.catalog.retention.DueQueues;
import io.tallyhouse.catalog.table.proto.Census;
import io.tallyhouse.catalog.table.proto.Queue;
import io.tallyhouse.catalog.table.proto.Survey;
import java.util.List;
import java.util.Locale;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Metrics over the shards that this node leads, so that their sum over all nodes counts each shard once. */
public record ShardGauges(Supplier<List<Survey>> surveys) {
    public void register(MeterRegistry metrics) {
        for (FieldDescriptor count : Census.getDescriptor().getFields()) {
            if (count.getJavaType() != FieldDescriptor.JavaType.LONG) {
                continue;
            }
            Gauge.builder(
                            "tallyhouse.catalog." + count.getName(),
                            () -> surveys.get().stream()
                                    .mapToLong(
                                            survey -> (Long) survey.getCensus().getField(count))
                                    .sum())
                    .register(metrics);
        }
        Gauge.builder("tallyhouse.backup.age", this::backupAgeSeconds)
                .baseUnit("seconds")
                .register(metrics);
        for (Queue queue : DueQueues.QUEUES) {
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

    /** Not a number if none of these shards has been backed up. */
    private double backupAgeSeconds() {
        return surveys.get().stream()
                .filter(Survey::hasBackupAgeMs)
                .mapToDouble(survey -> survey.getBackupAgeMs() / 1000.0)
                .min()
                .orElse(Double.NaN);
    }

    private long longestWaitMs(Queue queue) {
        return backlogs(queue).mapToLong(Survey.Backlog::getLongestWaitMs).max().orElse(0);
    }

    private Stream<Survey.Backlog> backlogs(Queue queue) {
        return surveys.get().stream()
                .flatMap(survey -> survey.getBacklogsList().stream())
                .filter(backlog -> backlog.getQueue() == queue);
    }
}
