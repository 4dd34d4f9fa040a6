package io.tallyhouse.membership;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Lists;
import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.tallyhouse.membership.wire.ClusterCall;
import io.tallyhouse.membership.wire.StoredMap;
import io.tallyhouse.model.Futures;
import io.tallyhouse.model.RebuildPlan;
import io.tallyhouse.model.catalog.RequestKey;
import io.tallyhouse.model.catalog.ShardSplit;
import io.tallyhouse.replication.ReplicationService;
import io.tallyhouse.replication.platform.Disk;
import io.tallyhouse.runtime.DiskMark;
import io.tallyhouse.runtime.Settings;
import io.tallyhouse.transport.InProcessNetwork;
import io.tallyhouse.transport.Service;
import io.tallyhouse.transport.Transport;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Real replication and disks, on an in-process network. */
@Timeout(180)
class ClusterServiceTest {
    private static final Duration PATIENCE = Duration.ofSeconds(60);
    private static final ByteString HELLO = ByteString.copyFromUtf8("hello");

    @TempDir
    Path directory;

    private final InProcessNetwork network = new InProcessNetwork();
    private final Map<String, ReplicationService> replication = new ConcurrentHashMap<>();
    private final Map<String, ClusterService> clusters = new ConcurrentHashMap<>();
    private List<ClusterNode> configured = TestMembers.numbered(3, 7000);
    private boolean mayFound = true;
    private int shards = 6;

    @AfterEach
    void stopAll() {
        stop(replication.keySet().toArray(String[]::new));
    }

    @Test
    void leadersAreSpreadAndAgainAfterANodeReturns() throws Exception {
        start("n1", "n2", "n3");
        awaitLeaders("n1", "n2", "n3", "n1", "n2", "n3");

        stop("n2");
        await().atMost(PATIENCE)
                .untilAsserted(() -> assertThat(clusters.get("n1").status().shards())
                        .allMatch(shard ->
                                !shard.healthy() && !shard.leader().orElse("n2").equals("n2")));
        assertThat(clusters.get("n1").status().nodes())
                .extracting(ClusterReport.NodeStatus::reachable)
                .containsExactly(true, false, true);

        start("n2");
        awaitLeaders("n1", "n2", "n3", "n1", "n2", "n3");
    }

    @Test
    void aRootGroupThatIsDownStopsNeitherARestartNorACommit() throws Exception {
        configured = TestMembers.numbered(6, 7000);
        start("n1", "n2", "n3", "n4", "n5", "n6");
        awaitLeaders("n1", "n2", "n3", "n4", "n5", "n6");
        stopAll();

        start("n4", "n5", "n6");
        await().atMost(PATIENCE)
                .ignoreExceptions()
                .until(() -> replication.get("n5").groups().propose(4, HELLO).join(), HELLO::equals);
        assertThat(clusters.get("n5").status().root().leader()).isEmpty();
    }

