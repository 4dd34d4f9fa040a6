package io.tallyhouse.bench.faults;

import com.google.common.util.concurrent.Uninterruptibles;
import io.tallyhouse.bench.load.Fleet;
import io.tallyhouse.bench.load.Target;
import io.tallyhouse.client.Commit;
import io.tallyhouse.client.Table;
import io.tallyhouse.client.Tallyhouse;
import io.tallyhouse.client.Tenant;
import io.tallyhouse.client.TenantCredentials;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Empty commits to a quiet table of each shard, by the Java client with its defaults, so its failover counts too. */
public final class ShardProbes implements AutoCloseable {
    private static final Duration INTERVAL = Duration.ofMillis(50);
    private static final Duration PATIENCE = Duration.ofMinutes(1);

    private final Tallyhouse house;
    private final Map<Integer, Table> byShard = new HashMap<>();

    public ShardProbes(Target target, Fleet fleet) {
        house = Tallyhouse.connect(target.urls());
        Map<String, TenantCredentials> credentials = new HashMap<>();
        target.credentials().forEach(tenant -> credentials.put(tenant.name(), tenant));
        for (Fleet.Member member : fleet.tables().reversed()) {
            byShard.computeIfAbsent(member.shard(), _ -> {
                Tenant tenant = house.tenant(
                        Objects.requireNonNull(credentials.get(member.tenant().name())));
                return tenant.table(member.table().name());
            });
        }
        findLeaders();
    }

    /** Each table's next commit then goes straight to its leader, as a busy writer's would. */
    void findLeaders() {
        byShard.values().forEach(ShardProbes::commit);
    }

    /** Starts a commit to each of these shards every few milliseconds, until one of them is acknowledged. */
    CompletableFuture<Duration> timeUntilAllCommit(Set<Integer> shards) {
        long beginNanos = System.nanoTime();
        CompletableFuture<?>[] firsts = byShard.entrySet().stream()
                .filter(shard -> shards.contains(shard.getKey()))
                .map(shard -> firstSuccess(shard.getValue()))
                .toArray(CompletableFuture[]::new);
        if (firsts.length == 0) {
            throw new IllegalStateException("the node led no table's shard, so its death would show nothing");
        }
        return CompletableFuture.allOf(firsts).thenApply(_ -> Duration.ofNanos(System.nanoTime() - beginNanos));
    }

    @Override
    public void close() {
        house.close();
    }

    private static CompletableFuture<Long> firstSuccess(Table table) {
        CompletableFuture<Long> first = new CompletableFuture<Long>().orTimeout(PATIENCE.toSeconds(), TimeUnit.SECONDS);
        Thread.startVirtualThread(() -> {
            for (; !first.isDone(); Uninterruptibles.sleepUninterruptibly(INTERVAL)) {
                var _ = CompletableFuture.supplyAsync(() -> commit(table), Thread::startVirtualThread)
                        .thenAccept(first::complete);
            }
        });
        return first;
    }

    private static long commit(Table table) {
        return table.commit(Commit.append(List.of()));
    }
}
