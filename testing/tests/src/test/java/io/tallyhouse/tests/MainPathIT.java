package io.tallyhouse.tests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Streams;
import io.tallyhouse.client.Pin;
import io.tallyhouse.client.Table;
import io.tallyhouse.client.TenantCredentials;
import io.tallyhouse.harness.Clicks;
import io.tallyhouse.harness.RawHttp;
import io.tallyhouse.harness.TestCluster;
import io.tallyhouse.harness.TestNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.stream.LongStream;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.io.CloseableIterable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class MainPathIT {
    @RegisterExtension
    final TestCluster cluster = new TestCluster(3);

    @Test
    void committedRowsAreReadThroughAnotherNodeWhileTheWritersNodeIsKilled() throws Exception {
        TenantCredentials tenant = cluster.newTenant();
        Table created = Clicks.create(cluster.client().tenant(tenant), "events");
        TestNode leader = cluster.leaderOf(created);
        Table written = cluster.signIn(tenant, leader).table(created.name());
        for (long file = 0; file < 5; file++) {
            long[] ids = LongStream.range(file * 10_000, (file + 1) * 10_000).toArray();
            assertThat(written.append(Clicks.rows(ids))).isEqualTo(file + 1);
        }

        Table read =
                cluster.signIn(tenant, cluster.otherThan(leader).getFirst()).table(created.name());
        List<Long> ids = new ArrayList<>();
        try (Pin pin = read.pin();
                CloseableIterable<Record> rows = pin.rows()) {
            Iterator<Record> scan = rows.iterator();
            ids.add((Long) scan.next().getField("id"));
            leader.kill();
            Streams.stream(scan).forEach(row -> ids.add((Long) row.getField("id")));
        }

        assertThat(ids.stream().sorted())
                .isEqualTo(LongStream.range(0, 50_000).boxed().toList());
        assertThat(read.append(Clicks.rows(50_000))).isEqualTo(6);
        assertThat(Clicks.readIds(read)).hasSize(50_001);
    }

    @Test
    void aPinsPauseOfWritersLastsWhileItsNodeLivesAndNoLonger() throws Exception {
        TenantCredentials tenant = cluster.newTenant();
        Table created = Clicks.create(cluster.client().tenant(tenant), "events");
        TestNode leader = cluster.leaderOf(created);
        TestNode pausing = cluster.otherThan(leader).getFirst();
        Table written = cluster.signIn(tenant, leader).table(created.name());
        written.append(Clicks.rows(1));

        // A node that is starved for a second lets its pause lapse.
        await().atMost(TestCluster.PATIENCE).untilAsserted(() -> {
            Stopwatch held = Stopwatch.createStarted();
            pauseWriters(tenant, pausing, created, 3_500);
            written.append(Clicks.rows(2));
            assertThat(held.elapsed()).isGreaterThan(Duration.ofMillis(3_400));
        });

        Stopwatch paused = Stopwatch.createStarted();
        pauseWriters(tenant, pausing, created, 30_000);
        pausing.kill();
        written.append(Clicks.rows(3));
        assertThat(paused.elapsed()).isLessThan(Duration.ofSeconds(20));
    }

    /** As SQL does, when it turns a column into text. */
    private void pauseWriters(TenantCredentials credentials, TestNode node, Table table, int ms) throws Exception {
        var tenant = cluster.signIn(credentials, node);
        var reply = RawHttp.send(
                "POST",
                node.url().resolve(tenant.route(table.name()).to("pins").toString()),
                tenant.token(),
                "{\"reserve\": true, \"pause-writers-ms\": %d}".formatted(ms));
        assertThat(reply.body()).contains("pin-id");
    }

    @Test
    void aWorkingNodeReportsMetricsLogsNoErrorOrSecretAndStopsCleanly() throws Exception {
        TenantCredentials tenant = cluster.newTenant();
        Clicks.create(cluster.client().tenant(tenant), "events").append(Clicks.rows(1));

        for (TestNode node : cluster.nodes()) {
            assertThat(RawHttp.send("GET", node.url().resolve("/metrics"), cluster.adminToken(), "")
                            .body())
                    .contains("jvm_memory_used_bytes");
        }
        for (TestNode node : cluster.nodes()) {
            node.stop();
            assertThat(node.log().getLast()).endsWith("Stopped");
            assertThat(String.join("\n", node.log()))
                    .doesNotContain(" ERROR ", cluster.adminToken(), tenant.clientSecret());
        }
    }
}