    @Test
    void aRebuiltRootGroupGoesOnFromTheNewestMapThatANodeHolds() throws Exception {
        configured = TestMembers.numbered(4, 7000);
        start("n1", "n2", "n3", "n4");
        await().atMost(PATIENCE).until(() -> clusters.get("n4").status().root().healthy());
        stop("n3");
        clusters.get("n4").admin().add(TestMembers.node("late", 7000, Set.of(Role.WORKER)), Optional.empty());
        long lostVersion = clusters.get("n4").map().version();
        stop("n1", "n2");
        for (String id : List.of("n1", "n2")) {
            MoreFiles.deleteRecursively(directory.resolve(id), RecursiveDeleteOption.ALLOW_INSECURE);
        }
        start("n1", "n2", "n3");
        await().atMost(PATIENCE)
                .untilAsserted(() -> assertThat(clusters.get("n4").stoppedAnywhere())
                        .anyMatch(reason -> reason.contains("root") && reason.contains("empty or old")));

        clusters.get("n4").attach(new FitParts());
        ClusterAdmin admin = clusters.get("n4").admin();
        RebuildPlan root = admin.planRebuild().getFirst();
        assertThat(root.part()).isEqualTo("root");
        assertThat(admin.rebuild(Map.of("root", root.lastWrite()), false)).containsExactly(root);

        await().atMost(PATIENCE).until(() -> clusters.get("n3").map().version() > lostVersion);
        clusters.get("n3").admin().add(TestMembers.node("later", 7000, Set.of(Role.WORKER)), Optional.empty());
        assertThat(clusters.get("n1").latestMap().nodes())
                .extracting(ClusterNode::id)
                .contains("late", "later");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNodeThatMissedARebuildSetsAsideAShardThatTheMapHasLost(boolean numberIsUsedAgain) throws Exception {
        shards = 1;
        start("n1", "n2", "n3");
        awaitLeaders("n1");
        stop("n3");
        addShard("n1");
        long lostIndex = 50;
        for (int command = 0; command < lostIndex; command++) {
            await().pollDelay(Duration.ZERO)
                    .atMost(PATIENCE)
                    .ignoreExceptions()
                    .until(
                            () -> replication
                                    .get("n1")
                                    .groups()
                                    .propose(2, HELLO)
                                    .join(),
                            HELLO::equals);
        }
        stop("n1", "n2");
        MoreFiles.deleteRecursively(directory.resolve("n1"), RecursiveDeleteOption.ALLOW_INSECURE);
        start("n1", "n3");
        rebuildThroughN3(Map.of("root", Instant.EPOCH, "shard 1", Instant.EPOCH));
        if (numberIsUsedAgain) {
            addShard("n3");
        }

        start("n2");

        Path abandoned = directory.resolve("n2/replicas/abandoned");
        await().atMost(PATIENCE)
                .ignoreExceptions()
                .until(() -> Disk.list(abandoned).size() == 1);
        assertThat(Disk.list(abandoned).getFirst().resolve("rows")).isNotEmptyDirectory();
        clusters.values().forEach(cluster -> cluster.attach(new FitParts()));
        await().atMost(PATIENCE).untilAsserted(() -> {
            ClusterReport status = clusters.get("n2").status();
            assertThat(status.stopped()).isEmpty();
            assertThat(status.shards())
                    .hasSize(numberIsUsedAgain ? 2 : 1)
                    .allMatch(shard ->
                            shard.healthy() && shard.replicas().members().size() == 3);
        });
        if (numberIsUsedAgain) {
            await().atMost(PATIENCE)
                    .untilAsserted(() -> assertThat(
                                    replication.get("n2").replicas().status(2).join())
                            .hasValueSatisfying(
                                    shard -> assertThat(shard.commitIndex()).isLessThan(lostIndex)));
        }
    }

    /** The two that had the split are away while the root group is rebuilt, and come back with both its shards whole. */
    @Test
    void butAChildThatItsParentCountsOnGoesBackIntoTheMap() throws Exception {
        configured = TestMembers.numbered(5, 7000);
        shards = 1;
        start("n1", "n2", "n3", "n4", "n5");
        awaitLeaders("n1");
        stop("n3");
        await().atMost(PATIENCE)
                .until(() -> !clusters.get("n1").status().nodes().get(2).reachable());
        await().atMost(PATIENCE)
                .ignoreExceptions()
                .until(() -> clusters.get("n1").admin().splitShard(1) == 2);
        await().atMost(PATIENCE)
                .until(() -> clusters.values().stream()
                        .allMatch(cluster -> cluster.map().shards().containsKey(2)));
        stop("n1", "n2", "n4", "n5");
        MoreFiles.deleteRecursively(directory.resolve("n1"), RecursiveDeleteOption.ALLOW_INSECURE);
        start("n1", "n3");
        rebuildThroughN3(Map.of("root", Instant.EPOCH));
        assertThat(clusters.get("n3").map().shards()).containsOnlyKeys(1);

        start("n2", "n4", "n5");
        List.of("n2", "n4", "n5").forEach(node -> clusters.get(node).attach(new FitParts()));

        await().atMost(PATIENCE).until(() -> clusters.get("n3").map().shards().containsKey(2));
        assertThat(clusters.get("n3").splits().originOf(2)).isPresent();
        await().atMost(PATIENCE)
                .ignoreExceptions()
                .until(() -> replication.get("n3").groups().propose(2, HELLO).join(), HELLO::equals);
        assertThat(configured)
                .noneMatch(node -> Files.exists(directory.resolve(node.id()).resolve("replicas/abandoned")));
    }

    private void rebuildThroughN3(Map<String, Instant> parts) {
        ClusterService survivor = clusters.get("n3");
        survivor.attach(new FitParts());
        await().atMost(PATIENCE)
                .ignoreExceptions()
                .until(() -> survivor.admin().planRebuild().size() == 2);
        await().atMost(PATIENCE)
                .ignoreExceptions()
                .untilAsserted(() -> survivor.admin().rebuild(parts, true));
        await().atMost(PATIENCE)
                .ignoreExceptions()
                .until(() -> survivor.latestMap().version() > 1_000_000);
    }

    private void addShard(String via) {
        await().atMost(PATIENCE).ignoreExceptions().until(() -> {
            clusters.get(via).admin().setShardCount(2);
            return clusters.get(via).latestMap().shards().containsKey(2);
        });
    }

    @Test
    void aWorkersMapThatOutlivesARestoredBackupDoesNotFreezeTheMap() throws Exception {
        shards = 1;
        configured =
                List.of(TestMembers.numbered(1, 7000).getFirst(), TestMembers.node("w", 7000, Set.of(Role.WORKER)));
        start("n1", "w");
        awaitEstablished();
        stopAll();
        Path own = directory.resolve("n1");
        Path backup = directory.resolve("backup");
        try (Stream<Path> files = Files.walk(own)) {
            for (Path file : files.toList()) {
                Files.copy(file, backup.resolve(own.relativize(file)));
            }
        }
        start("n1", "w");
        addWorker("w", "lost");
        stopAll();
        MoreFiles.deleteRecursively(own, RecursiveDeleteOption.ALLOW_INSECURE);
        Files.move(backup, own);
        Files.delete(DiskMark.fileFor(own.resolve("replicas/log")));
        start("n1", "w");
        await().atMost(PATIENCE)
                .until(() -> clusters.get("n1").map().node("lost").isPresent());

        addWorker("n1", "later");

        assertThat(clusters.get("w").latestMap().node("later")).isPresent();
    }

    private void addWorker(String via, String id) {
        await().atMost(PATIENCE)
                .until(() -> clusters.get(via).status().root().leader().isPresent());
        clusters.get(via).admin().add(TestMembers.node(id, 7000, Set.of(Role.WORKER)), Optional.empty());
    }

    @Test
    void aPlanThatIsAskedForJustAfterTheStartNamesEveryStoppedGroup() throws Exception {
        shards = 2;
        start("n1", "n2", "n3");
        awaitLeaders("n1", "n2");
        stopAll();
        for (String id : List.of("n2", "n3")) {
            MoreFiles.deleteRecursively(directory.resolve(id), RecursiveDeleteOption.ALLOW_INSECURE);
        }
        start("n1", "n2", "n3");
        clusters.get("n1").attach(new FitParts());

        assertThat(clusters.get("n1").admin().planRebuild())
                .extracting(RebuildPlan::part)
                .containsExactly("root", "shard 1", "shard 2");
    }

    @Test
    void aConfirmedPartThatHasLostItsPlanAndDoesNotServeFailsTheRebuild() throws Exception {
        configured = TestMembers.numbered(4, 7000);
        shards = 1;
        start("n1", "n2", "n3", "n4");
        awaitLeaders("n1");
        clusters.get("n4").attach(new FitParts());
        ClusterAdmin admin = clusters.get("n4").admin();
        Map<String, Instant> confirmed = Map.of("root", Instant.EPOCH, "shard 1", Instant.EPOCH);
        assertThat(admin.rebuild(confirmed, false)).as("of parts that serve").isEmpty();

        stop("n1", "n2", "n3");

        assertThatThrownBy(() -> admin.rebuild(confirmed, false))
                .hasMessageContainingAll("root", "shard 1", "could not be rebuilt", "does not serve");
        assertThatThrownBy(() -> admin.rebuild(Map.of("shard 2", Instant.EPOCH), false))
                .hasMessageContaining("no part named shard 2");
    }

    @Test
    void aGroupThatHasLostEveryDiskStaysStoppedUntilItIsRebuiltFromNothing() throws Exception {
        configured = TestMembers.numbered(4, 7000);
        shards = 1;
        start("n1", "n2", "n3", "n4");
        awaitEstablished();
        stop("n1", "n2", "n3");
        for (String id : List.of("n1", "n2", "n3")) {
            MoreFiles.deleteRecursively(directory.resolve(id), RecursiveDeleteOption.ALLOW_INSECURE);
        }
        start("n1", "n2", "n3");
        ClusterService survivor = clusters.get("n4");
        survivor.attach(new FitParts());
        await().atMost(PATIENCE)
                .untilAsserted(() -> assertThat(survivor.admin().planRebuild())
                        .extracting(RebuildPlan::part, RebuildPlan::sources)
                        .containsExactly(tuple("root", List.of()), tuple("shard 1", List.of())));
        assertThat(survivor.stoppedAnywhere()).singleElement().asString().contains("empty or old");

        survivor.admin().rebuild(Map.of("root", Instant.EPOCH, "shard 1", Instant.EPOCH), false);

        awaitLeaders("n1");
        await().atMost(PATIENCE)
                .ignoreExceptions()
                .until(() -> survivor.latestMap().version() > 1_000_000);
        assertThat(survivor.map().nodes()).hasSize(4);
    }

    @Test
    void aNodeOnAnEmptyDiskLearnsThatTheStoreHasRunOnceAHolderHasBeenFit() throws Exception {
        shards = 1;
        start("n1", "n2", "n3");
        awaitEstablished();
        assertThat(clusters.get("n1").latestMap().storeHasRun()).isFalse();

        clusters.get("n2").attach(new FitParts());
        await().atMost(PATIENCE)
                .until(() -> clusters.values().stream()
                        .allMatch(cluster -> cluster.map().storeHasRun()));
        stop("n3");
        MoreFiles.deleteRecursively(directory.resolve("n3"), RecursiveDeleteOption.ALLOW_INSECURE);
        start("n3");

        assertThat(clusters.get("n3").map().storeHasRun()).isTrue();
    }

    @Test
    void aDeadNodeIsShownAsOutAndCanThenBeReplaced() throws Exception {
        configured = TestMembers.numbered(4, 7000);
        start("n1", "n2", "n3", "n4");
        clusters.values().forEach(cluster -> cluster.attach(new FitParts()));
        await().atMost(PATIENCE).until(() -> clusters.get("n1").status().settled());
        stop("n2");
        await().atMost(PATIENCE).until(() -> clusters.get("n1").status().root().out(), List.of("n2")::equals);
        assertThat(clusters.get("n1").status().stopped()).isEmpty();

        clusters.get("n1").admin().setState("n2", ClusterNode.State.LEAVING);

        await().atMost(PATIENCE).untilAsserted(() -> {
            ClusterReport status = clusters.get("n1").status();
            assertThat(Lists.asList(status.root(), status.shards().toArray(ClusterReport.GroupStatus[]::new)))
                    .allMatch(group -> group.healthy() && !group.replicas().has("n2"));
        });
    }

    @Test
    void aNodeWithADamagedMapTakesTheRootGroupsAndNotItsOwnSettings() throws Exception {
        start("n1", "n2", "n3");
        awaitLeaders("n1", "n2", "n3", "n1", "n2", "n3");
        stop("n3");
        Path file = directory.resolve("n3/cluster/map");
        Files.write(file, Files.readString(file, ISO_8859_1).replace("n2", "n9").getBytes(ISO_8859_1));
        shards = 12;

        start("n3");
        assertThat(clusters.get("n3").map()).isEqualTo(clusters.get("n1").map());
    }

    @Test
    void aNodesNewAddressesReachWatchersOnEveryNode() throws Exception {
        start("n1", "n2", "n3");
        awaitLeaders("n1", "n2", "n3", "n1", "n2", "n3");
        List<ClusterMap> seen = new CopyOnWriteArrayList<>();
        clusters.get("n1").watch(seen::add);

        stop("n3");
        configured = TestMembers.numbered(3, 9000);
        start("n3");

        // The move is version 3. The other two nodes then confirm their own addresses, in one version each.
        await().atMost(PATIENCE).until(() -> seen.getLast().version() >= 5);
        assertThat(seen)
                .extracting(ClusterMap::version)
                .startsWith(2L)
                .endsWith(5L)
                .isSorted()
                .doesNotHaveDuplicates();
        assertThat(seen.subList(1, seen.size()))
                .allSatisfy(map -> assertThat(map.nodes())
                        .extracting(ClusterNode::peerAddress)
                        .containsExactly("n1:7000", "n2:7000", "n3:9000"));
    }

    @Test
    void aCopySendsNoClientToTheOriginalOfANodeThatWasNotStarted() throws Exception {
        start("n1", "n2", "n3");
        awaitLeaders("n1", "n2", "n3", "n1", "n2", "n3");
        List.of("n1", "n2", "n3").forEach(this::stop);
        configured = TestMembers.numbered(3, 9000);

        start("n1", "n2");

        assertThat(clusters.get("n1").confirmedNodes()).isNotEmpty().isSubsetOf(configured);
        await().atMost(PATIENCE).until(clusters.get("n1")::confirmedNodes, configured.subList(0, 2)::equals);
        stop("n1");
        start("n1");
        assertThat(clusters.get("n1").roster().unconfirmed()).containsExactly("n3");
        start("n3");
        await().atMost(PATIENCE).until(clusters.get("n1")::confirmedNodes, configured::equals);
    }

    @Test
    void nodesThatKnowOfAClusterWaitToBeAddedAndFoundNoOther() throws Exception {
        start("n1", "n2", "n3");
        ClusterAdmin admin = clusters.get("n1").admin();
        List<ClusterNode> newcomers = Stream.of("a1", "a2", "a3")
                .map(id -> TestMembers.node(id, 7000, Set.of(Role.values())))
                .toList();
        configured = Stream.concat(newcomers.stream(), Stream.of(configured.getLast()))
                .toList();
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            Future<?> joined = threads.submit(() -> {
                start("a1", "a2", "a3");
                return null;
            });
            await().during(Duration.ofSeconds(2)).until(() -> clusters.size() == 3);
            newcomers.forEach(node -> admin.add(node, Optional.empty()));
            joined.get();
        }
        await().atMost(PATIENCE).until(() -> clusters.get("a1").map().nodes().size() == 6);
    }

