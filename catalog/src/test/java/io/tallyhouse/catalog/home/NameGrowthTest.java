package io.tallyhouse.catalog.home;

import static io.tallyhouse.catalog.home.MemoryHome.NO_KEY;
import static io.tallyhouse.catalog.home.MemoryHome.name;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhouse.catalog.client.names.Names.Kind;
import io.tallyhouse.catalog.machine.home.ShardSubsets;
import io.tallyhouse.catalog.protocol.Page;
import io.tallyhouse.model.catalog.Commit;
import io.tallyhouse.model.catalog.DefinitionChange;
import io.tallyhouse.model.catalog.SnapshotDraft;
import io.tallyhouse.model.catalog.TableRef;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What a request costs, in keys, as names pile up and are dropped. */
class NameGrowthTest {
    private final MemoryHome cluster = new MemoryHome(4);

    @Test
    void theLastThousandOfAHundredThousandCreatesCostWhatTheFirstDid() {
        DefinitionChange definition = MemoryHome.definition(1);
        List<List<Long>> costs = IntStream.range(0, 100)
                .mapToObj(thousand -> cluster.cost(() -> IntStream.range(0, 1000)
                        .forEach(table -> cluster.names.create(
                                cluster.tenant, Kind.TABLE, name(thousand + "-" + table), _ -> definition, NO_KEY))))
                .toList();

        // The first thousand also write the level's row in the two shards that had had no command, and read a row for
        // it.
        assertThat(costs.getLast())
                .containsExactly(costs.getFirst().get(0) - 2, costs.getFirst().get(1) - 2);
        assertThat(cluster.cost(cluster::list).getFirst()).isLessThan(Page.MAX_ITEMS + 5);
    }

    @Test
    void droppedTablesCostNothingToListOrToCommitBeside() {
        TableRef kept = new TableRef(cluster.create("kept"), name("kept"));
        Commit commit = Commit.newBuilder()
                .addSnapshots(SnapshotDraft.getDefaultInstance())
                .build();
        Runnable requests = () -> {
            assertThat(cluster.list()).containsExactly("kept");
            cluster.create("brief");
            cluster.names.rename(cluster.tenant, Kind.TABLE, name("brief"), name("briefer"), NO_KEY);
            cluster.drop("briefer");
            cluster.tables.catalog().commits().commit(kept, commit);
        };
        requests.run();
        List<Long> before = cluster.cost(requests);

        DefinitionChange wide = MemoryHome.definition(70);
        for (int table = 0; table < 55_000; table++) {
            cluster.names.create(cluster.tenant, Kind.TABLE, name("t" + table), _ -> wide, NO_KEY);
            cluster.drop("t" + table);
        }

        assertThat(cluster.cost(requests)).isEqualTo(before);
    }

    @Test
    void noRequestStepsOverTheDroppedNamesAgain() {
        cluster.groups.setKeyBudget(500);
        for (int table = 0; table < 1_500; table++) {
            cluster.create("t" + table);
            cluster.drop("t" + table);
            assertThat(cluster.list()).isEmpty();
            cluster.sweepAfter(Duration.ofMinutes(1));
        }

        cluster.home.namespaces().drop(cluster.tenant, MemoryHome.NAMESPACE, NO_KEY);
    }

    @Test
    void listingTablesReadsNeitherViewsNorNestedNamespaces() {
        cluster.create("only");
        List<Long> before = cluster.cost(cluster::list);
        for (int i = 0; i < 100; i++) {
            cluster.names.create(cluster.tenant, Kind.VIEW, name("v" + i), _ -> MemoryHome.definition(1), NO_KEY);
            cluster.home.namespaces().create(cluster.tenant, List.of("ns", "n" + i), Map.of(), NO_KEY);
        }

        assertThat(cluster.cost(cluster::list)).isEqualTo(before);
    }

    @Test
    void aSweepOfAnIdleShardReadsAFewKeysAndWritesNone() {
        IntStream.range(0, 100).forEach(table -> cluster.create("t" + table));

        assertThat(cluster.cost(() -> cluster.sweepAfter(Duration.ofMinutes(1))))
                .containsExactly(4L, 0L);
    }

    @Test
    void aTenantStartsOnTwoShardsAndSpreadsAsItGrows() {
        MemoryHome large = new MemoryHome(24);
        List<Integer> shards = IntStream.range(0, 2000)
                .mapToObj(table -> large.create("t" + table).shard())
                .toList();

        assertThat(Set.copyOf(shards.subList(0, 9))).hasSizeBetween(2, 4);
        assertThat(Set.copyOf(shards)).hasSize(24);
        assertThat(IntStream.range(1, 100)
                        .mapToObj(tenant -> ShardSubsets.grown(tenant, List.of(), 0, large.shardIds))
                        .distinct())
                .as("tenants start on different shards")
                .hasSizeGreaterThan(20);
    }

    @Test
    void aTenantThatOnlyChurnsTablesStaysOnFewShards() {
        MemoryHome large = new MemoryHome(24);
        Set<Integer> shards = new HashSet<>();
        for (int i = 0; i < 500; i++) {
            shards.add(large.create("t").shard());
            large.drop("t");
        }

        assertThat(shards).hasSize(2);
    }
}
