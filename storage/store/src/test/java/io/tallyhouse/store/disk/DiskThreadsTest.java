package io.tallyhouse.store.disk;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhouse.runtime.DiskHealth;
import io.tallyhouse.runtime.Scheduling;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DiskThreadsTest {
    @Test
    void aTenantThatFloodsTheDiskIsRefusedWhileAnotherGoesAhead() {
        CompletableFuture<Void> diskAnswers = new CompletableFuture<>();
        AtomicInteger done = new AtomicInteger();
        try (DiskThreads threads = new DiskThreads("test", 1, Scheduling.PROMPT, new DiskHealth(System::nanoTime))) {
            var _ = threads.run(0, diskAnswers::join);
            List<CompletableFuture<Integer>> flood = IntStream.range(0, 100)
                    .mapToObj(_ -> threads.run(1, Blocks.CHUNK_BYTES, done::getAndIncrement))
                    .toList();

            CompletableFuture<Integer> light = threads.run(2, Blocks.CHUNK_BYTES, done::getAndIncrement);
            diskAnswers.complete(null);

            assertThat(light.join()).isEqualTo(1);
            assertThat(flood.getLast()).isCompletedExceptionally();
        }
    }
}