    @Test
    void aNodeWithoutAMapGetsOneThoughAllThatItsConfigurationNamesAreGone() throws Exception {
        start("n1", "n2", "n3");
        awaitEstablished();
        stop("n3");
        Files.delete(directory.resolve("n3/cluster/map"));
        configured = List.of(configured.getLast(), TestMembers.node("gone", 7000, Set.of(Role.values())));

        start("n3");

        assertThat(clusters.get("n3").map()).isEqualTo(clusters.get("n1").map());
    }

    @Test
    void anEmptyNodeWhoseConfigurationNamesOnlyItselfHearsFromItsClusterAndFoundsNoOther() throws Exception {
        start("n1", "n2", "n3");
        stop("n1");
        MoreFiles.deleteRecursively(directory.resolve("n1"), RecursiveDeleteOption.ALLOW_INSECURE);
        configured = TestMembers.numbered(1, 7000);
        start("n1");

        assertThat(clusters.get("n1").map().nodes()).hasSize(3);
        assertThat(clusters.get("n1").identity()).isEqualTo(clusters.get("n2").identity());
    }

    @Test
    void anEmptyNodeFoundsNoOtherClusterWhileTheMembersThatItsConfigurationLeavesOutAreDown() throws Exception {
        shards = 1;
        start("n1", "n2", "n3");
        ClusterIdentity real = clusters.get("n1").identity();
        stop("n1", "n2", "n3");
        MoreFiles.deleteRecursively(directory.resolve("n1"), RecursiveDeleteOption.ALLOW_INSECURE);
        configured = TestMembers.numbered(1, 7000);
        mayFound = false;
        try (ExecutorService thread = Executors.newVirtualThreadPerTaskExecutor()) {
            Future<?> started = thread.submit(() -> {
                start("n1");
                return null;
            });
            assertThatThrownBy(() -> started.get(6, TimeUnit.SECONDS)).isInstanceOf(TimeoutException.class);
            configured = TestMembers.numbered(3, 7000);
            start("n2", "n3");
            started.get();
        }

        assertThat(clusters.get("n1").identity()).isEqualTo(real);
    }

