package io.tallyhouse.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallyhouse.model.RequestException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class PacerTest {
    /** It pays for 100 creates a second. */
    private static final double CORES = 0.4;

    private static final int TICKS_PER_SECOND = 50;
    private static final int CALLERS = 300;
    private static final int HONEST = 1000;

    private final AtomicLong nanos = new AtomicLong();
    private final Pacer pacer = new Pacer(Bulk.DDL, CORES, nanos::get);

    @ParameterizedTest
    @ValueSource(ints = {1, 3, CALLERS})
    void aCrowdGetsWhatOneTenantWouldEvenlySpacedAndDelaysNoNewcomer(int tenants) {
        List<CompletableFuture<Void>> turns = new ArrayList<>();
        IntStream.range(0, CALLERS).forEach(caller -> turns.add(pacer.enter(caller % tenants, 1)));
        List<Integer> startedByTick = new ArrayList<>();
        for (int tick = 0; tick < 30 * TICKS_PER_SECOND; tick++) {
            tick();
            int started = 0;
            for (int caller = 0; caller < CALLERS; caller++) {
                if (turns.get(caller).isDone()) {
                    turns.get(caller).join();
                    started++;
                    turns.set(caller, pacer.enter(caller % tenants, 1));
                }
            }
            startedByTick.add(started);
        }

        List<Integer> settled = startedByTick.subList(10 * TICKS_PER_SECOND, startedByTick.size());
        assertThat(settled.stream().mapToInt(Integer::intValue).sum()).isBetween(1900, 2100);
        assertThat(Collections.max(settled)).isLessThanOrEqualTo(4);
        assertThat(pacer.enter(HONEST, 1)).isCompleted();
    }

    @Test
    void aTenantDeepInDebtIsRefusedAtOnceAndToldHowLong() {
        assertThat(pacer.enter(1, 1)).isCompleted();
        pacer.chargeLate(1, 999);

        assertThatThrownBy(() -> pacer.check(1))
                .isInstanceOfSatisfying(
                        RequestException.class,
                        refusal ->
                                assertThat(OverLimit.retryAfterSeconds(refusal)).isBetween(9L, 10L))
                .hasMessageContaining("its share of DDL");
        IntStream.range(0, 10 * TICKS_PER_SECOND).forEach(_ -> tick());
        assertThat(pacer.enter(1, 1)).isCompleted();
    }

    @Test
    void nothingWaitsForMoreThanFiveSeconds() {
        List<CompletableFuture<Void>> turns =
                IntStream.range(0, 1000).mapToObj(_ -> pacer.enter(1, 1)).toList();

        IntStream.rangeClosed(0, 5 * TICKS_PER_SECOND).forEach(_ -> tick());

        assertThat(turns.get(500)).isCompleted();
        assertThat(turns.getLast()).isCompletedExceptionally();
        assertThat(pacer.waiting()).isZero();
    }

    @ParameterizedTest
    @EnumSource(names = {"COMMIT", "ENGINE_COMMIT", "INGEST"})
    void onlyOtherTenantsCommitsPaceATenantAndOnlyInThatKindOfWork(Work othersWork) {
        TestNode node = TestNode.with(Map.of("admission.bulk-percent", "1", "limit.reads", "1000000000"));
        node.run(1, Work.COMMIT, 0, 1);
        list(node, 1);
        list(node, 1);
        assertThat(Admission.onBehalfOf(1, node.admission()::othersCommit)).isFalse();

        node.run(2, othersWork, 0, 1);
        list(node, 1);

        assertThatThrownBy(() -> list(node, 1)).hasMessageContaining("its share of listings");
        assertThat(Admission.onBehalfOf(1, node.admission()::othersCommit)).isTrue();
        List.of(Work.COMMIT, Work.READ, Work.DDL, Work.RESTORE)
                .forEach(work ->
                        assertThat(node.admission().admit(1, work, 0).turn()).isCompleted());
        list(node, 3);
        node.set(1, Limit.READS, 2_000_000_000);
        list(node, 1);
    }

    @Test
    void repliesToAStormOfRejectedCommitsAreSpacedOutAndNoOthersAre() {
        TestNode node = TestNode.with(Map.of());
        assertThat(holdsMs(node, 1, Pass.Outcome.REJECTED, 200)).containsOnly(0L);

        assertThat(holdsMs(node, 2, Pass.Outcome.REJECTED, 50)).containsOnly(0L);
        List<Long> holds = holdsMs(node, 2, Pass.Outcome.REJECTED, 500);

        assertThat(holds.subList(0, 100)).isSorted().doesNotHaveDuplicates();
        assertThat(holds.getLast()).isEqualTo(2000);
        assertThat(holdsMs(node, 2, Pass.Outcome.DONE, 1)).containsOnly(0L);
        node.advanceMs(2100);
        assertThat(holdsMs(node, 2, Pass.Outcome.REJECTED, 1)).containsOnly(0L);
    }

    private void tick() {
        nanos.addAndGet(1_000_000_000 / TICKS_PER_SECOND);
        pacer.tick(CORES);
    }

    private static void list(TestNode node, int tenant) {
        Pass pass = node.admission().admit(tenant, Work.LISTING, 0);
        assertThat(pass.turn()).isCompleted();
        pass.finish(Pass.Outcome.DONE, 1L << 32);
    }

    private static List<Long> holdsMs(TestNode node, int tenant, Pass.Outcome outcome, int commits) {
        return IntStream.range(0, commits)
                .mapToObj(_ -> node.admission().admit(tenant, Work.COMMIT, 0).finish(outcome, 0) / 1_000_000)
                .toList();
    }
}
