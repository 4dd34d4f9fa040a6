package io.tallyhouse.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class LargeWorkTest {
    private final LargeWork work = new LargeWork(4);
    private final CompletableFuture<Void> done = new CompletableFuture<>();
    private final List<Thread> tasks = new ArrayList<>();

    @Test
    void twoTenantsLeaveAPlaceForAThird() throws InterruptedException {
        for (int tenant : List.of(1, 1, 1, 2, 2, 2)) {
            startUntilItWaits(tenant);
        }
        try (LargeWork.Place place = work.placeFor(3)) {
            assertThat(CompletableFuture.runAsync(place::take)).succeedsWithin(Duration.ofSeconds(30));
        } finally {
            done.complete(null);
        }
        for (Thread task : tasks) {
            assertThat(task.join(Duration.ofSeconds(30))).isTrue();
        }
    }

    private void startUntilItWaits(int tenant) throws InterruptedException {
        Thread task = Thread.ofPlatform().start(() -> {
            try (LargeWork.Place place = work.placeFor(tenant)) {
                place.take();
                done.join();
            }
        });
        tasks.add(task);
        while (task.getState() != Thread.State.WAITING) {
            assertThat(task.join(Duration.ofMillis(1))).isFalse();
        }
    }
}