    @Test
    void aLateCopyOfAKeyedChangeUndoesNothingAndGetsTheFirstAnswer() throws Exception {
        configured = TestMembers.numbered(1, 7000);
        shards = 1;
        start("n1");
        awaitEstablished();
        ClusterService cluster = clusters.get("n1");
        Function<String, ClusterAdmin> keyed = key -> cluster.admin()
                .keyedBy(Optional.of(RequestKey.newBuilder().setKey(key).build()));
        Runnable refused = () -> keyed.apply("refused").setState("w", ClusterNode.State.DRAINING);
        assertThatThrownBy(refused::run).hasMessageContaining("no node w");
        addWorker("n1", "w");
        keyed.apply("idle").setState("w", ClusterNode.State.ACTIVE);
        keyed.apply("drain").setState("w", ClusterNode.State.DRAINING);
        cluster.admin().setState("w", ClusterNode.State.ACTIVE);
        cluster.admin().setState("w", ClusterNode.State.HELD);
        assertThat(keyed.apply("split").splitShard(1)).isEqualTo(2);
        cluster.splitting().record(cluster.splits().all().getFirst(), ShardSplit.Stage.DONE);

        assertThatThrownBy(refused::run).hasMessageContaining("no node w");
        keyed.apply("idle").setState("w", ClusterNode.State.ACTIVE);
        keyed.apply("drain").setState("w", ClusterNode.State.DRAINING);
        assertThat(keyed.apply("split").splitShard(1)).isEqualTo(2);

        assertThat(cluster.latestMap().node("w").orElseThrow().state()).isEqualTo(ClusterNode.State.HELD);
        assertThat(cluster.splits().all()).hasSize(1);
        assertThatThrownBy(() -> cluster.admin()
                        .keyedBy(Optional.of(RequestKey.newBuilder()
                                .setKey("split")
                                .setFingerprint(1)
                                .build()))
                        .setShardCount(3))
                .hasMessageContaining("a different request");
    }

