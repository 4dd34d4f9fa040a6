package io.tallyhouse.tests;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;
import static org.awaitility.Awaitility.await;

import io.tallyhouse.client.Commit;
import io.tallyhouse.client.Table;
import io.tallyhouse.client.Tenant;
import io.tallyhouse.client.TenantCredentials;
import io.tallyhouse.harness.Clicks;
import io.tallyhouse.harness.RawHttp;
import io.tallyhouse.harness.TestCluster;
import io.tallyhouse.harness.TestNode;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.LongStream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.catalog.TableIdentifier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** What a commit promises, seen through every node. */
class CommitsIT {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster(3);

    private static final TableIdentifier NAME = TableIdentifier.of(Clicks.NAMESPACE, "events");

    private TenantCredentials credentials;
    private Tenant tenant;
    private Table table;
    private List<Table> throughEachNode;

    @BeforeEach
    void createTable() throws Exception {
        CLUSTER.restartAndSettle();
        credentials = CLUSTER.newTenant();
        tenant = CLUSTER.client().tenant(credentials);
        table = tenant.createTable(
                NAME, Clicks.SCHEMA, PartitionSpec.unpartitioned(), Map.of("compaction.enabled", "false"));
        throughEachNode = CLUSTER.nodes().stream()
                .map(node -> CLUSTER.signIn(credentials, node).table(NAME))
                .toList();
    }

