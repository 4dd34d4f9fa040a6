package io.tallyhouse.runtime.scheduler;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tallyhouse.model.Futures;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The scheduler with its real threads. */
class SchedulerTest {
    private static final Duration SOON = Duration.ofSeconds(30);
    private static final WorkLine HEAVY = new WorkLine(1, "listing");
    private static final WorkLine LIGHT = new WorkLine(2, "listing");

    private final AtomicLong nanos = new AtomicLong();
    /** It has one place, and no slice overruns until the test moves the clock. */
    private final Scheduler frozen = new Scheduler(1, nanos::get);

    private final CompletableFuture<Void> release = new CompletableFuture<>();
    private final AtomicInteger begun = new AtomicInteger();

    @AfterEach
    void endJobs() {
        release.complete(null);
    }

    @Test
    void aJobThatWaitsHoldsNoPlace() {
        List<CompletableFuture<Integer>> waiting = submit(10, this::waitForRelease);

        await().until(() -> begun.get() == 10);
        assertThat(frozen.submit(LIGHT, Payer::current)).succeedsWithin(SOON).isEqualTo(new Payer(2, true));
        assertThat(waiting).noneMatch(CompletableFuture::isDone);
    }

    @Test
    void jobsThatHaveSteppedAsideKeepNoOtherFromBeginning() {
        submit(500, () -> {
            Scheduler.stepAside();
            return waitForRelease();
        });

        await().atMost(SOON).until(() -> begun.get() == 500);
    }

    @Test
    void aJobThatComputesGivesWayAfterItsSliceAndIsCharged() {
        CompletableFuture<Integer> endless = frozen.submit(HEAVY, () -> computeUntilRelease(Scheduler::giveWay));
        await().until(() -> begun.get() == 1);

        CompletableFuture<Integer> other = frozen.submit(LIGHT, () -> 7);

        await().during(Duration.ofMillis(100)).until(() -> !other.isDone());
        nanos.set(RunQueue.OVERRUN_NANOS - 1);
        assertThat(other).succeedsWithin(SOON).isEqualTo(7);
        assertThat(endless).isNotDone();
        frozen.tick(false);
        await().untilAsserted(() -> assertThat(frozen.status().cpuNanos()).isGreaterThan(RunQueue.SLICE_NANOS));
    }

    @Test
    void aJobThatNeverGivesWayHoldsUpOnlyItsOwnLine() {
        submit(5, () -> computeUntilRelease(Thread::onSpinWait));
        await().until(() -> begun.get() == 1);

        CompletableFuture<Integer> other = frozen.submit(LIGHT, () -> 7);
        nanos.set(RunQueue.OVERRUN_NANOS);

        assertThat(other).succeedsWithin(SOON).isEqualTo(7);
        assertThat(begun).hasValue(1);
    }

    @Test
    void aLocksNextOwnerDoesNotWaitForItsLinesTurn() {
        ReentrantLock lock = new ReentrantLock();
        CompletableFuture<Integer> nextOwner;
        lock.lock();
        try {
            nextOwner = frozen.submit(HEAVY, () -> holding(lock, () -> 7));
            await().until(lock::hasQueuedThreads);
            submit(1, () -> computeUntilRelease(Thread::onSpinWait));
            await().until(() -> begun.get() == 1);
            nanos.set(RunQueue.OVERRUN_NANOS);
        } finally {
            lock.unlock();
        }

        assertThat(nextOwner).succeedsWithin(SOON).isEqualTo(7);
    }

    @Test
    void onlyJobsThatHaveNotBegunAreRefusedAndOnlyInALineThatIsLate() {
        List<CompletableFuture<Integer>> jobs = submit(500, this::waitForRelease);
        nanos.addAndGet(Duration.ofSeconds(31).toNanos());

        assertThat(frozen.submit(HEAVY, this::waitForRelease))
                .failsWithin(SOON)
                .withThrowableThat()
                .withMessageContaining("has had its share");
        assertThat(frozen.submit(HEAVY, this::waitForRelease)).isCompletedExceptionally();
        assertThat(frozen.proceed(HEAVY, () -> 7)).succeedsWithin(SOON);
        assertThat(frozen.submit(LIGHT, () -> 7)).succeedsWithin(SOON);
        assertThat(jobs).noneMatch(CompletableFuture::isDone);

        nanos.addAndGet(Duration.ofSeconds(30).toNanos());
        frozen.tick(true);
        assertThat(jobs.getLast()).failsWithin(SOON).withThrowableThat().withMessageContaining("has had its share");
        release.complete(null);
        await().until(() -> jobs.stream().allMatch(CompletableFuture::isDone));
        assertThat(jobs)
                .filteredOn(job -> !job.isCompletedExceptionally())
                .isNotEmpty()
                .hasSize(begun.get());
    }

    @Test
    void nobodyWaitsForACarrierThatHasLostItsCoreWhileItHadTheQueue() {
        CompletableFuture<Void> lostItsCore = new CompletableFuture<>();
        Scheduler scheduler = new Scheduler(1, () -> {
            if (Thread.currentThread().getName().startsWith("long-work-") && lostItsCore.complete(null)) {
                release.join();
            }
            return 0;
        });
        CompletableFuture<Integer> first = scheduler.submit(HEAVY, () -> 6);
        assertThat(lostItsCore).succeedsWithin(SOON);

        CompletableFuture<CompletableFuture<Integer>> handedOver = CompletableFuture.supplyAsync(() -> {
            scheduler.tick(false);
            return scheduler.submit(LIGHT, () -> 7);
        });

        assertThat(handedOver).succeedsWithin(SOON);
        release.complete(null);
        assertThat(first).succeedsWithin(SOON).isEqualTo(6);
        assertThat(handedOver.join()).succeedsWithin(SOON).isEqualTo(7);
    }

    @Test
    void jobsThatShareLocksAndStartThreadsAndJobsAllEnd() {
        Scheduler scheduler = new Scheduler(3, System::nanoTime);
        ReentrantLock lock = new ReentrantLock();
        Supplier<Integer> step = () -> {
            synchronized (this) {
                LockSupport.parkNanos(1);
            }
            Scheduler.giveWay();
            return holding(lock, begun::incrementAndGet);
        };

        List<CompletableFuture<Integer>> jobs = IntStream.range(0, 1000)
                .mapToObj(job -> scheduler.submit(new WorkLine(job % 7, "mixed"), () -> {
                    CompletableFuture<Integer> child = CompletableFuture.supplyAsync(step, Thread::startVirtualThread);
                    return step.get() + Futures.await(scheduler.proceed(HEAVY, step)) + child.join();
                }))
                .toList();

        jobs.forEach(job -> assertThat(job).succeedsWithin(SOON));
        assertThat(begun).hasValue(3000);
    }

    private List<CompletableFuture<Integer>> submit(int count, Supplier<Integer> work) {
        return IntStream.range(0, count)
                .mapToObj(_ -> frozen.submit(HEAVY, work))
                .toList();
    }

    private int waitForRelease() {
        begun.incrementAndGet();
        release.join();
        return 0;
    }

    private int computeUntilRelease(Runnable step) {
        begun.incrementAndGet();
        while (!release.isDone()) {
            step.run();
        }
        return 0;
    }

    private static int holding(ReentrantLock lock, Supplier<Integer> work) {
        lock.lock();
        try {
            return work.get();
        } finally {
            lock.unlock();
        }
    }
}