    @Test
    void anOperatorsMistakesAreRefused() throws Exception {
        start("n1", "n2", "n3");
        awaitEstablished();
        ClusterAdmin admin = clusters.get("n2").admin();
        ClusterNode first = configured.getFirst();

        admin.add(first, Optional.empty());
        assertThatThrownBy(() -> admin.add(TestMembers.node("n1", 1, first.roles()), Optional.empty()))
                .hasMessageContaining("has the id");
        assertThatThrownBy(() -> admin.add(
                        new ClusterNode("n4", first.roles(), "n4:1", first.url(), first.s3Url()), Optional.empty()))
                .hasMessageContaining("one of these addresses");
        assertThatThrownBy(() -> admin.add(TestMembers.node("w", 1, Set.of(Role.WORKER)), Optional.of("n1")))
                .hasMessageContaining("fewer than 3");
        assertThatThrownBy(() -> admin.setState("n1", ClusterNode.State.DRAINING))
                .hasMessageContaining("add one first");
        assertThatThrownBy(() -> admin.setState("n9", ClusterNode.State.LEAVING))
                .hasMessageContaining("no node n9");
        assertThatThrownBy(() -> admin.setShardCount(5)).hasMessageContaining("none can be removed");
        assertThat(clusters.get("n2").latestMap().version()).isEqualTo(2);
    }

