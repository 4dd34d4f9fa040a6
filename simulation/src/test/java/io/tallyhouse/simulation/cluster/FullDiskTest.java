package io.tallyhouse.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallyhouse.catalog.table.TableLifecycle;
import io.tallyhouse.catalog.table.TableShards;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.store.MemoryObjectStore;
import io.tallyhouse.simulation.world.Outcome;
import io.tallyhouse.simulation.world.World;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What full disks must still allow. The random runs check only that they cause no wrong answer, and heal. */
class FullDiskTest {
    private static final long SECOND = 1_000_000_000;

    private World world;
    private Cluster cluster;
    private List<Machine> holders;
    private TableLifecycle tables;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aFullLeaderHandsOverAndNoCommandFails(long seed) {
        run(seed, () -> {
            Machine leader =
                    cluster.network().machine(cluster.status(1).orElseThrow().leader());
            leader.drive().setFreeBytes(0);
            for (int count = 0; count < 2_000; count++) {
                write();
            }
            assertThat(cluster.status(1).orElseThrow().leader()).isNotEqualTo(leader.id());
        });
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void fullDisksRefuseCommandsButServeReadsEvenAfterTheLeaderDies(long seed) {
        run(seed, () -> {
            holders.forEach(machine -> machine.drive().setFreeBytes(0));
            world.sleep(SECOND);
            for (int count = 0; count < 30; count++) {
                assertThatThrownBy(this::write)
                        .hasMessageContaining("are full")
                        .hasFieldOrPropertyWithValue("failure", Failure.UNAVAILABLE);
                read();
                world.sleep(SECOND);
            }
            Machine leader =
                    cluster.network().machine(cluster.status(1).orElseThrow().leader());
            leader.kill();
            world.sleep(3 * SECOND);
            tables = connect(holders.stream().filter(Machine::isUp).findFirst().orElseThrow());
            read();

            holders.forEach(machine -> machine.drive().setFreeBytes(Long.MAX_VALUE));
            world.sleep(2 * SECOND);
            write();
            leader.start();
        });
    }

    private void write() {
        tables.settledNaming(new TableId(1, 1, 1));
    }

    private void read() {
        tables.naming(new TableId(1, 1, 1));
    }

    private TableLifecycle connect(Machine node) {
        return new TableShards(
                        new Gateway(world, cluster, node, Duration.ofSeconds(5)),
                        cluster::shards,
                        new MemoryObjectStore(InstantSource.system()),
                        cluster.settings())
                .lifecycle();
    }

    private void run(long seed, Runnable steps) {
        world = new World(seed, _ -> {});
        cluster = new Cluster(world, Map.of("replication.log-retained-bytes", "1048576"));
        holders = cluster.members(1).stream().map(cluster.network()::machine).toList();
        world.after(120 * SECOND, () -> world.violated("the test takes too long"));
        Outcome outcome = world.run(() -> {
            cluster.machines().forEach(Machine::start);
            cluster.awaitHealthy();
            tables = connect(holders.getFirst());
            steps.run();
            holders.forEach(machine -> machine.drive().setFreeBytes(Long.MAX_VALUE));
            cluster.awaitHealthy();
        });
        assertThat(outcome.violation()).isEmpty();
    }
}
