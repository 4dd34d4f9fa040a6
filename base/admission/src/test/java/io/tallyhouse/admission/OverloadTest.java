package io.tallyhouse.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallyhouse.admission.LoadSimulation.Tally;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** More short work than a node can do. */
class OverloadTest {
    private static final int HONEST = 1000;

    private final LoadSimulation simulation = new LoadSimulation();

    @ParameterizedTest
    @ValueSource(ints = {1, 300})
    void atThreeTimesCapacityTheNodeKeepsItsRateAndRefusesOnlyTheHeavy(int offenders) {
        Map<Integer, Integer> rates = new HashMap<>(Map.of(HONEST, 20));
        IntStream.rangeClosed(1, offenders).forEach(tenant -> rates.put(tenant, 30_000 / offenders));
        simulation.run(5, rates);

        Map<Integer, Tally> overload = simulation.run(5, rates);
        simulation.run(1, Map.of(HONEST, 20));
        Map<Integer, Tally> after = simulation.run(1, Map.of(HONEST, 20, 1, 5000));

        assertThat(overload.values().stream().mapToInt(tally -> tally.done).sum())
                .isGreaterThan(5 * LoadSimulation.CAPACITY_PER_SECOND * 99 / 100);
        assertThat(overload.get(HONEST).refused).isZero();
        assertThat(overload.get(HONEST).longestMs).isLessThanOrEqualTo(12);
        assertThat(overload.get(1).refused).isPositive();
        assertThat(overload.values()).allMatch(tally -> tally.refusedLate == 0);
        assertThat(simulation.mostRunning()).isLessThanOrEqualTo(Math.max(600, 16 * offenders + 1));
        assertThat(after.values()).allMatch(tally -> tally.refused == 0 && tally.longestMs == 0);
    }

    @Test
    void whatTheLightLeaveIsSharedEquallyByTheHeavy() {
        Map<Integer, Integer> rates = Map.of(1, 2000, 2, 6000, 3, 25_000);
        simulation.run(5, rates);

        Map<Integer, Tally> tallies = simulation.run(10, rates);

        assertThat(tallies.get(1).refused).isZero();
        assertThat(tallies.get(2).done).isBetween(39_000, 41_000);
        assertThat(tallies.get(3).done).isBetween(39_000, 41_000);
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
        IntStream.range(0, 3000).forEach(request -> simulation.admission().admit(1 + request % 4, stuck, bytes));

        Map<Integer, Tally> others = simulation.run(5, Map.of(1, 5000, HONEST, 20));

        assertThat(others.values()).allMatch(tally -> tally.refused == 0 && tally.longestMs == 0);
        assertThat(simulation.admission().admit(5, Work.UPLOAD, 5000).isLong()).isFalse();
        assertThat(simulation.admission().admit(5, Work.INGEST, 5000).isLong()).isFalse();
    }
}