    @Test
    void ofCommitsOnOneBaseExactlyOneSucceeds() throws Exception {
        List<Long> winners = new ArrayList<>();
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            for (long base = 0; base < 30; base++) {
                CyclicBarrier together = new CyclicBarrier(6);
                List<Callable<Long>> racers = new ArrayList<>();
                for (int racer = 0; racer < together.getParties(); racer++) {
                    Table through = throughEachNode.get(racer % 3);
                    long id = base * 10 + racer;
                    Commit commit = Commit.append(table.write(Clicks.rows(id))).onBase(base);
                    racers.add(() -> {
                        together.await();
                        through.commit(commit);
                        return id;
                    });
                }
                for (Future<Long> outcome : threads.invokeAll(racers)) {
                    if (outcome.state() == Future.State.SUCCESS) {
                        winners.add(outcome.resultNow());
                    } else {
                        assertThat(outcome.exceptionNow()).hasFieldOrPropertyWithValue("failure", Failure.CONFLICT);
                    }
                }
                assertThat(winners).hasSize((int) base + 1);
            }
        }
        assertThat(Clicks.readIds(table)).containsExactlyInAnyOrderElementsOf(winners);
    }

    @Test
    void sixtyFourWritersWithATableEachAreNeverRefused() throws Exception {
        List<Callable<Void>> writers = new ArrayList<>();
        for (int writer = 0; writer < 64; writer++) {
            Table own = tenant.createTable(
                    TableIdentifier.of(Clicks.NAMESPACE, "t" + writer),
                    Clicks.SCHEMA,
                    PartitionSpec.unpartitioned(),
                    Map.of());
            URI url = CLUSTER.nodes()
                    .get(writer % 3)
                    .url()
                    .resolve(commitsPath().replace("/tables/events/", "/tables/t" + writer + "/"));
            List<String> bodies = LongStream.range(0, 5)
                    .mapToObj(base -> Commit.append(own.write(Clicks.rows(base)))
                            .onBase(base)
                            .toJson(own.uuid(), _ -> own.spec())
                            .toString())
                    .toList();
            writers.add(() -> {
                for (String body : bodies) {
                    HttpResponse<String> reply = RawHttp.send("POST", url, tenant.token(), body);
                    assertThat(reply.statusCode()).as(reply.body()).isEqualTo(200);
                }
                return null;
            });
        }
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            for (Future<Void> writer : threads.invokeAll(writers)) {
                writer.get();
            }
        }
    }

    @Test
    void anAcknowledgedCommitIsSeenAtOnceThroughEveryNode() {
        for (int count = 1; count <= 60; count++) {
            long snapshotId = throughEachNode.get(count % 3).append(Clicks.rows(count));
            for (int reader = 1; reader <= 3; reader++) {
                Table through = throughEachNode.get((count + reader) % 3);
                assertThat(through.head().snapshotId()).isEqualTo(snapshotId);
                assertThat(through.files().paths()).hasSize(count);
            }
        }
    }

    @Test
    void theClientGivesAReceiptOnceAndThenLeavesTheFileToALookUp() {
        DataFile file = table.write(Clicks.rows(1)).getFirst();
        Commit wrongSize = Commit.append(List.of(DataFiles.builder(table.spec())
                .copy(file)
                .withFileSizeInBytes(file.fileSizeInBytes() + 1)
                .build()));

        assertThatThrownBy(() -> table.commit(wrongSize)).hasMessageContaining("upload-receipt gives a size");
        assertThatThrownBy(() -> table.commit(wrongSize)).hasMessageContaining("has a size");
        assertThat(table.commit(Commit.append(List.of(file)))).isEqualTo(1);
    }

    @Test
    void aLeaderThatWasPausedGivesNoStaleAnswer() throws Exception {
        table.append(Clicks.rows(1));
        TestNode leader = CLUSTER.leaderOf(table);
        Table throughLeader = CLUSTER.signIn(credentials, leader).table(NAME);
        Table elsewhere =
                CLUSTER.clientOf(CLUSTER.otherThan(leader)).tenant(credentials).table(NAME);
        List<DataFile> late = table.write(Clicks.rows(3));

        leader.pause();
        try {
            assertThat(elsewhere.append(Clicks.rows(2))).isEqualTo(2);
        } finally {
            leader.resume();
        }

        assertThat(throughLeader.head().snapshotId()).isEqualTo(2);
        assertThat(failureOf(throughLeader, Commit.append(late).onBase(1))).isEqualTo(Failure.CONFLICT);
    }

    @Test
    void aResendAfterALostReplyAndALeaderChangeGetsTheFirstAnswer() throws Exception {
        TestNode leader = CLUSTER.leaderOf(table);
        Commit commit = Commit.append(table.write(Clicks.rows(1))).onBase(0);
        String body = commit.toJson(table.uuid(), _ -> table.spec()).toString();
        String request = """
                POST %s HTTP/1.1\r
                Host: %s\r
                Authorization: Bearer %s\r
                Idempotency-Key: %s\r
                Content-Type: application/json\r
                Content-Length: %d\r
                \r
                %s""".formatted(
                        commitsPath(), leader.url().getAuthority(), tenant.token(), commit.key(), body.length(), body);
        try (Socket neverRead = new Socket(leader.url().getHost(), leader.url().getPort())) {
            neverRead.getOutputStream().write(request.getBytes(UTF_8));
            await().atMost(TestCluster.PATIENCE).until(() -> table.head().snapshotId() == 1);
            leader.kill();
        }

        assertThat(table.append(Clicks.rows(2))).isEqualTo(2);
        assertThat(CLUSTER.leaderOf(table)).isNotSameAs(leader);
        assertThat(table.commit(commit)).isEqualTo(1);
        assertThat(table.head().snapshotId()).isEqualTo(2);
        assertThat(Clicks.readIds(table)).containsExactlyInAnyOrder(1L, 2L);
    }

    @Test
    void aDroppedNameCanBeReusedAndItsOldWriterIsRefused() throws Exception {
        // Each node now has the old table in its cache of names.
        throughEachNode.forEach(through -> through.append(Clicks.rows(1)));
        Commit old = Commit.append(table.write(Clicks.rows(2)));

        tenant.dropTable(NAME);
        Table successor = Clicks.create(tenant, NAME.name());
        assertThat(successor.location()).isNotEqualTo(table.location());

        for (Table oldHandle : throughEachNode) {
            assertThat(failureOf(oldHandle, old)).isIn(Failure.NO_SUCH_TABLE, Failure.CONFLICT);
        }
        String oldBody = old.toJson(table.uuid(), _ -> table.spec()).toString();
        List<Long> appended = new ArrayList<>();
        for (TestNode node : CLUSTER.nodes()) {
            assertThat(RawHttp.send("POST", node.url().resolve(commitsPath()), tenant.token(), oldBody)
                            .statusCode())
                    .isIn(404, 409);
            appended.add(CLUSTER.signIn(credentials, node).table(NAME).append(Clicks.rows(7)));
        }
        assertThat(appended).containsExactly(1L, 2L, 3L);
        assertThat(Clicks.readIds(successor)).containsExactly(7L, 7L, 7L);
    }

    private String commitsPath() {
        return "/v1/%s/namespaces/app/tables/events/commits".formatted(tenant.name());
    }

    private static Failure failureOf(Table table, Commit commit) {
        return catchThrowableOfType(RequestException.class, () -> table.commit(commit))
                .failure();
    }
}
