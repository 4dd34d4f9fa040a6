package io.tallyhouse.runtime.priority;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhouse.runtime.Scheduling;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;

class UploadThreadsTest {
    @Test
    void onlyTheyYieldAndOnlyOnceLongWorkDoes() {
        UploadThreads uploads = new UploadThreads();
        int usual = ownNiceness();
        try (ExecutorService thread = Executors.newSingleThreadExecutor()) {
            CompletableFuture.runAsync(uploads::addThisThread, thread).join();

            uploads.follow(false);
            assertThat(nicenessOf(thread)).isEqualTo(usual);

            uploads.follow(true);
            assertThat(nicenessOf(thread)).isEqualTo(Math.max(5, usual));
            assertThat(ownNiceness()).isEqualTo(usual);
        }
    }

    private static int nicenessOf(ExecutorService thread) {
        return CompletableFuture.supplyAsync(UploadThreadsTest::ownNiceness, thread)
                .join();
    }

    private static int ownNiceness() {
        return Scheduling.nicenessOf(0).orElseThrow();
    }
}