    @Test
    void aMapInAnUnknownFormatIsRefusedAndLeftAlone() throws Exception {
        ByteString map = StoredMap.newBuilder().setFormatVersion(99).build().toByteString();
        byte[] stored =
                Bytes.concat(Hashing.crc32c().hashBytes(map.toByteArray()).asBytes(), map.toByteArray());
        Path file = directory.resolve("n1/cluster/map");
        DurableFiles.replace(file, stored);

        assertThatThrownBy(() -> start("n1")).hasMessageContaining("has format 99");
        assertThat(file).hasBinaryContent(stored);
    }

    @Test
    void aNodeCannotChangeItsRoles() throws Exception {
        configured = TestMembers.numbered(1, 7000);
        start("n1");
        stop("n1");
        configured = List.of(TestMembers.node("n1", 7000, Set.of(Role.WORKER)));
        assertThatThrownBy(() -> start("n1")).hasMessageContaining("cannot change its roles");
    }

    /** The second version of the map records that every group has run. */
    private void awaitEstablished() {
        await().atMost(PATIENCE)
                .until(() -> clusters.values().stream()
                        .allMatch(cluster -> cluster.map().version() >= 2));
    }

    private void awaitLeaders(String... byShard) {
        await().atMost(PATIENCE).untilAsserted(() -> {
            ClusterReport status = clusters.get("n1").status();
            assertThat(status.root().healthy()).isTrue();
            assertThat(status.shards())
                    .allMatch(ClusterReport.GroupStatus::healthy)
                    .extracting(shard -> shard.leader().orElseThrow())
                    .containsExactly(byShard);
        });
        awaitEstablished();
    }

