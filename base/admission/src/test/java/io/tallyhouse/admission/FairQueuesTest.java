package io.tallyhouse.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import io.tallyhouse.admission.LoadSimulation.Tally;
import io.tallyhouse.replication.Groups;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FairQueuesTest {
    private static final int HONEST = 1000;

    private final LoadSimulation simulation = new LoadSimulation();

    @ParameterizedTest
    @ValueSource(ints = {1, 300})
    void atThreeTimesCapacityTheNodeKeepsItsRateAndRefusesOnlyTheHeavy(int offenders) {
        Map<Integer, Integer> rates = new HashMap<>(Map.of(HONEST, 20));
        IntStream.rangeClosed(1, offenders).forEach(tenant -> rates.put(tenant, 30_000 / offenders));
        simulation.run(2, rates);

        Map<Integer, Tally> overload = simulation.run(5, rates);
        simulation.run(1, Map.of(HONEST, 20));
        Map<Integer, Tally> after = simulation.run(1, Map.of(HONEST, 20, 1, 5000));

        assertThat(overload.values().stream().mapToInt(tally -> tally.done).sum())
                .isGreaterThan(5 * LoadSimulation.CAPACITY_PER_SECOND * 99 / 100);
        assertThat(overload.get(HONEST).refused).isZero();
        assertThat(overload.get(HONEST).longestMs).isLessThanOrEqualTo(12);
        assertThat(overload.get(1).refused).isPositive();
        assertThat(overload.values()).allMatch(tally -> tally.slowestRefusalMs <= 120);
        assertThat(simulation.mostRunning()).isEqualTo(100);
        assertThat(after.values()).allMatch(tally -> tally.refused == 0 && tally.longestMs == 0);
    }

    @Test
    void whatTheLightLeaveIsSharedEquallyByTheHeavy() {
        Map<Integer, Integer> rates = Map.of(1, 2000, 2, 6000, 3, 25_000);
        simulation.run(2, rates);

        Map<Integer, Tally> tallies = simulation.run(10, rates);

        assertThat(tallies.get(1).refused).isZero();
        assertThat(tallies.get(2).done).isBetween(39_000, 41_000);
        assertThat(tallies.get(3).done).isBetween(39_000, 41_000);
    }

    @Test
    void aBurstWaitsAndIsNotRefused() {
        TestAdmission node = TestAdmission.with(Map.of("admission.slots", "10"));
        List<Pass> burst = admit(node, 1, Work.COMMIT, 900);

        for (int index = 0; index < burst.size(); index++) {
            assertThat(burst.get(index).turn()).isCompleted();
            burst.get(index).finish(Pass.Outcome.DONE, 0);
            node.advanceMs(index % 10 == 9 ? 10 : 0);
        }
    }

    @Test
    void postsThatWaitForEncodersKeepNoUploadOrPostWaiting() {
        TestAdmission node = TestAdmission.with(Map.of());
        IntStream.range(0, 100).forEach(post -> node.admission().admit(1 + post % 4, Work.INGEST, 4 << 20));

        assertThat(started(admit(node, 5, Work.STORE, 1))).isEqualTo(1);
        assertThat(started(admit(node, 5, Work.INGEST, 1))).isEqualTo(1);
    }

    @Test
    void aStepOfAnAcceptedJobWaitsOnAFullNodeAndIsNeverRefused() {
        TestAdmission node = TestAdmission.with(Map.of());
        node.run(2, Work.READ, 0, 1);
        node.advanceMs(200);
        node.run(1, Work.READ, 0, 1);
        node.advanceMs(200);
        List<Pass> flood = admit(node, 1, Work.LISTING, 100);

        CompletableFuture<Void> step =
                CompletableFuture.runAsync(() -> node.admission().runInTurn(1, () -> {}), Thread::startVirtualThread);

        await().during(Duration.ofMillis(100)).until(() -> !step.isDone());
        await().pollInterval(Duration.ofMillis(1)).until(() -> {
            node.run(2, Work.READ, 0, 1);
            node.advanceMs(500);
            return step.isDone();
        });
        assertThat(step).isCompleted();
        assertThat(started(flood)).isEqualTo(100);
    }

    @Test
    void aCrowdsLongRequestsKeepNoShortOneWaiting() {
        TestAdmission node = TestAdmission.with(Map.of());
        IntStream.rangeClosed(1, 300).forEach(tenant -> node.admission().admit(tenant, Work.DDL, 0));

        assertThat(started(admit(node, HONEST, Work.COMMIT, 50))).isEqualTo(50);
    }

    @Test
    void requestsThatAreStuckDoNotKeepTheirSlots() {
        TestAdmission node = TestAdmission.with(Map.of("admission.slots", "10"));
        List<Pass> stuck = admit(node, 1, Work.COMMIT, 10);
        List<Pass> later = admit(node, 2, Work.COMMIT, 20);
        assertThat(started(later)).isZero();

        node.advanceMs(60);
        stuck.forEach(pass -> pass.finish(Pass.Outcome.FAILED, 0));

        assertThat(started(later)).isEqualTo(10);
    }

    @Test
    void aShardTakesTenantsInTurnAndMaintenanceLessOften() {
        List<String> sent = new CopyOnWriteArrayList<>();
        List<CompletableFuture<ByteString>> replies = new CopyOnWriteArrayList<>();
        Groups shards =
                TestAdmission.with(Map.of("admission.slots", "1")).admission().sharing(new Recorder(sent, replies));
        for (String caller : "1111110002".split("")) {
            ByteString command = ByteString.copyFromUtf8(caller);
            var _ = caller.equals("0")
                    ? shards.propose(7, command)
                    : Admission.onBehalfOf(Integer.parseInt(caller), () -> shards.propose(7, command));
        }

        for (int index = 0; index < 10; index++) {
            int answered = index;
            await().until(() -> replies.size() > answered);
            replies.get(index).complete(ByteString.EMPTY);
        }

        assertThat(String.join("", sent)).isEqualTo("1102111010");
    }

    private static List<Pass> admit(TestAdmission node, int tenant, Work work, int count) {
        List<Pass> passes = new ArrayList<>();
        IntStream.range(0, count).forEach(_ -> passes.add(node.admission().admit(tenant, work, 0)));
        return passes;
    }

    private static long started(List<Pass> passes) {
        return passes.stream().filter(pass -> pass.turn().isDone()).count();
    }

    private record Recorder(List<String> sent, List<CompletableFuture<ByteString>> replies) implements Groups {
        @Override
        public CompletableFuture<ByteString> propose(int group, ByteString command) {
            CompletableFuture<ByteString> reply = new CompletableFuture<>();
            sent.add(command.toStringUtf8());
            replies.add(reply);
            return reply;
        }

        @Override
        public CompletableFuture<ByteString> query(int group, ByteString query) {
            return CompletableFuture.completedFuture(query);
        }

        @Override
        public Optional<String> leader(int group) {
            return Optional.empty();
        }

        @Override
        public Set<Integer> ledHere() {
            return Set.of();
        }
    }
}
