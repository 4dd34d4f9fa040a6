package io.tallyhouse.bench.faults;

import com.google.common.collect.Streams;
import com.google.common.util.concurrent.Uninterruptibles;
import io.tallyhouse.bench.load.Fleet;
import io.tallyhouse.bench.load.Target;
import io.tallyhouse.client.Commit;
import io.tallyhouse.client.Table;
import io.tallyhouse.client.Tallyhouse;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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
        Map<Integer, Fleet.Member> quietest = new HashMap<>();
        fleet.tables().forEach(member -> quietest.put(member.shard(), member));
        Streams.forEachPair(
                quietest.keySet().stream(),
                target.reopen(List.copyOf(quietest.values()), house).stream(),
                byShard::put);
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
