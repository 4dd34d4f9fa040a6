package io.tallyhouse.membership;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PlannerTest extends PlannerTestBase {
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 9, 27})
    void aNewClusterHasNothingToMove(int size) {
        found(TestMembers.numbered(size, 1));
        settle();

        assertThat(topology.version()).isOne();
    }

    @ParameterizedTest
    @CsvSource({"1, 3", "3, 4", "3, 9", "9, 27"})
    void addedNodesGetAnEvenShareWithFewMoves(int before, int after) {
        found(TestMembers.numbered(before, 1));
        TestMembers.numbered(after, 1).forEach(node -> topology = topology.with(node));
        settle();

        assertThat(topology.assignments())
                .allSatisfy(group -> assertThat(group.members()).hasSize(3));
        assertThat(spread(shards(), Assignment::members)).isLessThanOrEqualTo(1);
        assertThat(spread(topology.placementGroups(), Assignment::members)).isLessThanOrEqualTo(1);
        assertThat(spread(shards(), group -> group.members().subList(0, 1))).isLessThanOrEqualTo(2);
        long leastMoves = 3 * topology.assignments().count() * (after - before) / after;
        assertThat(moves).isLessThanOrEqualTo((int) (1.1 * leastMoves));
    }

    @Test
    void aReplacementTakesJustWhatTheOldNodeHeld() {
        found(TestMembers.numbered(3, 1));
        topology = topology.with(TestMembers.numbered(4, 1).getLast());
        setState("n1", ClusterNode.State.LEAVING);
        settle();

        assertThat(topology.removed()).containsOnlyKeys("n1");
        assertThat(topology.assignments())
                .allSatisfy(group -> assertThat(group.members()).containsOnly("n2", "n3", "n4"));
        assertThat(moves).isEqualTo(topology.assignments().count());
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void aNodeOfAClusterWithFewerThanThreeIsReplacedToo(int size) {
        found(TestMembers.numbered(size, 1));
        topology = topology.with(TestMembers.numbered(size + 1, 1).getLast());
        setState("n1", ClusterNode.State.LEAVING);
        settle();

        assertThat(topology.removed()).containsOnlyKeys("n1");
        assertThat(topology.assignments())
                .allSatisfy(group -> assertThat(group.members()).hasSize(size));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void anAddedNodeRelievesEachFullOne(int fullNodes) {
        found(TestMembers.numbered(3, 1));
        TestMembers.numbered(fullNodes, 1).forEach(node -> full.add(node.id()));
        topology = topology.with(TestMembers.numbered(4, 1).getLast());
        rounds(100);

        List<Assignment> groups = topology.placementGroups();
        assertThat(groups)
                .noneMatch(Assignment::isMoving)
                .allMatch(group -> full.size() == 3 || (group.has("n2") && group.has("n3")));
        assertThat(full)
                .allSatisfy(node -> assertThat(groups)
                        .filteredOn(group -> group.has(node))
                        .hasSizeLessThanOrEqualTo(groups.size() * 3 / 4));
    }

    @Test
    void objectsOnTheirWayToANodeThatStaysFullGoToAnother() {
        found(TestMembers.numbered(5, 1));
        setState("n1", ClusterNode.State.DRAINING);
        rounds(1);
        full.add("n4");
        rounds(30);
        assertThat(topology.placementGroups()).anyMatch(group -> group.isArriving("n4"));

        rounds(100);

        assertThat(topology.placementGroups()).noneMatch(group -> group.isMoving() || group.has("n1"));
    }

    @Test
    void soDoThoseOnTheirWayToOneThatIsUnfitButNotFull() {
        found(TestMembers.numbered(5, 1));
        setState("n1", ClusterNode.State.DRAINING);
        rounds(1);
        unfit.add("n4");
        rounds(30);
        assertThat(topology.placementGroups()).anyMatch(group -> group.isArriving("n4"));

        rounds(100);

        assertThat(topology.placementGroups()).noneMatch(group -> group.isMoving() || group.has("n1"));
    }

    @Test
    void eveningOutWaitsForANodeThatIsUnfitButNotFull() {
        found(TestMembers.numbered(3, 1));
        unfit.add("n1");
        topology = topology.with(TestMembers.numbered(4, 1).getLast());
        rounds(100);
        assertThat(moves).isZero();

        unfit.clear();
        settle();

        assertThat(topology.placementGroups()).anyMatch(group -> group.has("n4"));
    }

    /** It missed what the others took meanwhile, and has no room to catch up, so no move that it stays in can end. */
    @ParameterizedTest
    @ValueSource(strings = {"n1", "n2", "n3"})
    void theNodeThatFilledFirstIsRelievedFirst(String first) {
        found(TestMembers.numbered(3, 1));
        full.add(first);
        rounds(10);
        full.addAll(List.of("n1", "n2", "n3"));
        topology = topology.with(TestMembers.numbered(4, 1).getLast());
        rounds(1);

        assertThat(topology.placementGroups())
                .filteredOn(Assignment::isMoving)
                .isNotEmpty()
                .noneMatch(group -> group.target().contains(first));
    }

    @Test
    void aDeadNodeThatMayHaveLastCopiesKeepsItsObjectsUntilAnOperatorRemovesIt() {
        found(TestMembers.numbered(4, 1));
        rounds(1);
        down.add("n2");
        List<List<String>> holders = Lists.transform(topology.placementGroups(), Assignment::everyone);
        while (topology.placementGroups().stream().noneMatch(Assignment::isMoving)) {
            rounds(1);
        }

        awaited.add("n2");
        settle();
        assertThat(Lists.transform(topology.placementGroups(), Assignment::everyone))
                .isEqualTo(holders);
        setState("n2", ClusterNode.State.DRAINING);
        rounds(100);
        assertThat(Lists.transform(topology.placementGroups(), Assignment::everyone))
                .isEqualTo(holders);

        setState("n2", ClusterNode.State.LEAVING);
        settle();
        assertThat(topology.removed()).containsOnlyKeys("n2");
    }

    @Test
    void soDoesOneThatIsRemovedWhileItStarts() {
        found(TestMembers.numbered(4, 1));
        List<Assignment> holders = topology.placementGroups();
        awaited.add("n2");
        down.add("n2");
        rounds(100);

        setState("n2", ClusterNode.State.LEAVING);
        rounds(50);
        down.clear();
        rounds(100);
        assertThat(topology.placementGroups()).isEqualTo(holders);
    }

    @Test
    void andOneThatIsBackKeepsThemUntilTheyAreCopied() {
        found(TestMembers.numbered(4, 1));
        List<Assignment> holders = topology.placementGroups();
        awaited.add("n2");
        setState("n2", ClusterNode.State.LEAVING);
        rounds(100);
        assertThat(topology.placementGroups()).isEqualTo(holders);

        awaited.clear();
        settle();
        assertThat(topology.removed()).containsOnlyKeys("n2");
    }

    @Test
    void aNodeLeavesOnlyWhenItsQueriesHaveEnded() {
        found(TestMembers.numbered(4, 1));
        queries.put("n4", 1);
        setState("n4", ClusterNode.State.LEAVING);
        rounds(100);
        assertThat(topology.isEmptied("n4")).isTrue();
        assertThat(topology.node("n4")).isPresent();

        queries.clear();
        settle();
        assertThat(topology.node("n4")).isEmpty();
    }

    @Test
    void aNodeIsReplacedOnlyIfItStaysDeadAndGetsItsShareBackOnItsReturn() {
        found(TestMembers.numbered(5, 1));
        rounds(1);
        down.add("n2");
        rounds(590);
        assertThat(topology.version()).isOne();

        rounds(20);
        settle();
        assertThat(topology.isEmptied("n2")).isTrue();

        down.clear();
        rounds(1);
        settle();
        assertThat(spread(topology.placementGroups(), Assignment::members)).isLessThanOrEqualTo(1);
    }

    @Test
    void aMoveToANodeThatDiesGoesElsewhere() {
        found(TestMembers.numbered(5, 1));
        setState("n1", ClusterNode.State.DRAINING);
        rounds(1);
        down.add(topology.groups().getFirst().target().getFirst());
        rounds(620);
        settle();

        assertThat(List.of("n1", Iterables.getOnlyElement(down))).allMatch(topology::isEmptied);
    }

    /** The first is a source of every move, and the second is their newcomer. */
    @ParameterizedTest
    @ValueSource(strings = {"n2", "n4"})
    void movesOutlastASlowRebootOfOneOfTheirNodes(String rebooted) {
        found(TestMembers.numbered(3, 1));
        topology = topology.with(TestMembers.numbered(4, 1).getLast());
        down.add("n1");
        setState("n1", ClusterNode.State.LEAVING);
        rounds(1);
        List<Assignment> begun = topology.placementGroups();

        down.add(rebooted);
        rounds(500);
        down.remove(rebooted);
        unfit.add(rebooted);
        returning.add(rebooted);
        rounds(rebooted.equals("n4") ? 300 : 0);

        assertThat(topology.placementGroups()).anyMatch(Assignment::isMoving).isEqualTo(begun);
        unfit.clear();
        settle();
        assertThat(topology.removed()).containsOnlyKeys("n1");
    }

    @Test
    void aMoveIsCalledOffIfItsGroupCouldServeWithoutIt() {
        found(TestMembers.numbered(3, 1));
        topology = topology.with(TestMembers.numbered(4, 1).getLast());
        setState("n1", ClusterNode.State.DRAINING);
        rounds(1);
        assertThat(topology.placementGroups()).anyMatch(Assignment::isMoving);

        down.addAll(List.of("n2", "n4"));
        rounds(70);

        assertThat(topology.placementGroups()).noneMatch(Assignment::isMoving);
    }

    @Test
    void aSilentZoneIsNotRebuiltNorWhileItsNodesReturnOneByOne() {
        found(inZones("a", "a", "b", "b", "c", "c"));
        rounds(1);

        down.addAll(List.of("n1", "n2"));
        rounds(700);
        down.remove("n1");
        rounds(500);
        assertThat(topology.version()).isOne();

        rounds(200);
        assertThat(topology.isEmptied("n2")).isTrue();
    }

    @Test
    void anOperatorHasASilentZoneRebuiltByDrainingIt() {
        found(inZones("a", "a", "b", "b", "c", "c"));
        down.addAll(List.of("n1", "n2"));
        rounds(700);

        down.forEach(node -> setState(node, ClusterNode.State.DRAINING));
        settle();

        assertThat(down).allMatch(topology::isEmptied);
    }

    @Test
    void aHeldNodeIsWaitedForUntilItIsResumed() {
        found(TestMembers.numbered(5, 1));
        setState("n2", ClusterNode.State.HELD);
        settle();

        down.add("n2");
        rounds(700);
        assertThat(topology.version()).isOne();

        setState("n2", ClusterNode.State.ACTIVE);
        rounds(700);
        assertThat(topology.isEmptied("n2")).isTrue();
    }

    @Test
    void everyGroupSpansThreeZonesFromTheStartOrOnceThereAreThree() {
        found(inZones("a", "a", "a", "b", "b", "b", "c", "c", "c"));
        settle();
        assertThat(topology.version()).isOne();
        assertSpansThreeZones();

        found(inZones("a", "a", "b", "b"));
        inZones("a", "a", "b", "b", "c").forEach(node -> topology = topology.with(node));
        settle();
        assertSpansThreeZones();
    }

    @Test
    void busyShardsEndUpOnDifferentNodesAndNoiseMovesNothing() {
        found(TestMembers.numbered(9, 1));
        List<Integer> busy = List.of(1, 10, 19);
        busy.forEach(shard -> rates.put(shard, 3_000.0));
        settle();
        assertThat(busy)
                .map(shard -> topology.groups().get(shard).members().getFirst())
                .doesNotHaveDuplicates();
        assertThat(busy)
                .flatMap(shard -> topology.groups().get(shard).members())
                .filteredOn("n1"::equals)
                .hasSizeLessThan(3);

        rates.clear();
        found(TestMembers.numbered(3, 1));
        Random random = new Random(1);
        for (int round = 0; round < 200; round++) {
            IntStream.rangeClosed(1, 24).forEach(shard -> rates.put(shard, 2_000 * random.nextDouble(0.8, 1.2)));
            rounds(1);
        }
        assertThat(topology.version()).isOne();
    }

    /** Creating 4,000 tenants in a few seconds leaves the first shard with this average. */
    @Test
    void aBurstInAQuietClusterCopiesNoShard() {
        found(TestMembers.numbered(9, 1));

        rates.put(1, 130.0);
        settle();

        assertThat(moves).isZero();
    }

    @Test
    void theNodesOfTheOnlyBusyShardKeepMostOfTheirOthers() {
        found(TestMembers.numbered(9, 1));
        String node = topology.groups().get(5).members().getFirst();

        rates.put(5, 1_000.0);
        settle();

        assertThat(shards()).filteredOn(shard -> shard.has(node)).hasSizeBetween(16, 23);
    }
}