    /** Any other failure would have been logged as an error. */
    @Test
    void aCallDuringAStopIsToldOfTheStop() throws Exception {
        configured = TestMembers.numbered(1, 7000);
        start("n1");
        clusters.get("n1").close();
        ByteString call = ClusterCall.newBuilder().setVouch(true).build().toByteString();

        assertThatThrownBy(() -> Futures.await(network.join("peer").call("n1", Service.CLUSTER, call, PATIENCE)))
                .hasMessageContaining("is stopping");
    }

    private void start(String... ids) throws Exception {
        Settings settings = new Settings(Map.of(ClusterSettings.SHARDS.key(), Integer.toString(shards)));
        List<ClusterNode> members = configured;
        List<Callable<ClusterService>> starts = new ArrayList<>();
        for (String id : ids) {
            Transport transport = network.join(id);
            Path own = directory.resolve(id);
            ReplicationService service =
                    ReplicationService.start(own.resolve("replicas"), transport, settings, new SimpleMeterRegistry());
            replication.put(id, service);
            starts.add(() -> clusters.put(
                    id,
                    ClusterService.start(
                            new TestHome(own, service.diskWasProvenCurrent(), mayFound),
                            members,
                            transport,
                            service.groups(),
                            service.replicas(),
                            _ -> new EchoMachine(),
                            settings)));
        }
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            for (Future<ClusterService> started : threads.invokeAll(starts)) {
                started.get();
            }
        }
    }

    private void stop(String... ids) {
        for (String id : ids) {
            network.leave(id);
            if (clusters.containsKey(id)) {
                clusters.remove(id).close();
            }
            replication.remove(id).close();
        }
    }
}
