package io.tallyhouse.tests;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Streams;
import io.tallyhouse.client.Events;
import io.tallyhouse.client.Pin;
import io.tallyhouse.client.Table;
import io.tallyhouse.client.Tenant;
import io.tallyhouse.client.TenantCredentials;
import io.tallyhouse.harness.TestCluster;
import io.tallyhouse.harness.TestNode;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.events.Receipt;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.util.UUIDUtil;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class IngestUnderFaultsIT {
    private static final TableIdentifier NAME = TableIdentifier.of(io.tallyhouse.harness.Clicks.NAMESPACE, "stream");
    private static final int SENDERS = 9;
    private static final int EVENTS_PER_POST = 20;

    private record Sent(int number, UUID key, Receipt receipt) {}

    @RegisterExtension
    final TestCluster cluster = new TestCluster(3).with("ingest.batch-ms", 50);

    private final AtomicInteger numbers = new AtomicInteger();
    private final AtomicBoolean stop = new AtomicBoolean();
    private final List<Sent> acknowledged = new CopyOnWriteArrayList<>();

    @Test
    void everyAcknowledgedEventIsThereOnceAfterNodesAreKilledAndPaused() throws Exception {
        TenantCredentials credentials = cluster.newTenant();
        Tenant tenant = cluster.client().tenant(credentials);
        List<Future<?>> senders = new ArrayList<>();
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            try {
                for (int sender = 0; sender < SENDERS; sender++) {
                    List<TestNode> order = new ArrayList<>(cluster.nodes());
                    Collections.rotate(order, sender);
                    Events events = cluster.clientOf(order)
                            .tenant(credentials)
                            .events(NAME)
                            .with("create", "true");
                    senders.add(threads.submit(() -> stream(events)));
                }
                awaitMorePosts(senders);
                TestNode leader = cluster.leaderOf(tenant.table(NAME));
                leader.kill();
                awaitMorePosts(senders);
                cluster.restartAndSettle();
                TestNode follower = cluster.otherThan(leader).getFirst();
                follower.pause();
                awaitMorePosts(senders);
                follower.resume();
                awaitMorePosts(senders);
            } finally {
                stop.set(true);
            }
        }
        for (Future<?> sender : senders) {
            sender.get();
        }
        for (Sent sent : acknowledged.subList(0, 12)) {
            Tenant elsewhere = cluster.signIn(credentials, cluster.nodes().get(sent.number() % 3));
            assertThat(elsewhere.events(NAME).post(body(sent.number()), sent.key()))
                    .isEqualTo(sent.receipt());
        }

        Table table = tenant.table(NAME);
        try (Pin pin = table.pin()) {
            assertThat(Streams.stream(pin.rows())
                            .map(row -> (Long) row.getField("id"))
                            .sorted()
                            .toList())
                    .isEqualTo(LongStream.range(0, (long) numbers.get() * EVENTS_PER_POST)
                            .boxed()
                            .toList());
        }
        assertThat(acknowledged)
                .hasSize(numbers.get())
                .allMatch(sent -> sent.receipt().rows() == EVENTS_PER_POST);
        assertThat(acknowledged.stream()
                        .map(sent -> sent.receipt().snapshotId())
                        .distinct()
                        .count())
                .isLessThan(acknowledged.size());
        assertThat(table.load().schema().columns()).hasSize(2 + Math.ceilDiv(numbers.get(), 25));
    }

    private void stream(Events events) {
        while (!stop.get()) {
            int number = numbers.getAndIncrement();
            UUID key = UUIDUtil.generateUuidV7();
            Receipt receipt = await().atMost(TestCluster.PATIENCE)
                    .pollDelay(Duration.ZERO)
                    .ignoreExceptionsMatching(problem -> problem instanceof RequestException failed
                            && (failed.failure() == Failure.UNKNOWN || failed.failure() == Failure.UNAVAILABLE))
                    .until(() -> events.post(body(number), key), _ -> true);
            acknowledged.add(new Sent(number, key, receipt));
        }
    }

    private void awaitMorePosts(List<Future<?>> senders) {
        int goal = acknowledged.size() + 100;
        await().atMost(TestCluster.PATIENCE)
                .until(() -> acknowledged.size() >= goal || senders.stream().anyMatch(Future::isDone));
    }

    /** Over two days, and with a field that is new every 25 posts, so that nodes race to add columns. */
    private static byte[] body(int number) {
        return IntStream.range(number * EVENTS_PER_POST, (number + 1) * EVENTS_PER_POST)
                .mapToObj(id ->
                        "{\"id\":%d,\"at\":\"2027-01-0%dT12:00:00Z\",\"f%d\":1}".formatted(id, 1 + id % 2, number / 25))
                .collect(Collectors.joining("\n"))
                .getBytes(UTF_8);
    }
}
