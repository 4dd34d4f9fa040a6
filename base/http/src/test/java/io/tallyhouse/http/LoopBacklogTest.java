package io.tallyhouse.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.tallyhouse.transport.EventLoops;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class LoopBacklogTest {
    private static final int WAVE = 50;

    @Test
    void theLoopsOwnWorkAndALightTenantsPassAWave() throws InterruptedException {
        EventLoopGroup group = EventLoops.start("test", 1);
        EventLoop loop = group.next();
        LoopBacklog backlog = new LoopBacklog(loop);
        List<String> order = new CopyOnWriteArrayList<>();
        CountDownLatch left = new CountDownLatch(WAVE);

        loop.execute(() -> {
            for (int task = 0; task < WAVE; task++) {
                backlog.add(1, () -> {
                    // A whole slice.
                    Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(1));
                    order.add("heavy");
                    left.countDown();
                });
            }
            backlog.add(2, () -> order.add("light"));
            loop.execute(() -> order.add("own"));
        });

        assertThat(left.await(1, TimeUnit.MINUTES)).isTrue();
        assertThat(order.subList(0, 4)).contains("light", "own");
        group.shutdownGracefully(0, 1, TimeUnit.SECONDS).await();
    }
}
