package io.tallyhouse.tests;

import static io.tallyhouse.harness.TestCluster.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.base.Throwables;
import io.tallyhouse.client.CheckTotals;
import io.tallyhouse.client.Commit;
import io.tallyhouse.client.Table;
import io.tallyhouse.client.Tenant;
import io.tallyhouse.harness.Clicks;
import io.tallyhouse.harness.TestCluster;
import io.tallyhouse.harness.TestNode;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.Futures;
import io.tallyhouse.model.RequestException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.expressions.Expressions;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Writers, pinned readers and the audit run without a pause while every node, and so every worker, is struck in turn. */
class CompactionIT {
    private static final int TABLES = 4;
    private static final int COMMITS_PER_PHASE = 70;

    @RegisterExtension
    final TestCluster cluster = new TestCluster(3)
            .with("orphan.grace-seconds", 30)
            .with("maintenance.lease-seconds", 3)
            .with("maintenance.poll-ms", 200)
            .with("compaction.quiet-seconds", 2);

    private final List<CompletableFuture<Void>> loops = new ArrayList<>();
    private volatile boolean stopping;

    /** @param acknowledged its rows have the ids below this */
    private record Written(Table table, AtomicLong acknowledged) {}

    @AfterEach
    void stop() {
        stopping = true;
    }

    @Test
    void everyReadIsRightWhileNodesFailAndOnlyLiveFilesAreLeft() throws Exception {
        Tenant tenant = cluster.client().tenant(cluster.newTenant());
        List<Written> tables = IntStream.range(0, TABLES)
                .mapToObj(number -> tenant.createTable(
                        TableIdentifier.of(Clicks.NAMESPACE, "events" + number),
                        Clicks.SCHEMA,
                        PartitionSpec.unpartitioned(),
                        Map.of("history.expire.max-snapshots-to-keep", "2")))
                .map(table -> new Written(table, new AtomicLong()))
                .toList();
        for (Written each : tables) {
            repeat(() -> append(each));
            repeat(() -> read(each));
        }
        repeat(this::check);

        for (TestNode node : cluster.nodes()) {
            awaitCommits(tables);
            node.kill();
            awaitCommits(tables);
            cluster.restartAndSettle();
        }
        TestNode paused = cluster.leaderOf(tables.getFirst().table());
        paused.pause();
        awaitCommits(tables);
        paused.resume();
        cluster.restartAndSettle();
        stopping = true;
        loops.forEach(Futures::await);

        for (Written each : tables) {
            assertThat(each.table().head().totalDataFiles())
                    .isLessThan(each.acknowledged().get() / 2);
            assertThat(Clicks.readIds(each.table())).hasSize(each.acknowledged().intValue());
            read(each);
        }
        await().atMost(PATIENCE).untilAsserted(() -> {
            long retained = tables.stream()
                    .mapToLong(each -> retainedFiles(each.table()))
                    .sum();
            assertThat(check().objects()).isEqualTo(retained);
        });
    }

    private static void append(Written each) {
        Commit commit = Commit.append(
                persist(() -> each.table().write(Clicks.rows(each.acknowledged().get()))));
        persist(() -> each.table().commit(commit));
        each.acknowledged().incrementAndGet();
    }

    /** A reader sees each row that was acknowledged before it began, once, and no gap. */
    private static void read(Written each) {
        long before = each.acknowledged().get();
        List<Long> ids;
        try {
            ids = persist(() -> Clicks.readIds(each.table()));
        } catch (RequestException refusal) {
            throw new AssertionError("a pinned read was refused", refusal);
        }
        assertThat(ids.stream().sorted())
                .isEqualTo(LongStream.range(0, Math.max(before, ids.size()))
                        .boxed()
                        .toList());
    }

    private CheckTotals check() {
        List<CheckTotals.Problem> problems = new ArrayList<>();
        CheckTotals totals = persist(() -> cluster.admin().check(problems::add));
        assertThat(problems).isEmpty();
        return totals;
    }

    private static long retainedFiles(Table table) {
        return table.snapshots()
                .flatMap(snapshot -> pathsOf(table, snapshot.snapshotId()))
                .distinct()
                .count();
    }

    /** Nothing pins it, so a last compaction may expire it meanwhile. Only then does the caller count again. */
    private static Stream<String> pathsOf(Table table, long snapshotId) {
        try {
            return table.files(snapshotId, Expressions.alwaysTrue()).paths().stream();
        } catch (RequestException refusal) {
            if (refusal.failure() != Failure.EXPIRED
                    || table.snapshots().anyMatch(retained -> retained.snapshotId() == snapshotId)) {
                throw refusal;
            }
            throw new AssertionError("a snapshot expired while the retained files were counted", refusal);
        }
    }

    private void awaitCommits(List<Written> tables) {
        List<Long> wanted = tables.stream()
                .map(each -> each.acknowledged().get() + COMMITS_PER_PHASE)
                .toList();
        await().atMost(PATIENCE).until(() -> {
            loops.stream().filter(CompletableFuture::isDone).forEach(Futures::await);
            return IntStream.range(0, TABLES)
                    .allMatch(index -> tables.get(index).acknowledged().get() >= wanted.get(index));
        });
    }

    private void repeat(Runnable step) {
        Runnable loop = () -> {
            while (!stopping) {
                step.run();
            }
        };
        loops.add(CompletableFuture.runAsync(loop, Thread.ofPlatform().daemon()::start));
    }

    /** A fault may delay a call or hide its outcome; any other failure is a wrong answer. */
    private static <T> T persist(Callable<T> call) {
        return await().atMost(PATIENCE)
                .pollInSameThread()
                .dontCatchUncaughtExceptions()
                .pollDelay(Duration.ofMillis(5))
                .ignoreExceptionsMatching(thrown -> Throwables.getCausalChain(thrown).stream()
                        .anyMatch(cause -> cause instanceof RequestException problem
                                && List.of(Failure.UNAVAILABLE, Failure.UNKNOWN).contains(problem.failure())))
                .until(call, _ -> true);
    }
}
