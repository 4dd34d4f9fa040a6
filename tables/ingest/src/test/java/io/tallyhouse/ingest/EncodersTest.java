package io.tallyhouse.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.base.Ticker;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.runtime.FairSlots;
import io.tallyhouse.runtime.Patience;
import io.tallyhouse.runtime.scheduler.Payer;
import io.tallyhouse.runtime.scheduler.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EncodersTest {
    @ParameterizedTest
    @CsvSource({"1, 12", "50, 1"})
    void backfillsOfFourTenantsDoNotDelayAFifth(long mebibytes, int atOnce) {
        CompletableFuture<Void> stored = new CompletableFuture<>();
        AtomicInteger storing = new AtomicInteger();
        try (Encoders encoders = new Encoders(16, new Scheduler())) {
            List<CompletableFuture<Integer>> backfills = IntStream.range(0, 32)
                    .mapToObj(post -> start(encoders, post % 4, memory -> {
                        memory.use(mebibytes << 20);
                        storing.incrementAndGet();
                        stored.join();
                        return post;
                    }))
                    .toList();
            await().until(() -> storing.get() >= atOnce);

            assertThat(start(encoders, 5, _ -> 7))
                    .succeedsWithin(Duration.ofSeconds(30))
                    .isEqualTo(7);

            stored.complete(null);
            assertThat(backfills.stream().mapToInt(CompletableFuture::join))
                    .isEqualTo(IntStream.range(0, 32).boxed().toList());
            assertThat(storing).hasValue(32);
        }
    }

    @Test
    void aTaskThatComesAfterTheStopIsToldToTryAgain() {
        Encoders encoders = new Encoders(1, new Scheduler());
        encoders.close();

        assertThatThrownBy(() -> encoders.run(1, _ -> 7))
                .isInstanceOfSatisfying(
                        RequestException.class,
                        refusal -> assertThat(refusal.failure()).isEqualTo(Failure.UNAVAILABLE));
    }

    @Test
    void aTaskThatMayWaitNoLongerIsRefusedAndKeepsNoPlace() {
        CompletableFuture<Integer> began = new CompletableFuture<>();
        CompletableFuture<Integer> release = new CompletableFuture<>();
        try (Encoders encoders = new Encoders(1, new Scheduler())) {
            var _ = start(encoders, 1, _ -> began.complete(0) ? release.join() : 0);
            began.join();

            assertThat(CompletableFuture.supplyAsync(
                            () -> new Patience(() -> false, () -> true).call(() -> encoders.run(1, _ -> 7)),
                            Thread::startVirtualThread))
                    .failsWithin(Duration.ofSeconds(20))
                    .withThrowableThat()
                    .withMessageContaining("could not begin the post in time");
            release.complete(0);
            assertThat(start(encoders, 2, _ -> 7)).succeedsWithin(Duration.ofSeconds(30));
        }
    }

    @Test
    void aRunningTaskIsRefusedBeforeAStopCutsItOff() {
        try (Encoders encoders = new Encoders(1, new Scheduler())) {
            assertThatThrownBy(() -> new Patience(() -> false, () -> false)
                            .call(() -> encoders.run(1, memory -> {
                                memory.use(2 << 20);
                                return 7;
                            })))
                    .hasMessageContaining("this node is stopping");
        }
    }

    @Test
    void aTaskIsItsTenantsLongWork() {
        try (Encoders encoders = new Encoders(1, new Scheduler())) {
            Payer payer = encoders.run(7, _ -> Payer.current());

            assertThat(payer).isEqualTo(new Payer(7, true));
        }
    }

    @Test
    void tenantsTakeTurnsHoweverManyTasksEachHas() {
        FairSlots places = new FairSlots(1);
        List<Integer> order = new ArrayList<>();
        for (int tenant : List.of(1, 1, 1, 1, 2, 2, 3)) {
            var _ = places.take(tenant).thenRun(() -> order.add(tenant));
        }
        for (int task = 0; task < 7; task++) {
            places.giveBack(order.get(task));
        }

        assertThat(order).containsExactly(1, 1, 2, 3, 1, 2, 1);
    }

    @Test
    void aLongTaskGivesUpTheLargeAllowanceOnlyForAnotherTenant() {
        AtomicLong nanos = new AtomicLong();
        AtomicInteger steps = new AtomicInteger();
        Ticker clock = new Ticker() {
            @Override
            public long read() {
                return nanos.get();
            }
        };
        try (Encoders encoders = new Encoders(2, new Scheduler(), clock)) {
            CompletableFuture<Integer> endless = start(encoders, 1, memory -> {
                memory.use(50 << 20);
                nanos.addAndGet(Duration.ofMinutes(1).toNanos());
                while (true) {
                    memory.giveWayIfOverdue();
                    steps.incrementAndGet();
                }
            });
            await().until(() -> steps.get() > 100);

            assertThat(start(encoders, 2, memory -> {
                        memory.use(50 << 20);
                        return 7;
                    }))
                    .succeedsWithin(Duration.ofSeconds(30));
            assertThat(endless)
                    .failsWithin(Duration.ofSeconds(30))
                    .withThrowableThat()
                    .withMessageContaining("while others waited");
        }
    }

    @Test
    void anotherTenantsLargeTaskRunsBetweenTwoLotsAndNeverBesideOne() {
        AtomicInteger lotsHeld = new AtomicInteger();
        AtomicInteger lots = new AtomicInteger();
        CompletableFuture<Void> otherIsDone = new CompletableFuture<>();
        try (Encoders encoders = new Encoders(1, new Scheduler())) {
            CompletableFuture<Integer> backfill = start(encoders, 1, memory -> {
                while (!otherIsDone.isDone()) {
                    memory.useInTurns(200 << 20);
                    lotsHeld.incrementAndGet();
                    lots.incrementAndGet();
                    LockSupport.parkNanos(1_000_000);
                    lotsHeld.decrementAndGet();
                    memory.useInTurns(-200 << 20);
                }
                return 1;
            });
            await().until(() -> lots.get() > 0);

            assertThat(start(encoders, 2, memory -> {
                        memory.use(50 << 20);
                        return lotsHeld.get();
                    }))
                    .succeedsWithin(Duration.ofSeconds(60))
                    .isEqualTo(0);
            otherIsDone.complete(null);
            assertThat(backfill).succeedsWithin(Duration.ofSeconds(30));
        }
    }

    private static CompletableFuture<Integer> start(
            Encoders encoders, int tenant, Function<Encoders.Allowance, Integer> task) {
        return CompletableFuture.supplyAsync(() -> encoders.run(tenant, task), Thread::startVirtualThread);
    }
}
