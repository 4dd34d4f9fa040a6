package io.tallyhouse.engines;

import static io.tallyhouse.engines.Lake.NO_COMPACTION;
import static io.tallyhouse.engines.Lake.events;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhouse.client.Commit;
import io.tallyhouse.client.Table;
import io.tallyhouse.harness.Clicks;
import io.tallyhouse.harness.TestCluster;
import io.tallyhouse.harness.TestNode;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.extension.RegisterExtension;

/** What every engine must do. A class has one cluster and one engine for all its tests. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class EngineContract<E extends Engine> {
    @RegisterExtension
    final TestCluster cluster = Lake.newCluster();

    Lake lake;
    E engine;

    abstract E start() throws IOException;

    @BeforeAll
    void startEngine() throws IOException {
        lake = new Lake(cluster);
        engine = start();
    }

    @AfterAll
    void stopEngine() {
        if (engine != null) {
            engine.close();
        }
    }

    @Test
    void mixedCommitsReadTheSameNowAndAtEverySnapshot() {
        Table table = lake.create("mixed", NO_COMPACTION);
        table.append(Clicks.rows(1, 2));
        List<String> firstFile = table.files().paths();
        engine.sql("INSERT INTO mixed VALUES (3, 'event 3')");
        long ownSnapshot = table.load().currentSnapshot().snapshotId();
        table.append(Clicks.rows(4));
        table.commit(Commit.delete(List.of(), firstFile).onBase(3));
        engine.sql("INSERT INTO mixed VALUES (5, 'event 5')");

        assertThat(engine.rows("mixed")).isEqualTo(Lake.rows(table)).isEqualTo(events(3, 5));
        assertThat(engine.rows(engine.atSnapshot("mixed", 1))).isEqualTo(events(1, 2));
        assertThat(engine.rows(engine.atSnapshot("mixed", ownSnapshot))).isEqualTo(events(1, 3));
        assertThat(engine.rows(engine.atSnapshot("mixed", 3))).isEqualTo(events(1, 4));
    }

    @Test
    void writesAndReadsWhileAnotherNodeIsDead() throws Exception {
        Table table = lake.create("degraded", NO_COMPACTION);
        table.append(Clicks.rows(1));
        TestNode leader = cluster.leaderOf(table);
        (leader == lake.node() ? cluster.nodes().getLast() : leader).kill();
        try {
            engine.sql("INSERT INTO degraded VALUES (2, 'event 2')");
            table.append(Clicks.rows(3));
            assertThat(engine.rows("degraded")).isEqualTo(events(1, 3));
        } finally {
            cluster.restartAndSettle();
        }
    }

    @Test
    void createsATableFromAQueryAndANativeWriterAddsToIt() {
        lake.create("origin", NO_COMPACTION).append(Clicks.rows(1, 2));
        engine.sql("CREATE TABLE created AS SELECT * FROM origin");
        Lake.appendEach(lake.table("created"), 3, 3);
        engine.sql("ALTER TABLE created RENAME TO renamed");

        assertThat(engine.rows("renamed"))
                .isEqualTo(Lake.rows(lake.table("renamed")))
                .isEqualTo(events(1, 3));
    }
}
