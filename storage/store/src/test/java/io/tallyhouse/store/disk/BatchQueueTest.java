package io.tallyhouse.store.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class BatchQueueTest {
    private static final Duration NEVER = Duration.ofHours(1);
    private static final Duration PATIENCE = Duration.ofSeconds(30);
    private static final Duration A_WHILE = Duration.ofMillis(100);

    @Test
    void anUnhurriedChangeRidesWithTheNextOne() {
        BatchQueue<String> queue = new BatchQueue<>(Duration.ZERO, NEVER);
        queue.add("third copy", 0);
        CompletableFuture<List<String>> batch = take(queue);
        assertThat(batch).failsWithin(A_WHILE);

        queue.add("vote", 1);

        assertThat(batch).succeedsWithin(PATIENCE).isEqualTo(List.of("third copy", "vote"));
    }

    @Test
    void orGoesAloneAfterItsWait() {
        BatchQueue<String> queue = new BatchQueue<>(Duration.ZERO, Duration.ofMillis(1));
        CompletableFuture<List<String>> batch = take(queue);
        assertThat(batch).failsWithin(A_WHILE);

        queue.add("third copy", 0);

        assertThat(batch).succeedsWithin(PATIENCE).isEqualTo(List.of("third copy"));
    }

    @Test
    void onlyASharedBatchDelaysTheNext() {
        BatchQueue<Integer> queue = new BatchQueue<>(NEVER, NEVER);
        for (List<Integer> batch : List.of(List.of(1), List.of(2), List.of(3, 4))) {
            batch.forEach(change -> queue.add(change, 1));
            assertThat(take(queue)).succeedsWithin(PATIENCE).isEqualTo(batch);
        }

        queue.add(5, 1);

        CompletableFuture<List<Integer>> delayed = take(queue);
        assertThat(delayed).failsWithin(A_WHILE);

        // Until so many wait that they pay for a sync.
        queue.add(6, 100);

        assertThat(delayed).succeedsWithin(PATIENCE).isEqualTo(List.of(5, 6));
    }

    private static <T> CompletableFuture<List<T>> take(BatchQueue<T> queue) {
        return CompletableFuture.supplyAsync(queue::take, Thread::startVirtualThread);
    }
}
