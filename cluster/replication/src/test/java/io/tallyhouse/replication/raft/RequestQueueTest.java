package io.tallyhouse.replication.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tallyhouse.replication.raft.RequestQueue.Request;
import io.tallyhouse.replication.wire.Reply;
import io.tallyhouse.runtime.scheduler.Payer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RequestQueueTest {
    private final AtomicLong nanos = new AtomicLong();
    private final RequestQueue queue = new RequestQueue(1, nanos::get);

    @Test
    void anEntryIsFilledByTenantInTurn() {
        "1111110002".chars().forEach(tenant -> add(new Payer(tenant - '0', false), 1, 1));

        assertThat(tenants(entry())).isEqualTo("1021010111");
    }

    @Test
    void aTenantPaysForItsBytes() {
        add(new Payer(1, false), 3, 3 << 10);
        add(new Payer(2, false), 9, 0);

        assertThat(tenants(entry())).isEqualTo("122221222212");
    }

    @Test
    void aSmallCommitWaitsBehindOneLargeCommandAtMost() {
        add(new Payer(1, false), 4, 500_000);
        List<Request> first = entry();
        add(new Payer(1, false), 1, 500);

        assertThat(first).hasSize(1);
        assertThat(entry()).singleElement().matches(request -> request.payload().size() == 500);
        assertThat(queue.hasNext()).isFalse();
        queue.answer(first, LeaderReplies.DONE);
        assertThat(entry()).hasSize(1);
    }

    @Test
    void aFloodOfSmallCommitsStarvesNeitherMaintenanceNorAnotherTenant() {
        add(new Payer(1, false), 5000, 500);
        List<Request> inFlight = queue.take(5000, Long.MAX_VALUE);
        add(new Payer(Payer.NODE, true), 2, 500);
        add(new Payer(2, false), 1, 500);

        assertThat(inFlight).hasSizeBetween(500, 1000);
        queue.answer(inFlight.subList(0, 2), LeaderReplies.DONE);
        assertThat(tenants(entry())).isEqualTo("0201");
    }

    @Test
    void longWorkKeepsItsRateOnASlowLink() {
        add(new Payer(1, true), 100, 60_000);
        assertThat(entry()).hasSize(1);

        queue.replicatedIn(Duration.ofMillis(100).toNanos());

        assertThat(entry()).hasSize(20);
    }

    @Test
    void aFullQueueRefusesOnlyTheTenantsThatFilledIt() {
        List<CompletableFuture<Reply>> flood = add(new Payer(1, false), 200, 100_000);

        assertThat(flood.getLast()).isCompletedWithValue(queue.overloaded());
        assertThat(add(new Payer(2, false), 1, 100_000).getFirst()).isNotDone();
    }

    @Test
    void aFullQueueMakesRoomAtTheCostOfItsHeaviestTenant() {
        List<CompletableFuture<Reply>> heaviest = add(new Payer(1, false), 130, 100_000);
        List<CompletableFuture<Reply>> lighter = add(new Payer(2, true), 60, 100_000);
        List<CompletableFuture<Reply>> light = add(new Payer(3, false), 50, 500);

        assertThat(lighter).noneMatch(CompletableFuture::isDone);
        assertThat(light).noneMatch(CompletableFuture::isDone);
        assertThat(heaviest.subList(0, 100)).noneMatch(CompletableFuture::isDone);
        assertThat(heaviest.getLast()).isCompletedWithValue(queue.overloaded());
    }

    @Test
    void theLargestCommandsOfSeveralTenantsLeaveRoomForASmallOne() {
        IntStream.rangeClosed(1, 8).forEach(tenant -> add(new Payer(tenant, false), 1, (4 << 20) - 1024));

        assertThat(add(new Payer(9, false), 20, 500)).noneMatch(CompletableFuture::isDone);
    }

    @Test
    void readsThatHaveBegunLeaveRoomForALightTenants() {
        ByteString large = ByteString.copyFrom(new byte[100_000]);
        for (int read = 0; read < 600; read++) {
            queue.admit(large, new Payer(1 + read / 200, true));
        }

        assertThat(add(new Payer(4, false), 20, 500)).noneMatch(CompletableFuture::isDone);
    }

    @Test
    void aTenantIsLightAgainOnceItHasItsAnswers() {
        add(new Payer(1, false), 200, 100_000);
        queue.redirectAll();
        add(new Payer(2, false), 200, 100_000);

        assertThat(add(new Payer(1, false), 20, 100_000)).noneMatch(CompletableFuture::isDone);
    }

    @Test
    void onlyTheRequestsThatHaveWaitedTooLongAreRefused() {
        List<CompletableFuture<Reply>> old = add(new Payer(1, true), 2, 500);
        nanos.addAndGet(Duration.ofMillis(2001).toNanos());
        add(new Payer(1, true), 1, 500);

        queue.refuseOverdue();

        assertThat(old).map(reply -> reply.getNow(LeaderReplies.DONE)).containsOnly(queue.overloaded());
        assertThat(entry()).hasSize(1);
    }

    private List<CompletableFuture<Reply>> add(Payer payer, int count, int bytes) {
        ByteString payload = ByteString.copyFrom(new byte[bytes]);
        return IntStream.range(0, count)
                .mapToObj(_ -> queue.add(payload, payer))
                .toList();
    }

    private List<Request> entry() {
        return queue.take(256, Long.MAX_VALUE);
    }

    private static String tenants(List<Request> requests) {
        return requests.stream()
                .map(request -> Integer.toString(request.payer().tenant()))
                .collect(Collectors.joining());
    }
}
