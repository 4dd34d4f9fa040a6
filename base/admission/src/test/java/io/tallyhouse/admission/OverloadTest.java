package io.tallyhouse.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallyhouse.admission.LoadSimulation.Tally;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** More short work than a node can do. */
class OverloadTest {
    private static final int HONEST = 1000;
    private static final int SETTLING_SECONDS = 2;
    private static final Map<Integer, Integer> UNEQUAL_RATES = Map.of(1, 2000, 2, 6000, 3, 25_000);

    private final LoadSimulation simulation = new LoadSimulation();

    @ParameterizedTest
    @CsvSource({"1, true", "300, true", "1, false", "300, false"})
    void atThreeTimesCapacityOnlyTheHeavyAreRefusedAndPromptly(int offenders, boolean isShardFair) {
        simulation.isShardFair = isShardFair;
        simulation.run(SETTLING_SECONDS, threeTimesCapacity(offenders));

        Map<Integer, Tally> overload = simulation.run(5, threeTimesCapacity(offenders));
        drain();
        Map<Integer, Tally> after = simulation.run(1, Map.of(HONEST, 20, 1, 5000));

        assertThat(overload.get(HONEST).refused).isZero();
        assertThat(overload.get(HONEST).longestMs).isLessThanOrEqualTo(12);
        assertThat(overload.get(1).refused).isPositive();
        assertRefusalsArePrompt(overload);
        assertThat(after.values()).allMatch(tally -> tally.refused == 0 && tally.longestMs == 0);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 300})
    void refusalsArePromptFromTheStartOfAnOverload(int offenders) {
        Map<Integer, Tally> overload = simulation.run(5, threeTimesCapacity(offenders));

        assertRefusalsArePrompt(overload);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 300})
    void afterFourSecondsTheNodeKeepsItsRateAndBoundsWhatIsUnderWay(int offenders) {
        simulation.run(4, threeTimesCapacity(offenders));

        Map<Integer, Tally> overload = simulation.run(5, threeTimesCapacity(offenders));

        assertThat(simulation.mostRunning()).isLessThanOrEqualTo(100);
        drain();
        assertFullRate(overload);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 300})
    void newCommitsGetTheFullRateAfterTwoSeconds(int offenders) {
        simulation.run(SETTLING_SECONDS, threeTimesCapacity(offenders));

        Map<Integer, Tally> overload = simulation.run(5, threeTimesCapacity(offenders));
        drain();

        assertFullRate(overload);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 300})
    void atMostAHundredCommitsAreUnderWay(int offenders) {
        simulation.run(SETTLING_SECONDS, threeTimesCapacity(offenders));

        simulation.run(5, threeTimesCapacity(offenders));

        assertThat(simulation.mostRunning()).as("commits under way").isLessThanOrEqualTo(100);
    }

    @Test
    void whatTheLightLeaveIsSharedEquallyByTheHeavy() {
        simulation.run(4, UNEQUAL_RATES);

        Map<Integer, Tally> tallies = simulation.run(10, UNEQUAL_RATES);

        assertThat(tallies.get(1).refused).isZero();
        assertEqualShares(tallies);
    }

    @Test
    void theHeavyHaveEqualSharesAfterTwoSeconds() {
        simulation.run(SETTLING_SECONDS, UNEQUAL_RATES);

        Map<Integer, Tally> tallies = simulation.run(10, UNEQUAL_RATES);

        assertThat(tallies.get(1).refused).isZero();
        assertEqualShares(tallies);
    }

    @Test
    void quickRequestsAreNotHeldToTheRateOfAnotherTenantsSlowOnes() {
        simulation.run(2, Map.of(1, 30_000));
        Admission node = simulation.admission();
        List<Pass> quick = Stream.generate(() -> node.admit(HONEST, Work.COMMIT, 500))
                .limit(200)
                .toList();
        List<CompletableFuture<Void>> turns = quick.stream().map(Pass::turn).toList();
        simulation.endOnly(60);

        for (int commit = 0; commit < quick.size(); commit++) {
            assertThat(turns.get(commit)).as("commit %d", commit).isDone();
            quick.get(commit).finish(Pass.Outcome.DONE, 0);
        }
    }

    @Test
    void aNodeThatIsAMomentBehindRefusesNobody() {
        simulation.run(1, Map.of(1, 13_000));

        Map<Integer, Tally> behind = simulation.run(3, Map.of(1, 9980, HONEST, 20));

        assertThat(behind.get(1).refused).isZero();
        assertThat(behind.get(HONEST).longestMs).isLessThanOrEqualTo(12);
    }

    @Test
    void aBurstWaitsAndIsNotRefused() {
        Map<Integer, Tally> burst = simulation.run(1, Map.of(1, 19_000));
        Map<Integer, Tally> after = simulation.run(2, Map.of(HONEST, 20));

        assertThat(burst.get(1).done).isEqualTo(19_000);
        assertThat(after.get(HONEST).done).isEqualTo(40);
    }

    @Test
    void aHeavyTenantsUploadsAreRefusedBeforeItsCommitsAndItsReadsWaitInstead() {
        simulation.run(5, Map.of(1, 30_000));
        Admission node = simulation.admission();

        assertThatThrownBy(() -> node.admit(1, Work.UPLOAD, 5000)).hasMessageContaining("has had its share");
        assertThat(node.admit(1, Work.COMMIT, 500).isLong()).isFalse();
        assertThat(node.admit(1, Work.READ, 0).isLong()).isTrue();
        assertThat(node.admit(HONEST, Work.READ, 0).isLong()).isFalse();
        assertThat(node.admit(HONEST, Work.UPLOAD, 5000).isLong()).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"INGEST, 4000000", "DDL, 0", "COMMIT, 500"})
    void requestsThatAreStuckKeepNoShortOneWaiting(Work stuck, long bytes) {
        for (int request = 0; request < 3000; request++) {
            var _ = simulation.admission().admit(1 + request % 4, stuck, bytes).turn();
        }

        Map<Integer, Tally> others = simulation.run(5, Map.of(1, 5000, HONEST, 20));

        assertThat(others.values()).allMatch(tally -> tally.refused == 0 && tally.longestMs == 0);
        assertThat(simulation.admission().admit(5, Work.UPLOAD, 5000).isLong()).isFalse();
        assertThat(simulation.admission().admit(5, Work.INGEST, 5000).isLong()).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"COMMIT, 20", "COMMIT, 150", "UPLOAD, 20", "UPLOAD, 80", "UPLOAD, 150"})
    void aLinkThatTurnsSlowIsNoOverload(Work work, int roundTripMs) {
        Map<Integer, Integer> rates = Map.of(1, 2000, HONEST, 20);
        simulation.work = work;
        simulation.run(2, rates);
        simulation.roundTripMs = roundTripMs;

        Map<Integer, Tally> atFirst = simulation.run(3, rates);
        Map<Integer, Tally> later = simulation.run(3, rates);

        assertThat(atFirst.values()).allMatch(tally -> tally.refused == 0);
        assertThat(later.values()).allMatch(tally -> tally.refused == 0 && tally.longestMs == roundTripMs);
    }

    @ParameterizedTest
    @ValueSource(ints = {20, 60})
    void anOverloadOverASlowLinkKeepsNineTenthsOfTheRate(int roundTripMs) {
        simulation.roundTripMs = roundTripMs;
        simulation.run(4, threeTimesCapacity(300));

        Map<Integer, Tally> overload = simulation.run(5, threeTimesCapacity(300));
        drain();

        assertThat(overload.values().stream().mapToInt(tally -> tally.done).sum())
                .isGreaterThan(45_000);
        assertThat(overload.get(HONEST).refused).isZero();
    }

    @Test
    void aBurstOfUploadsWaitsButCommitsAndLighterTenantsPassIt() {
        Admission node = simulation.admission();
        List<Pass> burst = Stream.generate(() -> node.admit(1, Work.UPLOAD, 5000))
                .limit(1000)
                .toList();
        List<CompletableFuture<Void>> turns = burst.stream().map(Pass::turn).toList();

        assertThat(turns).filteredOn(CompletableFuture::isDone).hasSizeBetween(1, 100);
        assertThat(node.admit(1, Work.COMMIT, 500).turn()).isDone();
        assertThat(node.admit(HONEST, Work.UPLOAD, 5000).turn()).isDone();
        for (int upload = 0; upload < burst.size(); upload++) {
            assertThat(turns.get(upload)).isDone();
            burst.get(upload).finish(Pass.Outcome.DONE, 0);
        }
    }

    @Test
    void commitsPassUploadsThatHaveCongestedTheNodeButLeaveThemRoom() {
        simulation.work = Work.UPLOAD;
        simulation.run(1, threeTimesCapacity(300));
        Admission node = simulation.admission();
        List<Pass> commits = Stream.generate(() -> node.admit(HONEST, Work.COMMIT, 500))
                .limit(200)
                .toList();
        List<CompletableFuture<Void>> turns = commits.stream().map(Pass::turn).toList();

        assertThat(turns).filteredOn(CompletableFuture::isDone).hasSizeBetween(24, 100);
        for (int commit = 0; commit < commits.size(); commit++) {
            assertThat(turns.get(commit)).isDone();
            commits.get(commit).finish(Pass.Outcome.DONE, 0);
        }
    }

    @Test
    void aBurstsUploadsSlowDownWhileCommitsPileUpButNeverStop() {
        Admission node = simulation.admission();
        List<Pass> burst = Stream.generate(() -> node.admit(1, Work.UPLOAD, 5000))
                .limit(1000)
                .toList();
        List<CompletableFuture<Void>> turns = burst.stream().map(Pass::turn).toList();
        for (int commit = 0; commit < 500; commit++) {
            assertThat(node.admit(2, Work.COMMIT, 500).turn()).isDone();
        }

        burst.subList(0, 200).forEach(upload -> upload.finish(Pass.Outcome.DONE, 0));

        assertThat(turns.subList(200, 1000))
                .filteredOn(CompletableFuture::isDone)
                .hasSizeBetween(1, 20);
    }

    @Test
    void aWindowThatGrewInASlowSpellShrinksAgainWhileTheOverloadLasts() {
        simulation.isShardFair = false;
        simulation.roundTripMs = 300;
        simulation.run(6, threeTimesCapacity(300));
        simulation.roundTripMs = 0;
        simulation.run(5, threeTimesCapacity(300));

        Map<Integer, Tally> later = simulation.run(2, threeTimesCapacity(300));

        assertThat(later.get(HONEST).longestMs).isLessThanOrEqualTo(100);
    }

    private void drain() {
        simulation.run(1, Map.of(HONEST, 20));
    }

    private static Map<Integer, Integer> threeTimesCapacity(int offenders) {
        Map<Integer, Integer> rates = new HashMap<>(Map.of(HONEST, 20));
        IntStream.rangeClosed(1, offenders).forEach(tenant -> rates.put(tenant, 30_000 / offenders));
        return rates;
    }

    private static void assertRefusalsArePrompt(Map<Integer, Tally> tallies) {
        tallies.values()
                .forEach(tally -> assertThat(tally.slowestRefusalMs)
                        .as("the slowest refusal")
                        .isLessThanOrEqualTo(120));
    }

    private static void assertFullRate(Map<Integer, Tally> fiveSeconds) {
        assertThat(fiveSeconds.values().stream().mapToInt(tally -> tally.done).sum())
                .as("commits done")
                .isGreaterThan(5 * LoadSimulation.CAPACITY_PER_SECOND * 99 / 100);
    }

    private static void assertEqualShares(Map<Integer, Tally> tenSeconds) {
        assertThat(tenSeconds.get(2).done).as("a heavy tenant's share").isBetween(39_000, 41_000);
        assertThat(tenSeconds.get(3).done).as("a heavy tenant's share").isBetween(39_000, 41_000);
    }
}
