package io.tallyhouse.runtime.priority;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import io.tallyhouse.runtime.ChildJvm;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class LongWorkThreadsTest {
    private final int usual = niceness();
    private final AtomicBoolean yields = new AtomicBoolean(true);
    private final LongWorkThreads threads = new LongWorkThreads("test", yields::get);

    @Test
    void workThatAYieldingThreadHandsOnGetsTheUsualPriorityBack() {
        List<Integer> seen = CompletableFuture.supplyAsync(
                        () -> {
                            yields.set(false);
                            return List.of(
                                    niceness(),
                                    CompletableFuture.supplyAsync(LongWorkThreadsTest::niceness, threads)
                                            .join());
                        },
                        threads)
                .join();

        assertThat(seen).containsExactly(Math.max(10, usual), usual);
    }

    @Test
    void aChildThatAYieldingThreadStartsHasTheUsualPriority() {
        String stat = CompletableFuture.supplyAsync(
                        () -> {
                            try {
                                Process child = ChildJvm.start(new ProcessBuilder("cat", "/proc/self/stat"));
                                return new String(child.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
                            } catch (IOException problem) {
                                throw new UncheckedIOException(problem);
                            }
                        },
                        threads)
                .join();

        assertThat(nicenessIn(stat)).isEqualTo(usual);
    }

    private static int niceness() {
        try {
            return nicenessIn(Files.readString(Path.of("/proc/thread-self/stat")));
        } catch (IOException problem) {
            throw new UncheckedIOException(problem);
        }
    }

    private static int nicenessIn(String stat) {
        return Integer.parseInt(Splitter.on(' ')
                .splitToList(stat.substring(stat.lastIndexOf(')')))
                .get(17));
    }
}
