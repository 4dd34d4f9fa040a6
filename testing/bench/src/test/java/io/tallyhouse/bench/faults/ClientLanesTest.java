package io.tallyhouse.bench.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhouse.bench.load.Zipf;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ClientLanesTest {
    @Test
    void noClientGetsMuchMoreThanItsShareOfAnUnevenLoad() {
        ClientLanes lanes = new ClientLanes(5_000, 15_000);
        Zipf tables = new Zipf(15_000, 0.8);
        SplittableRandom random = new SplittableRandom(1);
        int[] writes = new int[lanes.count()];

        IntStream.range(0, 5_000).forEach(_ -> writes[lanes.of(tables.draw(random))]++);

        assertThat(IntStream.of(writes)).hasSize(5).allMatch(count -> count < 1_250);
    }

    @Test
    void aFullLaneBeginsNoWriteUntilOneHasEndedAndHoldsUpNoOtherLane() throws InterruptedException {
        ClientLanes lanes = new ClientLanes(2_000, 2);
        CountDownLatch begun = new CountDownLatch(ClientLanes.PLACES);
        Semaphore answers = new Semaphore(0);
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            for (int write = 0; write < ClientLanes.PLACES; write++) {
                threads.execute(() -> lanes.run(0, Duration.ZERO, () -> {
                    begun.countDown();
                    answers.acquireUninterruptibly();
                }));
            }
            try {
                begun.await();
                assertThat(lanes.run(0, Duration.ZERO, () -> {})).isFalse();
                assertThat(lanes.run(1, Duration.ZERO, () -> {})).isTrue();
            } finally {
                answers.release(ClientLanes.PLACES);
            }
        }

        assertThat(lanes.run(0, Duration.ZERO, () -> {})).isTrue();
    }
}
