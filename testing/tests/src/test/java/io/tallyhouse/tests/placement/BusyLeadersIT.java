package io.tallyhouse.tests.placement;

import static org.awaitility.Awaitility.await;

import io.tallyhouse.client.Pin;
import io.tallyhouse.client.Table;
import io.tallyhouse.harness.Clicks;
import io.tallyhouse.harness.TestCluster;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class BusyLeadersIT {
    private static final int CALLERS_PER_TABLE = 8;

    @RegisterExtension
    final TestCluster cluster = new TestCluster(3).with("cluster.shards", 6);

    /** By the number of shards that each node leads, nothing is wrong. */
    @Test
    void twoBusyShardsThatShareALeaderAreParted() throws Exception {
        Map<Integer, Table> byShard = new HashMap<>();
        while (byShard.size() < 2) {
            Table table = Clicks.create(cluster.client().tenant(cluster.newTenant()), "events");
            if (cluster.leaderOf(table).id().equals("node1")) {
                table.append(Clicks.rows(1));
                byShard.put(table.head().shard(), table);
            }
        }

        AtomicBoolean parted = new AtomicBoolean();
        try (ExecutorService callers = Executors.newVirtualThreadPerTaskExecutor()) {
            for (Table table : byShard.values()) {
                IntStream.range(0, CALLERS_PER_TABLE)
                        .forEach(_ -> callers.execute(() -> renewAPinUntil(parted, table)));
            }
            try {
                await().atMost(TestCluster.PATIENCE)
                        .pollInterval(Duration.ofSeconds(1))
                        .during(Duration.ofSeconds(5))
                        .until(() -> byShard.values().stream()
                                        .map(cluster::leaderOf)
                                        .distinct()
                                        .count()
                                == 2);
            } finally {
                parted.set(true);
            }
        }
    }

    private static void renewAPinUntil(AtomicBoolean done, Table table) {
        try (Pin pin = table.pin()) {
            while (!done.get()) {
                pin.confirmHeld();
            }
        }
    }
}
