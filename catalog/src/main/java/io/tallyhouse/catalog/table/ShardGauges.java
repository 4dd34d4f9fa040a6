package io.tallyhouse.catalog.table;

import static io.tallyhouse.catalog.table.ShardClient.query;
import static io.tallyhouse.catalog.table.ShardClient.wholeShard;

import com.google.common.collect.Maps;
import com.google.protobuf.Descriptors.FieldDescriptor;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.tallyhouse.catalog.table.proto.Census;
import io.tallyhouse.catalog.table.proto.Nothing;
import io.tallyhouse.catalog.table.proto.Queue;
import io.tallyhouse.catalog.table.proto.TableQuery;
import io.tallyhouse.catalog.table.proto.TableReply;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;

/** Metrics over the shards that this node leads, so that their sum over all nodes counts each shard once. */
final class ShardGauges {
    /** Counting a longer queue would cost more than it tells; the age goes on growing. */
    private static final int MAX_COUNTED = 2_000;

    private static final List<Queue> QUEUES = List.of(Queue.TIDY, Queue.COLLECT, Queue.SWEEP, Queue.COMPACT);

    private final ShardClient shards;
    private volatile List<Census> censuses = List.of();
    private volatile Map<Queue, List<TableReply>> backlogs = Map.of();

    ShardGauges(ShardClient shards, MeterRegistry metrics) {
        this.shards = shards;
        for (FieldDescriptor count : Census.getDescriptor().getFields()) {
            Gauge.builder(
                            "tallyhouse.catalog." + count.getName(),
                            () -> censuses.stream()
                                    .mapToLong(census -> (Long) census.getField(count))
                                    .sum())
                    .register(metrics);
        }
        for (Queue queue : QUEUES) {
            String name = queue.name().toLowerCase(Locale.ROOT);
            Gauge.builder(
                            "tallyhouse.backlog.tables",
                            () -> backlog(queue)
                                    .mapToInt(TableReply::getTablesCount)
                                    .sum())
                    .tag("chore", name)
                    .register(metrics);
            Gauge.builder(
                            "tallyhouse.backlog.age",
                            () -> backlog(queue)
                                            .flatMap(due -> due.getWaitedMsList().stream())
                                            .mapToLong(Long::longValue)
                                            .max()
                                            .orElse(0)
                                    / 1000.0)
                    .tag("chore", name)
                    .baseUnit("seconds")
                    .register(metrics);
        }
    }

    static Census census(ShardClient shards, int shard) {
        return shards.read(query(wholeShard(shard)).setCensus(Nothing.getDefaultInstance()))
                .getCensus();
    }

    void refresh(List<Integer> led) {
        censuses = led.stream().map(shard -> census(shards, shard)).toList();
        backlogs = Maps.toMap(
                QUEUES,
                queue -> led.stream()
                        .map(shard -> shards.read(query(wholeShard(shard))
                                .setDue(TableQuery.Due.newBuilder()
                                        .setQueue(queue)
                                        .setLimit(MAX_COUNTED))))
                        .toList());
    }

    private Stream<TableReply> backlog(Queue queue) {
        return backlogs.getOrDefault(queue, List.of()).stream();
    }
}
