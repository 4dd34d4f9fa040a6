package io.tallyhouse.client.http;

import static io.tallyhouse.client.http.ScriptedNode.answer;
import static io.tallyhouse.client.http.ScriptedNode.refuse;
import static io.tallyhouse.client.http.ScriptedNode.withHeader;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.sun.net.httpserver.HttpHandler;
import io.tallyhouse.client.Pin;
import io.tallyhouse.client.Query;
import io.tallyhouse.client.Tags;
import io.tallyhouse.client.Tallyhouse;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.iceberg.catalog.TableIdentifier;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** What the client does and says when it loses the cluster after the cluster has taken something on. */
class LostContactTest {
    private static final HttpHandler RUNNING = answer(200, "{\"query-id\": \"q\", \"state\": \"running\"}");
    private static final HttpHandler HEAD = answer(200, """
            {"table-uuid": "00000000-0000-0000-0000-000000000001", "location": "s3://tallyhouse/t", "snapshot-id": 1,
             "shard": 1, "total-records": 0, "total-data-files": 0,
             "schema": {"type": "struct", "fields": []}, "partition-spec": {"spec-id": 0, "fields": []}}""");
    private static final HttpHandler PINNED = answer(200, """
            {"pin-id": "p", "snapshot-id": 1, "max-lease-seconds": 15, "storage-credentials": [{"config": {
             "tallyhouse.s3-endpoints": "http://unused", "s3.access-key-id": "a", "s3.secret-access-key": "b",
             "s3.session-token": "c", "s3.session-token-expires-at-ms": 0, "s3.region": "d"}}]}""");

    @ParameterizedTest
    @EnumSource(names = {"UNAVAILABLE", "FORBIDDEN"})
    void aPinThatWasNotRenewedTriesAgainSoon(Failure failure) throws IOException {
        Duration lease = Duration.ofSeconds(15);
        try (ScriptedNode node = new ScriptedNode(HEAD, PINNED, forAnHour(failure), forAnHour(failure), PINNED);
                Tallyhouse house = connect(node);
                Pin _ = house.tenant("t", LostContactTest::token)
                        .table(TableIdentifier.of("n", "t"))
                        .pin(lease)) {
            await().atMost(Duration.ofSeconds(30)).until(() -> node.requests.size() >= 5);

            assertThat(IntStream.of(3, 4)
                            .mapToObj(next ->
                                    Duration.ofNanos(node.requests.get(next).atNanos()
                                            - node.requests.get(next - 1).atNanos())))
                    .anyMatch(pause -> pause.compareTo(lease.dividedBy(3)) < 0);
        }
    }

    @Test
    void aDefaultPinKeepsToTheLeaseThatTheClusterAllows() throws IOException {
        try (ScriptedNode node = new ScriptedNode(HEAD, refuse(Failure.INVALID), PINNED);
                Tallyhouse house = connect(node);
                Pin pin = house.tenant("t", LostContactTest::token)
                        .table(TableIdentifier.of("n", "t"))
                        .pin()) {
            // With the lease of five minutes, the second renewal would come after 100 seconds.
            await().atMost(Duration.ofSeconds(60)).until(() -> node.requests.size() >= 5);

            assertThat(pin.isHeld()).isTrue();
        }
    }

    @Test
    void aQueryThatCanNoLongerBeWatchedHasAnUnknownOutcome() throws IOException {
        try (ScriptedNode node = new ScriptedNode(RUNNING, refuse(Failure.UNAUTHENTICATED));
                Tallyhouse house = connect(node)) {
            Query query = house.tenant("t", LostContactTest::token).queries().submit("INSERT");

            assertUnknown(query::await);
            Thread.currentThread().interrupt();
            try {
                assertUnknown(query::await);
            } finally {
                assertThat(Thread.interrupted()).isTrue();
            }
        }
    }

    @Test
    void anOperatorsChangeThatMayHaveArrivedHasAnUnknownOutcome() throws IOException {
        try (ScriptedNode node = new ScriptedNode(refuse(Failure.UNKNOWN), forAnHour(Failure.UNAVAILABLE));
                Tallyhouse house = connect(node)) {
            assertUnknown(() -> house.admin("token").removeNode("node1"));
        }
    }

    @Test
    void aChangeToATagIsResentWithItsKey() throws IOException {
        HttpHandler lost = refuse(Failure.UNKNOWN);
        try (ScriptedNode node = new ScriptedNode(HEAD, lost, HEAD, lost, HEAD, lost, HEAD);
                Tallyhouse house = connect(node)) {
            Tags tags = house.tenant("t", LostContactTest::token)
                    .table(TableIdentifier.of("n", "t"))
                    .tags();

            tags.create("a", 1);
            tags.createIfAbsent("a", 1);
            tags.drop("a");

            List<String> keys =
                    node.requests.stream().skip(1).map(ScriptedNode.Seen::key).toList();
            assertThat(keys).doesNotContainNull();
            assertThat(keys.stream().map(keys::indexOf)).containsExactly(0, 0, 2, 2, 4, 4);
        }
    }

    private static Tallyhouse connect(ScriptedNode node) {
        return Tallyhouse.connect(List.of(node.url()), new Timeouts(Duration.ofMinutes(1), Duration.ofMinutes(1)));
    }

    private static Rest.Token token() {
        return new Rest.Token("token", Duration.ofHours(1));
    }

    /** Longer than a call lasts, so the call gives up at once. */
    private static HttpHandler forAnHour(Failure failure) {
        return withHeader("Retry-After", 3600, refuse(failure));
    }

    private static void assertUnknown(ThrowingCallable call) {
        assertThatThrownBy(call)
                .isInstanceOfSatisfying(
                        RequestException.class,
                        failed -> assertThat(failed.failure()).isEqualTo(Failure.UNKNOWN));
    }
}
