package io.tallyhouse.tests;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Streams;
import com.google.common.util.concurrent.RateLimiter;
import io.tallyhouse.client.Pin;
import io.tallyhouse.client.Snapshot;
import io.tallyhouse.client.Table;
import io.tallyhouse.client.Tenant;
import io.tallyhouse.client.http.RestJson;
import io.tallyhouse.harness.Clicks;
import io.tallyhouse.harness.RawHttp;
import io.tallyhouse.harness.TestCluster;
import io.tallyhouse.harness.TestNode;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.UUIDUtil;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Records every attempt at {@code POST T/files} while nodes fail, and holds the tables against that record. */
class PostedFilesUnderFaultsIT {
    private static final int SENDERS = 9;
    private static final int ROWS = 4;
    private static final int POSTS_PER_PHASE = 40;
    private static final int POSTS_PER_SECOND = 200;
    private static final int NO_REPLY = 0;

    private record Answer(int status, String body) {}

    private record Post(int number, Table table, UUID key, byte[] file, List<CompletableFuture<Answer>> attempts) {
        List<Answer> answers() {
            return attempts.stream().map(CompletableFuture::join).toList();
        }

        Optional<JsonNode> receipt() {
            return answers().stream()
                    .filter(answer -> answer.status() == 200)
                    .map(answer -> RestJson.read(answer.body().getBytes(UTF_8)))
                    .findFirst();
        }

        long snapshotId() {
            return receipt().orElseThrow().get("snapshot-id").asLong();
        }
    }

    @RegisterExtension
    final TestCluster cluster =
            new TestCluster(3).with("maintenance.poll-ms", 200).with("compaction.quiet-seconds", 2);

    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    private final AtomicInteger numbers = new AtomicInteger();
    private final List<Post> posts = new CopyOnWriteArrayList<>();
    private final RateLimiter postsPerSecond = RateLimiter.create(POSTS_PER_SECOND);
    private volatile boolean stopping;
    private Tenant tenant;
    private String token;

    @Test
    void everyPostLandsWholeAndOnceAndEveryResendGetsTheFirstAnswer() throws Exception {
        tenant = cluster.client().tenant(cluster.newTenant());
        token = tenant.token();
        Table compacted = Clicks.create(tenant, "compacted");
        Table kept = create("kept", PartitionSpec.unpartitioned());
        Table rewritten = create(
                "rewritten",
                PartitionSpec.builderFor(Clicks.SCHEMA).truncate("id", 2).build());
        List<Table> tables = List.of(compacted, kept, compacted, rewritten);

        List<Future<?>> senders = new ArrayList<>();
        try (ExecutorService _ = threads) {
            try {
                for (int sender = 0; sender < SENDERS; sender++) {
                    senders.add(threads.submit(() -> keepPosting(tables)));
                }
                strike(compacted, rewritten, senders);
            } finally {
                stopping = true;
            }
            for (Future<?> sender : senders) {
                sender.get();
            }
        }
        for (TestNode node : cluster.nodes()) {
            node.powerOff();
        }
        cluster.restartAndSettle();

        assertThat(posts)
                .as("posts that were resent")
                .anyMatch(post -> post.attempts().size() > 1);
        assertThat(posts).allSatisfy(PostedFilesUnderFaultsIT::assertAnswersAgree);
        await().atMost(TestCluster.PATIENCE)
                .until(() -> compacted.snapshots().anyMatch(snapshot -> !isAppend(snapshot)));
        resendSome();
        List.of(compacted, kept, rewritten).forEach(this::assertHoldsWhatWasAcknowledged);
        assertStoredAsSent(kept);
    }

    private void strike(Table first, Table second, List<Future<?>> senders) throws Exception {
        awaitMorePosts(senders);
        cluster.leaderOf(first).kill();
        awaitMorePosts(senders);
        // A restart takes long, and every post has to be checked.
        postsPerSecond.setRate(2);
        cluster.restartAndSettle();
        postsPerSecond.setRate(POSTS_PER_SECOND);
        TestNode paused = cluster.leaderOf(second);
        paused.pause();
        awaitMorePosts(senders);
        paused.resume();
        // The node that wakes has posts under way, which were checked against the old columns.
        second.updateSchema(change -> change.addColumn("more", Types.LongType.get()));
        awaitMorePosts(senders);
    }

    /** Every fifth post is never resent, and every third goes to two nodes at once. */
    private void keepPosting(List<Table> tables) {
        while (!stopping) {
            postsPerSecond.acquire();
            int number = numbers.getAndIncrement();
            Post post = new Post(
                    number,
                    tables.get(number % tables.size()),
                    UUIDUtil.generateUuidV7(),
                    Clicks.parquet(idsOf(number).toArray()),
                    new CopyOnWriteArrayList<>());
            if (number % 3 == 0) {
                attempt(post);
            }
            await().atMost(TestCluster.PATIENCE)
                    .pollDelay(Duration.ZERO)
                    .until(() -> !isOpen(attempt(post).join()) || number % 5 == 0);
            posts.add(post);
        }
    }

