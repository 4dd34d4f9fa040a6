package io.tallyhouse.tests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.base.Stopwatch;
import io.tallyhouse.harness.RawHttp;
import io.tallyhouse.harness.TestCluster;
import io.tallyhouse.harness.TestNode;
import io.tallyhouse.model.Failure;
import io.tallyhouse.tests.client.CommandRun;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A pause ends by itself, so it must never look like something that needs an operator. */
class PausedNodeIT {
    /** Longer than any silence that a node puts up with. */
    private static final Duration PAUSE = Duration.ofSeconds(10);
    /** Long enough that a resumed node looks about before it hears anyone, and too short to count as a silence. */
    private static final Duration ALONE = Duration.ofMillis(700);

    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster(3).with("cluster.shards", 3);

    private final TestNode first = CLUSTER.node("node1");
    private final List<TestNode> others = CLUSTER.otherThan(first);

    @AfterEach
    void resumeAll() throws Exception {
        for (TestNode node : CLUSTER.nodes()) {
            node.resume();
        }
        CLUSTER.restartAndSettle();
    }

    @Test
    void aResumedNodeNeitherBlamesTheOthersForItsPauseNorCallsItselfReady() throws Exception {
        first.pause();
        Thread.sleep(PAUSE);
        pauseTheOthers();

        Stopwatch alone = Stopwatch.createStarted();
        first.resume();

        for (String health = get("/health").body();
                alone.elapsed().compareTo(ALONE) < 0;
                health = get("/health").body()) {
            assertThat(health).contains("not ready").doesNotContain("stopped", "rebuild");
        }
    }

    @Test
    void aCheckThatMeetsAStoppageMayBeSentAgain() throws Exception {
        pauseTheOthers();
        await().atMost(TestCluster.PATIENCE).until(() -> get("/health").body().contains("store is stopped"));

        HttpResponse<String> refusal = get("/admin/v1/check");
        CommandRun command = CommandRun.of("check --url", first.url(), "--dir", CLUSTER.directory());

        assertThat(refusal.statusCode()).isEqualTo(Failure.UNAVAILABLE.httpStatus());
        assertThat(refusal.body()).contains("is stopped", "node2, node3");
        assertThat(command.err()).contains("is stopped", "node2, node3");
        assertThat(command.exitCode()).isEqualTo(4);
        for (TestNode node : others) {
            node.resume();
        }
        assertThat(CLUSTER.admin().check(_ -> {}).problemCount()).isZero();
    }

    private void pauseTheOthers() throws Exception {
        for (TestNode node : others) {
            node.pause();
        }
    }

    private HttpResponse<String> get(String path) throws Exception {
        return RawHttp.send("GET", first.url().resolve(path), CLUSTER.adminToken(), "");
    }
}
