package io.tallyhouse.replication.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.tallyhouse.replication.platform.Platform;
import io.tallyhouse.runtime.DiskHealth;
import io.tallyhouse.runtime.scheduler.Payer;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.Test;

class ReadExecutorTest {
    private final Queue<Runnable> waiting = new ArrayDeque<>();
    private long nowNanos;
    private final ReadExecutor readers = new ReadExecutor(Reflection.newProxy(
            Platform.class,
            (_, method, _) -> method.getName().equals("nanoTime") ? nowNanos : (Executor) waiting::add));

    @Test
    void aLongQueryThatWaitsForItsTurnIsNoSignOfABadDiskButOneThatHangsIs() {
        readers.executeFor(new Payer(1, true), () -> {
            assertThat(readers.areStalled()).isFalse();
            nowNanos += DiskHealth.BAD_AFTER.toNanos();
            assertThat(readers.areStalled()).isTrue();
        });
        nowNanos += DiskHealth.BAD_AFTER.toNanos();

        assertThat(readers.areStalled()).isFalse();
        waiting.remove().run();
        assertThat(readers.areStalled()).isFalse();
    }
}
