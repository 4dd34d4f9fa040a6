package io.tallyhouse.catalog.client;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.tallyhouse.catalog.client.home.HomeShards;
import io.tallyhouse.catalog.client.shard.ShardCount;
import io.tallyhouse.catalog.protocol.home.HomeQuery;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.TableId;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Asks a table's home whether it saw the table dropped, for callers that have only the table's id. */
final class DropRecords {
    private static final int MAX_KNOWN_HOMES = 100_000;

    private final HomeShards shards;
    private final ShardCount shardCount;
    private final Cache<Integer, Integer> homes =
            Caffeine.newBuilder().maximumSize(MAX_KNOWN_HOMES).build();
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();

    DropRecords(HomeShards shards, ShardCount shardCount) {
        this.shards = shards;
        this.shardCount = shardCount;
    }

    /** {@code UNAVAILABLE} while the home cannot be asked. */
    boolean wasDropped(TableId table) {
        Integer home = homes.getIfPresent(table.tenant());
        if (home == null) {
            home = findHome(table.tenant());
            homes.put(table.tenant(), home);
        }
        return shards.query(
                        home, HomeQuery.newBuilder().setTenant(table.tenant()).setWasDropped(table.serial()))
                .getDropped();
    }

    /** The registry knows tenants only by name, and may have been rebuilt too. */
    private int findHome(int tenant) {
        List<Callable<Integer>> searches = shardCount.allShards().stream()
                .<Callable<Integer>>map(shard -> () -> requireAccount(shard, tenant))
                .toList();
        try {
            return threads.invokeAny(searches);
        } catch (InterruptedException stopped) {
            Thread.currentThread().interrupt();
            throw Failure.UNAVAILABLE.because("the node is stopping", stopped);
        } catch (ExecutionException notFound) {
            throw Failure.UNAVAILABLE.because(
                    "the table's shard was rebuilt, and the tenant's home shard cannot yet say whether it was dropped",
                    notFound);
        }
    }

    private int requireAccount(int shard, int tenant) {
        if (!shards.query(shard, HomeQuery.newBuilder().setTenant(tenant).setAccount(true))
                .hasAccount()) {
            throw Failure.NOT_FOUND.because("shard %d is not the tenant's home".formatted(shard));
        }
        return shard;
    }
}
