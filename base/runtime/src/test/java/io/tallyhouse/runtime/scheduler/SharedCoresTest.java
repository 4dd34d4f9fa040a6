package io.tallyhouse.runtime.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhouse.model.KnownBug;
import io.tallyhouse.runtime.scheduler.ModelledNode.Sender;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Long work on a {@link ModelledNode}. Short work never enters the queue, so here it only competes for the cores. */
class SharedCoresTest {
    private static final int SECONDS = 15;

    private final ModelledNode machine = new ModelledNode();

    @Test
    void whileCoresAreIdleNoKindOfRequestWaits() {
        machine.otherCores = 2;
        List<Sender> senders =
                List.of(largeCommits(2).at(60), creates(3).at(300), listings(4).at(100));

        assertThat(machine.run(SECONDS, senders)).isBetween(0.5, 0.7);

        assertThat(senders).allMatch(sender -> sender.refused == 0 && sender.longestWaitMs == 0);
    }

    @Test
    void aTenantAloneGetsTheWholeNode() {
        double used = machine.run(SECONDS, List.of(listings(1).from(50)));

        assertThat(used).as("cores used").isGreaterThan(0.9);
    }

    @Test
    void aTenantAloneGetsTheWholePool() {
        machine.otherCores = 2;
        Sender alone = listings(1).from(50);

        assertThat(machine.run(SECONDS, List.of(alone))).isGreaterThan(0.99);

        assertThat(alone.refused).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 300})
    void aFloodOfLongRequestsGetsWhatIsSpareAndDelaysNoLighterTenant(int offenders) {
        machine.otherCores = 4;
        List<Sender> honest =
                List.of(new Sender(1002, "commit", 6).at(1), creates(1003).at(2));
        List<Sender> all = new ArrayList<>(honest);
        IntStream.rangeClosed(1, offenders)
                .forEach(tenant -> all.add(listings(tenant).from(300 / offenders)));

        assertThat(machine.run(SECONDS, all)).isGreaterThan(0.8);

        assertThat(all).allMatch(sender -> sender.refused == 0);
        assertThat(honest).allMatch(sender -> sender.longestWaitMs == 0);
        assertThat(machine.totalCrowdedMs).isLessThan(SECONDS * 1000 / 20);
    }

    /** One of the crowd gets 20 ms of CPU a second. A tenant's number decides when in the second it sends. */
    @ParameterizedTest
    @CsvSource({"1002, 12, 0", "1023, 12, 0", "1002, 15, 0", "1023, 15, 600"})
    void aTenantWaitsBesideACrowdOnlyIfItIsNearlyAsHeavyAndThenBriefly(int tenant, int cpuMs, int mostWaitMs) {
        Sender large = new Sender(tenant, "commit", cpuMs).at(1);
        List<Sender> all = new ArrayList<>(List.of(large, creates(1003).at(2)));
        IntStream.rangeClosed(1, 300)
                .forEach(offender -> all.add(listings(offender).from(1)));

        machine.run(SECONDS, all);

        assertThat(large.done).isEqualTo(SECONDS);
        assertThat(large.longestWaitMs).isLessThanOrEqualTo(mostWaitMs);
    }

    @Test
    void heavyTenantsGetEqualSharesHoweverManyCallersEachHas() {
        Sender few = largeCommits(1).from(10);
        Sender many = largeCommits(2).from(100);

        machine.run(SECONDS, List.of(few, many));

        assertThat(many.cores(SECONDS) / few.cores(SECONDS)).isBetween(0.95, 1.05);
    }

    @Test
    void aRequestIsChargedForHowLongItRuns() {
        Sender brief = new Sender(1, "listing", 20).from(20);
        Sender lengthy = new Sender(2, "listing", 200).from(20);

        machine.run(SECONDS, List.of(brief, lengthy));

        assertThat(lengthy.cores(SECONDS) / brief.cores(SECONDS)).isBetween(0.9, 1.1);
    }

    @Test
    void floodsOfCheapAndOfDearRequestsShareTheNodeAndOnlyTheyAreRefused() {
        Sender cheap = creates(1).at(3000);
        Sender dear = largeCommits(2).at(800);
        List<Sender> light =
                List.of(listings(4).at(5), creates(5).at(5), listings(1).at(5));
        List<Sender> all = new ArrayList<>(light);
        all.addAll(List.of(cheap, dear));
        machine.run(45, all);

        machine.run(SECONDS, all);

        assertThat(List.of(cheap, dear)).allMatch(sender -> sender.refused > 0);
        assertThat(cheap.cores(SECONDS) / dear.cores(SECONDS)).isBetween(0.9, 1.1);
        assertThat(cheap.cores(SECONDS) + dear.cores(SECONDS)).isGreaterThan(5.5);
        // A create may wait once for its kind's turn before each of its four slices.
        assertThat(light).allMatch(sender -> sender.refused == 0 && sender.longestWaitMs <= 4);
    }

    @Test
    void aLightRequestBeginsAtOnceBesideAFloodOfItsKind() {
        Sender light = creates(5).at(5);

        machine.run(SECONDS, List.of(light, creates(1).at(3000), largeCommits(2).at(800)));

        assertThat(light.longestWaitToBeginMs).as("wait to begin").isZero();
    }

    /** The flood fills the three HTTP threads of such a node, or as many threads as it has cores. */
    @ParameterizedTest
    @ValueSource(ints = {3, ModelledNode.CORES})
    void neitherAFloodOfShortCommitsNorLongWorkStarves(int floodedThreads) {
        machine.floodedThreads = floodedThreads;
        Sender large = largeCommits(2).at(800);
        List<Sender> light = List.of(listings(4).at(5), creates(5).at(5));
        List<Sender> all = new ArrayList<>(light);
        all.add(large);

        assertThat(machine.run(SECONDS, all)).isGreaterThan(0.8);

        assertThat(shortCores()).isGreaterThan(0.75 * floodedThreads);
        assertThat(large.cores(SECONDS)).isGreaterThan(1.4);
        assertThat(light).allMatch(sender -> sender.refused == 0 && sender.done == 5 * SECONDS);
        assertThat(light).allMatch(sender -> sender.longestWaitToBeginMs == 0 && sender.longestWaitMs <= 4);
    }

    @Test
    void shortCommitsThatFillTheHttpThreadsShareTheNodeWithLargeOnes() {
        assertFloodsShareTheNode(3);
    }

    @Test
    void soDoShortCommitsThatCouldFillEveryCore() {
        KnownBug.stillFails("short commits' CPU", () -> assertFloodsShareTheNode(ModelledNode.CORES));
    }

    @Test
    void aFloodOfLargeCommitsIsRefusedWithinSeconds() {
        machine.floodedThreads = ModelledNode.CORES;
        Sender large = largeCommits(2).at(800);

        machine.run(SECONDS, List.of(large));

        assertThat(large.refused).as("refusals").isPositive();
    }

    @Test
    void ordinaryTrafficGoesOnWhileAnotherProgramKeepsTheCoresFull() {
        machine.otherCores = ModelledNode.CORES;
        List<Sender> senders =
                List.of(largeCommits(2).at(20), creates(3).at(30), listings(4).at(50));

        machine.run(SECONDS, senders);

        assertThat(senders).allMatch(sender -> sender.refused == 0 && sender.longestWaitMs <= 10);
    }

    @Test
    void requestsForAShardWithNoLeaderMakeRoomForOthers() {
        machine.otherCores = ModelledNode.CORES + 1;
        Sender healthy = listings(1000).at(20);
        List<Sender> all = new ArrayList<>(List.of(healthy));
        IntStream.rangeClosed(1, 25)
                .forEach(tenant -> all.add(creates(tenant).waitingMs(3000).at(1)));

        machine.run(SECONDS, all);

        assertThat(healthy.longestWaitMs).isZero();
    }

    @Test
    void aLargeTenantsListingsGoOnWhileHundredsOfTenantsLoadTables() {
        machine.otherCores = ModelledNode.CORES;
        Sender readers = listings(1).at(20);
        List<Sender> all = new ArrayList<>(List.of(readers));
        IntStream.rangeClosed(1, 500).forEach(tenant -> all.add(new Sender(tenant, "load", 10).from(3)));

        machine.run(SECONDS, all);

        assertThat(all).allMatch(sender -> sender.refused == 0);
        assertThat(readers.longestWaitMs).isLessThan(250);
    }

    @Test
    void aTenantsReadersPassWhatIsLeftOfItsEnginesBurst() {
        Sender readers = new Sender(1, "load", 10).at(5);
        Sender engines = new Sender(1, "load", 100).at(450);
        machine.run(1, List.of(engines));

        machine.run(1, List.of(engines.at(0)));
        machine.run(8, List.of(readers, engines));

        assertThat(engines.done).as("engines served meanwhile").isGreaterThan(560);
        assertThat(readers.done).isEqualTo(40);
        assertThat(readers.longestWaitMs).isLessThanOrEqualTo(10);
    }

    @Test
    void queriesOfShardsKeepUpBesideFloodsOfEveryOtherKind() {
        Sender queries = new Sender(1, WorkLine.SHARD_QUERY, 5).at(600);

        machine.run(
                SECONDS,
                List.of(
                        queries,
                        creates(2).from(50),
                        listings(2).from(50),
                        largeCommits(2).from(50)));

        assertThat(queries.longestWaitMs).isLessThanOrEqualTo(20);
    }

    @Test
    void longWorkStandsBackForABurstOfShortWorkAndThenHasItsPlacesAgain() {
        RunQueue queue = new RunQueue(32);
        int before = queue.places();

        queue.standBack(true);
        IntStream.rangeClosed(1, 5).forEach(tick -> queue.tick(true, false, tick * 20_000_000L));
        assertThat(queue.places()).isEqualTo(1);
        queue.standBack(false);
        queue.tick(true, false, 120_000_000);

        assertThat(queue.places()).isEqualTo(before).isGreaterThan(2);
    }

    @Test
    void aCrowdedPoolAlsoShrinksAtTheLowPriorityButKeepsOneMorePlace() {
        assertThat(placesWhenCrowded(false)).isEqualTo(2);
        assertThat(placesWhenCrowded(true)).isEqualTo(3);
    }

    private static int placesWhenCrowded(boolean yields) {
        RunQueue queue = new RunQueue(10);
        assertThat(queue.places()).isGreaterThan(3);
        IntStream.rangeClosed(1, 50).forEach(tick -> queue.tick(true, yields, tick * 20_000_000L));
        return queue.places();
    }

    @Test
    void aPoolThatOtherProgramsStarveDoesNotShrink() {
        RunQueue queue = new RunQueue(32);
        for (int job = 0; job < 100; job++) {
            queue.offer(new TimeSlice(new LongJob(new WorkLine(1, "load"), LongJob.State.NEW), () -> {}), 0);
        }
        assertThat(queue.next(0)).isNotNull();

        IntStream.rangeClosed(1, 50).forEach(tick -> queue.tick(true, false, tick * 20_000_000L));

        assertThat(queue.places()).isEqualTo(32);
    }

    @Test
    void maintenanceKeepsUpBesideACrowd() {
        machine.otherCores = ModelledNode.CORES;
        Sender merges = new Sender(Payer.NODE, "compaction", 100).from(6);
        List<Sender> all = new ArrayList<>(List.of(merges));
        IntStream.rangeClosed(1, 300)
                .forEach(offender -> all.add(listings(offender).from(1)));

        machine.run(SECONDS, all);

        assertThat(merges.cores(SECONDS)).isGreaterThan(0.5);
    }

    private void assertFloodsShareTheNode(int floodedThreads) {
        machine.floodedThreads = floodedThreads;
        Sender large = largeCommits(2).at(800);

        machine.run(SECONDS, List.of(large));

        assertThat(shortCores() / large.cores(SECONDS))
                .as("short commits' CPU over large ones'")
                .isBetween(0.5, 2.0);
    }

    private double shortCores() {
        return machine.shortCommitsCpuMs / 1000 / SECONDS;
    }

    private static Sender largeCommits(int tenant) {
        return new Sender(tenant, "commit", 15);
    }

    private static Sender creates(int tenant) {
        return new Sender(tenant, "create", 4);
    }

    private static Sender listings(int tenant) {
        return new Sender(tenant, "listing", 10);
    }
}
