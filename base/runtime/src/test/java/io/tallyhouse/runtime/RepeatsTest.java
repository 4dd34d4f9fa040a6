package io.tallyhouse.runtime;

import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class RepeatsTest {
    @Test
    @Timeout(60)
    void stepsGoOnAfterAnExceptionAndAfterAnError() throws InterruptedException {
        CountDownLatch steps = new CountDownLatch(3);
        try (ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor()) {
            Repeats.every(Duration.ofMillis(1), timer, "count", () -> {
                steps.countDown();
                if (steps.getCount() == 2) {
                    throw new IllegalStateException("planted");
                } else if (steps.getCount() == 1) {
                    throw new InternalError("planted");
                }
            });

            steps.await();
        }
    }
}
