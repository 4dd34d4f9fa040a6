package io.tallyhouse.catalog.table;

import static io.tallyhouse.catalog.table.EventsTable.assertRefused;
import static io.tallyhouse.catalog.table.EventsTable.draft;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.reflect.Reflection;
import io.tallyhouse.catalog.client.TableShards;
import io.tallyhouse.catalog.client.shard.ShardClient;
import io.tallyhouse.catalog.protocol.ShardSection;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.Futures;
import io.tallyhouse.model.catalog.Commits;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.Head;
import io.tallyhouse.model.catalog.Operation;
import io.tallyhouse.model.catalog.WriterPause;
import io.tallyhouse.replication.Groups;
import io.tallyhouse.runtime.Settings;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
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
    void copiesOfARestoreThatIsUnderWayJoinIt() {
        long wanted = table.append(table.data("a"));
        table.append(table.data("b"));
        AtomicInteger commands = new AtomicInteger();
        CompletableFuture<Void> answering = new CompletableFuture<>();
        Groups slow = Reflection.newProxy(Groups.class, (_, method, arguments) -> {
            if (method.getName().equals("propose")) {
                commands.incrementAndGet();
                answering.join();
            }
            return method.invoke(table.memory.groups(), arguments);
        });
        Commits commits = new TableShards(slow, () -> MemoryCatalog.SHARDS, table.memory.store(), Settings.DEFAULTS)
                .catalog()
                .commits();
        List<Long> answers = new CopyOnWriteArrayList<>();
        for (int copy = 0; copy < 3; copy++) {
            Thread sender = Thread.startVirtualThread(
                    () -> answers.add(commits.restore(table.ref, wanted, List.of(EventsTable.key("k")))
                            .getSnapshotId()));
            await().until(() -> sender.getState() == Thread.State.WAITING && commands.get() > 0);
        }
        int begun = commands.get();
        answering.complete(null);

        assertThat(begun).isEqualTo(1);
        await().untilAsserted(() -> assertThat(answers).containsExactly(3L, 3L, 3L));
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
        dieInPausedAttempt(1);

        table.memory.advance(Duration.ofSeconds(2));
        assertThat(table.append(table.data("a"))).isEqualTo(1);
    }

    @Test
    void soDoTheyIfItDiesInALaterAttempt() throws InterruptedException {
        dieInPausedAttempt(2);

        table.memory.advance(Duration.ofSeconds(2));
        assertThat(table.append(table.data("a"))).isEqualTo(1);
    }

    @Test
    void aSlowAnswerNeitherHoldsUpTheNextRenewalNorLengthensALease() throws InterruptedException {
        List<Duration> leases = new CopyOnWriteArrayList<>();
        CompletableFuture<Void> answering = new CompletableFuture<>();
        try (WriterPause pause = new WriterPause(duration -> {
            leases.add(duration);
            if (Thread.currentThread().isVirtual()) {
                answering.join();
            }
            return pauseWriters(duration);
        })) {
            try {
                pause.beforeAttempt();
                pause.beforeAttempt();
                Thread.sleep(3_000);
                pause.beforeAttempt();
                await().until(() -> leases.size() > 5);
            } finally {
                answering.complete(null);
            }
            pause.beforeAttempt();
        }

        assertThat(leases).allMatch(lease -> lease.toMillis() < 2_000).endsWith(Duration.ZERO);
    }

    @Test
    void aLiveRestoreKeepsItsPauseBeyondOneLeaseAndThenEndsIt() throws InterruptedException {
        FileEntry file = table.data("a");
        AtomicInteger leases = new AtomicInteger();
        try (WriterPause pause = new WriterPause(duration -> {
            if (leases.get() == 1) {
                table.memory.advance(Duration.ofSeconds(1));
            }
            Head head = pauseWriters(duration);
            leases.incrementAndGet();
            return head;
        })) {
            beginPausedAttempt(pause);
            await().until(() -> leases.get() > 1);

            table.memory.advance(Duration.ofSeconds(1));
            assertRefused(Failure.UNAVAILABLE, "being restored", () -> table.append(file));
        }

        assertThat(table.append(file)).isEqualTo(1);
    }

    private void dieInPausedAttempt(int attempt) throws InterruptedException {
        AtomicBoolean isDead = new AtomicBoolean();
        WriterPause neverClosed = new WriterPause(duration -> {
            if (isDead.get()) {
                throw Failure.UNAVAILABLE.because("the node is dead");
            }
            return pauseWriters(duration);
        });
        beginPausedAttempt(neverClosed);
        for (int begun = 1; begun < attempt; begun++) {
            followSlowAttempt(neverClosed);
        }
        isDead.set(true);
    }

    private Head pauseWriters(Duration duration) {
        return table.catalog.commits().pauseWriters(table.id, duration);
    }

    private static void beginPausedAttempt(WriterPause pause) throws InterruptedException {
        assertThat(pause.beforeAttempt()).isEmpty();
        assertThat(pause.beforeAttempt()).isEmpty();
        followSlowAttempt(pause);
    }

    /** The attempt before it is slow, so this one is given over two seconds. */
    private static void followSlowAttempt(WriterPause pause) throws InterruptedException {
        Thread.sleep(700);
        assertThat(pause.beforeAttempt()).isPresent();
    }
}
