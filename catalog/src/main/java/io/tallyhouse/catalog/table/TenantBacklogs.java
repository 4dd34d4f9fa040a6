package io.tallyhouse.catalog.table;

import static io.tallyhouse.catalog.table.ShardClient.query;
import static io.tallyhouse.catalog.table.ShardClient.wholeShard;

import io.tallyhouse.catalog.table.proto.Queue;
import io.tallyhouse.catalog.table.proto.TableQuery;
import io.tallyhouse.catalog.table.proto.TableReply;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;

/** Finds the tenants whose expiry or collection has fallen behind, at the cost of one seek a tenant and queue. */
final class TenantBacklogs {
    private static final Duration BEHIND = Duration.ofMinutes(1);
    private static final int MAX_TENANTS = 10_000;

    private TenantBacklogs() {}

    /** By tenant id, how long its oldest due work in these shards has waited. */
    static Map<Integer, Duration> of(ShardClient shards, List<Integer> led) {
        Map<Integer, Duration> waits = new HashMap<>();
        for (int shard : led) {
            for (Queue queue : List.of(Queue.TIDY, Queue.COLLECT)) {
                TableReply due = shards.read(query(wholeShard(shard))
                        .setDue(TableQuery.Due.newBuilder()
                                .setQueue(queue)
                                .setOneATenant(true)
                                .setLimit(MAX_TENANTS)));
                for (int each = 0; each < due.getTablesCount(); each++) {
                    waits.merge(
                            due.getTables(each).getTenant(),
                            Duration.ofMillis(due.getWaitedMs(each)),
                            BinaryOperator.maxBy(Duration::compareTo));
                }
            }
        }
        waits.values().removeIf(wait -> wait.compareTo(BEHIND) < 0);
        return Map.copyOf(waits);
    }
}
