package io.tallyhouse.catalog.table;

import static io.tallyhouse.catalog.table.EventsTable.assertRefused;
import static io.tallyhouse.catalog.table.EventsTable.draft;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhouse.catalog.ShardSection;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.Futures;
import io.tallyhouse.model.KnownBug;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.Operation;
import io.tallyhouse.model.catalog.WriterPause;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BusyRestoreTest {
    private final EventsTable table = new EventsTable(Map.of("history.expire.max-snapshots-to-keep", "1000000"));

    @Test
    void aStagedRestoreLandsUnderAStreamOfAppendsWhichAllSucceed() throws InterruptedException {
        long wanted = table.append(table.data("kept"), table.data("removed"));
        table.commitAfterReading(wanted, draft(Operation.DELETE, List.of(), "removed"));
        table.append(IntStream.range(0, 2_000)
                .mapToObj(number -> table.data("bad" + number))
                .toArray(FileEntry[]::new));
        AtomicBoolean stop = new AtomicBoolean();
        CountDownLatch busy = new CountDownLatch(100);
        CompletableFuture<Integer> appends = CompletableFuture.supplyAsync(
                () -> {
                    int count = 0;
                    for (; !stop.get(); count++) {
                        table.append(table.data("stream" + count));
                        busy.countDown();
                    }
                    return count;
                },
                Thread.ofPlatform()::start);
        busy.await();

        long restored;
        try {
            restored = table.catalog
                    .commits()
                    .restore(table.ref, wanted, List.of())
                    .getSnapshotId();
        } finally {
            stop.set(true);
        }

        assertThat(table.paths(restored)).containsExactlyInAnyOrder("kept", "removed");
        assertThat(Futures.await(appends) + 4L).isEqualTo(table.head().getSnapshotId());
    }

    @Test
    void thePauseOfARestoreThatDiedEndsByItself() {
        Futures.await(table.memory
                .groups()
                .propose(
                        table.id.shard(),
                        ShardSection.TABLES.address(ShardClient.command(ShardClient.target(table.id))
                                .setPauseWritersMs(2_000)
                                .build()
                                .toByteString())));
        FileEntry file = table.data("a");
        assertRefused(Failure.UNAVAILABLE, "being restored", () -> table.append(file));

        table.memory.advance(Duration.ofSeconds(2));
        assertThat(table.append(file)).isEqualTo(1);
    }

    @Test
    void commitsResumeWithinTwoSecondsOfTheDeathOfASlowRestore() throws InterruptedException {
        WriterPause neverClosed =
                new WriterPause(duration -> table.catalog.commits().pauseWriters(table.id, duration));
        assertThat(neverClosed.beforeAttempt()).isEmpty();
        assertThat(neverClosed.beforeAttempt()).isEmpty();
        Thread.sleep(700);
        assertThat(neverClosed.beforeAttempt()).isPresent();

        table.memory.advance(Duration.ofSeconds(2));
        KnownBug.stillFails("being restored", () -> table.append(table.data("a")));
    }
}