    /** The sender soon stops waiting, but an answer that comes later is recorded too. */
    private CompletableFuture<Answer> attempt(Post post) {
        int turn = post.number() / 3 + post.attempts().size();
        CompletableFuture<Answer> answer = CompletableFuture.supplyAsync(() -> send(post, post.file(), turn), threads);
        post.attempts().add(answer);
        return answer.copy().completeOnTimeout(new Answer(NO_REPLY, "too slow"), 2, TimeUnit.SECONDS);
    }

    private Answer send(Post post, byte[] file, int turn) {
        URI url = URI.create("%s/v1/%s/namespaces/app/tables/%s/files"
                .formatted(
                        cluster.nodes().get(turn % 3).url(),
                        tenant.name(),
                        post.table().name().name()));
        Map<String, List<String>> headers = Map.of(
                "Authorization", List.of("Bearer " + token),
                "Idempotency-Key", List.of(post.key().toString()));
        try {
            HttpResponse<String> reply = RawHttp.send("POST", url, headers, file);
            return new Answer(reply.statusCode(), reply.body());
        } catch (IOException | InterruptedException problem) {
            return new Answer(NO_REPLY, problem.toString());
        }
    }

    private static void assertAnswersAgree(Post post) {
        assertThat(post.answers()).allMatch(answer -> answer.status() == 200 || isOpen(answer));
        assertThat(post.answers().stream()
                        .filter(answer -> answer.status() == 200)
                        .distinct())
                .hasSizeLessThan(2);
        post.receipt()
                .ifPresent(receipt -> assertThat(receipt.get("rows").asInt()).isEqualTo(ROWS));
    }

    /** Every node has restarted since, and some of the files have been compacted away. */
    private void resendSome() {
        for (Post post : mostResent(posts, 12)) {
            assertThat(post.answers()).contains(settle(post, post.file()));
            assertThat(settle(post, Clicks.parquet(-1)).status()).isEqualTo(400);
        }
    }

    private static List<Post> mostResent(List<Post> among, int count) {
        return among.stream()
                .filter(post -> post.receipt().isPresent())
                .sorted(Comparator.comparing(post -> -post.attempts().size()))
                .limit(count)
                .toList();
    }

    private Answer settle(Post post, byte[] file) {
        return await().atMost(TestCluster.PATIENCE)
                .pollDelay(Duration.ZERO)
                .until(() -> send(post, file, post.number()), answer -> !isOpen(answer));
    }

    private void assertHoldsWhatWasAcknowledged(Table table) {
        List<Long> ids = Clicks.readIds(table);
        List<Post> landed = posts.stream()
                .filter(post -> post.table() == table && ids.contains((long) post.number() * ROWS))
                .toList();
        assertThat(ids)
                .as("whole posts, once each")
                .containsExactlyInAnyOrderElementsOf(landed.stream()
                        .flatMap(post -> idsOf(post.number()).boxed())
                        .toList());
        assertThat(landed).noneMatch(post -> post.answers().stream().allMatch(answer -> answer.status() == 429));

        Map<Long, Post> bySnapshot = posts.stream()
                .filter(post -> post.table() == table && post.receipt().isPresent())
                .collect(Collectors.toMap(Post::snapshotId, post -> post));
        assertThat(landed).containsAll(bySnapshot.values());
        assertThat(table.snapshots().filter(PostedFilesUnderFaultsIT::isAppend).map(Snapshot::snapshotId))
                .hasSameSizeAs(landed)
                .containsAll(bySnapshot.keySet());
        for (Post post : mostResent(landed, 4)) {
            long snapshot = post.snapshotId();
            assertThat(snapshot == 1 ? 0 : rowsAt(snapshot - 1, post)).isZero();
            assertThat(rowsAt(snapshot, post)).isEqualTo(ROWS);
        }
    }

    private static long rowsAt(long snapshot, Post post) {
        long first = (long) post.number() * ROWS;
        try (Pin pin = post.table().pin(snapshot)) {
            return Streams.stream(pin.rows(Expressions.and(
                            Expressions.greaterThanOrEqual("id", first), Expressions.lessThan("id", first + ROWS))))
                    .count();
        }
    }

    private void assertStoredAsSent(Table table) {
        assertThat(posts.stream().map(Post::file))
                .containsAll(table.files().dataFiles().stream()
                        .map(file -> table.storage().read(file.location(), 0, (int) file.fileSizeInBytes()))
                        .toList());
    }

    private void awaitMorePosts(List<Future<?>> senders) {
        int goal = posts.size() + POSTS_PER_PHASE;
        await().atMost(TestCluster.PATIENCE)
                .until(() -> posts.size() >= goal || senders.stream().anyMatch(Future::isDone));
    }

    private Table create(String name, PartitionSpec spec) {
        return tenant.createTable(
                TableIdentifier.of(Clicks.NAMESPACE, name), Clicks.SCHEMA, spec, Map.of("compaction.enabled", "false"));
    }

    private static boolean isAppend(Snapshot snapshot) {
        return snapshot.operation().equals("append");
    }

    private static boolean isOpen(Answer answer) {
        return List.of(NO_REPLY, 429, 500).contains(answer.status());
    }

    private static LongStream idsOf(int number) {
        return LongStream.range((long) number * ROWS, (number + 1L) * ROWS);
    }
}
