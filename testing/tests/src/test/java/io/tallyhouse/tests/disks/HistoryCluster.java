package io.tallyhouse.tests.disks;

import static org.awaitility.Awaitility.await;

import io.tallyhouse.client.Tenant;
import io.tallyhouse.harness.RawHttp;
import io.tallyhouse.harness.TestCluster;
import io.tallyhouse.harness.TestNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/** A cluster that makes one history, and is then started from that history's disks for one case after another. */
final class HistoryCluster {
    private static final int SHARDS = 3;
    private static final int COMMITS = 5;
    private static final Pattern STORE_BACKLOG =
            Pattern.compile("^store_(repair_backlog|copies_wanted)(\\{.*})? [1-9]", Pattern.MULTILINE);

    /** Without workers nothing but the test commits, and a node starts sooner. */
    private final TestCluster cluster = new TestCluster(3)
            .with("cluster.shards", SHARDS)
            .with("cluster.placement-groups", 6)
            .with("member.node1.roles", "catalog,store")
            .with("member.node2.roles", "catalog,store")
            .with("member.node3.roles", "catalog,store")
            // As under ZGC, so that the archive of classes that scripts/test makes fits these nodes too.
            .withJvmOptions("-XX:-UseCompressedOops")
            .withJvmOptions("-XX:TieredStopAtLevel=1", "-XX:-UseZGC", "-XX:+UseSerialGC", "-XX:ActiveProcessorCount=2");

    private final List<Images> images = new ArrayList<>();
    private final Map<Integer, AcknowledgedWrites> tableOfShard = new HashMap<>();
    private AcknowledgedWrites dropped;
    private String token;

    /** Some commits, then the old copies, then more commits and a drop. It ends with every node killed. */
    void makeHistory(Case.Third third) throws Exception {
        cluster.start(DiskPairsIT.class.getSimpleName());
        cluster.nodes().forEach(node -> images.add(new Images(node)));
        Tenant tenant = cluster.client().tenant(cluster.newTenant());
        token = tenant.token();
        dropped = new AcknowledgedWrites(tenant, "dropped");
        for (int number = 0; tableOfShard.size() < SHARDS; number++) {
            AcknowledgedWrites table = new AcknowledgedWrites(tenant, "t" + number);
            tableOfShard.putIfAbsent(table.shard(), table);
        }
        NodeCaller caller = new NodeCaller(cluster.nodes().getFirst(), token, _ -> {});
        if (third == Case.Third.BACK) {
            loseThird();
        }
        appendToAll(caller);
        takeOldCopies();

        switch (third) {
            case CURRENT, BACK -> {}
            case LAGGING -> cluster.nodes().getLast().pause();
            case LONG_GONE -> loseThird();
        }
        appendToAll(caller);
        dropped.drop(caller);
        if (!third.missedWrites()) {
            awaitThreeCopies();
        }
        killAll();
        for (Images image : images) {
            image.takeNewest();
        }
    }

    void run(Case struck) throws Exception {
        for (int node = 0; node < images.size(); node++) {
            images.get(node).restore(struck.fates().get(node), struck.struck());
        }
        try {
            new DiskTrial(cluster, struck.toString(), struck, token).run(tableOfShard.values(), dropped);
            if (struck.needsTheNewestDisks()) {
                putNewestBack(struck);
            }
        } finally {
            killAll();
        }
    }

    void close(boolean keepLogs) throws IOException {
        for (Images image : images) {
            image.delete();
        }
        cluster.close(keepLogs);
    }

    private void putNewestBack(Case struck) throws Exception {
        for (int node = 0; node < 2; node++) {
            cluster.nodes().get(node).kill();
            images.get(node).putNewestBack(struck.struck());
        }
        Case cured = new Case(Collections.nCopies(3, Fate.INTACT), struck.third(), struck.struck());
        new DiskTrial(cluster, struck + ", put back", cured, token).run(tableOfShard.values(), dropped);
    }

    private void loseThird() throws InterruptedException {
        cluster.nodes().getLast().kill();
        Thread.sleep(GoneMachineIT.GONE_FOR);
    }

    private void appendToAll(NodeCaller caller) throws InterruptedException {
        for (AcknowledgedWrites table : tableOfShard.values()) {
            table.append(caller, COMMITS);
        }
    }

    /** As snapshots of running machines. */
    private void takeOldCopies() throws Exception {
        List<TestNode> running =
                cluster.nodes().stream().filter(TestNode::isRunning).toList();
        for (TestNode node : running) {
            node.pause();
        }
        for (Images image : images) {
            image.takeOld();
        }
        for (TestNode node : running) {
            node.resume();
        }
        awaitThreeCopies();
    }

    private void awaitThreeCopies() throws Exception {
        cluster.restartAndSettle();
        for (TestNode node : cluster.nodes()) {
            await().atMost(TestCluster.PATIENCE)
                    .until(
                            () -> RawHttp.send("GET", node.url().resolve("/metrics"), cluster.adminToken(), "")
                                    .body(),
                            metrics -> metrics.contains("store_repair_backlog{")
                                    && !STORE_BACKLOG.matcher(metrics).find());
        }
    }

    /** All at once, so that none has time to react to another's death. */
    private void killAll() {
        cluster.nodes().forEach(node -> cluster.local().process(node.id()).ifPresent(ProcessHandle::destroyForcibly));
        cluster.nodes().forEach(TestNode::kill);
    }
}
