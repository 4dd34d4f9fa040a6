package io.tallyhouse.tests.placement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tallyhouse.client.ClusterStatus;
import io.tallyhouse.client.Table;
import io.tallyhouse.harness.Clicks;
import io.tallyhouse.harness.TestCluster;
import io.tallyhouse.tests.client.CommandRun;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Silences that must start no rebuild. Two of the five nodes share a zone. */
class AwaitedNodesIT {
    private static final int REPLACE_AFTER_SECONDS = 8;

    @RegisterExtension
    final TestCluster cluster = new TestCluster(5)
            .with("member.node1.zone", "a")
            .with("member.node2.zone", "b")
            .with("member.node3.zone", "c")
            .with("member.node4.zone", "d")
            .with("member.node5.zone", "d")
            .with("member.node4.roles", "store")
            .with("member.node5.roles", "store")
            .with("cluster.shards", 1)
            .with("cluster.placement-groups", 10)
            .with("cluster.replace-after-seconds", REPLACE_AFTER_SECONDS);

    @Test
    void aHeldNodeAndASilentZoneAreRebuiltOnlyWhenAnOperatorSaysSo() {
        Table table = Clicks.create(cluster.client().tenant(cluster.newTenant()), "events");
        LongStream.range(0, 10).forEach(id -> Clicks.uploadAndCommit(table, Clicks.rows(id)));

        run("nodes hold node4");
        cluster.node("node4").kill();
        assertAwaited("node4");

        cluster.node("node5").kill();
        assertAwaited("node5");
        assertThat(CommandRun.of("status --dir", cluster.directory()).out())
                .containsPattern("node4 .* held .* not rebuilt unless drained")
                .containsPattern("node5 .* active .* not rebuilt unless drained");

        run("nodes drain node4");
        run("nodes drain node5 --wait");
        assertThat(List.of(status("node4"), status("node5")))
                .allMatch(node -> node.placementGroups() == 0 && !node.awaited());
        CommandRun.of("nodes hold node4 --dir", cluster.directory()).failsWith(3, "resume it");
        assertThat(Clicks.readIds(table)).hasSize(10);
    }

    private void assertAwaited(String id) {
        int groups = status(id).placementGroups();
        ClusterStatus.Node silent = await().atMost(TestCluster.PATIENCE)
                .until(() -> status(id), node -> node.silentSeconds() > REPLACE_AFTER_SECONDS + 3);
        assertThat(cluster.admin().cluster().movingPlacementGroups()).isZero();
        assertThat(status(id).placementGroups()).isPositive().isEqualTo(groups);
        assertThat(silent.awaited()).isTrue();
    }

    private ClusterStatus.Node status(String id) {
        return cluster.admin().cluster().node(id).orElseThrow();
    }

    private void run(String command) {
        CommandRun run = CommandRun.of(command + " --dir", cluster.directory());
        assertThat(run.exitCode()).as(run.err()).isZero();
    }
}
