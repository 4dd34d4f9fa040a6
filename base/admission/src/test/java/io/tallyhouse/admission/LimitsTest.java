package io.tallyhouse.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.tallyhouse.admission.proto.UsageReport;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.runtime.Patience;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LimitsTest {
    private static final int TENANT = 1;
    private static final int OTHER = 2;

    private final TestAdmission node = TestAdmission.with(Map.of());
    private final TestAdmission peer = TestAdmission.with(Map.of(), node.nanos());

    @Test
    void aFloodOfDdlIsSpacedOutBesideAnotherTenantAndRefusedOnlyWhenFarAhead() {
        assertThat(node.run(TENANT, Work.DDL, 0, 5000)).as("alone").isEqualTo(5000);
        node.run(OTHER, Work.COMMIT, 0, 1);
        List<CompletableFuture<Integer>> creates = new ArrayList<>();
        for (int create = 0; create < 3000; create++) {
            creates.add(node.admission().admit(TENANT, Work.DDL, 0).submit(() -> 1));
            var _ = new Patience(() -> false, () -> true)
                    .call(() -> node.admission().admit(TENANT, Work.DDL, 0));
        }

        assertThat(node.admission().admit(TENANT, Work.ACCESS, 0).submit(() -> 1))
                .succeedsWithin(Duration.ofSeconds(30));
        // Each tenant gets half a second's worth at once, which the flood shares with its copies.
        for (int create = 0; create < 50; create++) {
            assertThat(creates.get(create / 2)).succeedsWithin(Duration.ofSeconds(30));
            assertThat(node.admission().admit(OTHER, Work.DDL, 0).submit(() -> 1))
                    .succeedsWithin(Duration.ofSeconds(30));
        }
        assertThat(node.run(OTHER, Work.DDL, 0, 100)).isEqualTo(100);
        assertThat(creates.subList(100, 3000)).noneMatch(CompletableFuture::isDone);
        for (int tenth = 1; tenth <= 210; tenth++) {
            node.run(OTHER, Work.COMMIT, 0, 1);
            node.advanceMs(100);
            assertThat(creates.get(Math.min(2000, 10 * tenth))).succeedsWithin(Duration.ofSeconds(30));
            assertThat(creates)
                    .filteredOn(create -> create.state() == Future.State.SUCCESS)
                    .hasSizeLessThanOrEqualTo(100 + 10 * tenth);
        }
        assertThat(creates.subList(2100, 3000))
                .allSatisfy(create -> assertThat(create.exceptionNow()).hasMessageContaining("'ddl' of 100"));
    }

    @Test
    void aLimitAllowsABurstAndThenItsRate() {
        node.set(TENANT, Limit.COMMITS, 100);

        assertThat(node.run(TENANT, Work.COMMIT, 1000, 5000)).isEqualTo(201);
        node.advanceMs(2000);
        assertThat(node.run(TENANT, Work.COMMIT, 1000, 5000)).isEqualTo(200);
        assertThat(node.run(OTHER, Work.COMMIT, 1000, 5000)).isEqualTo(5000);
        assertThat(node.run(TENANT, Work.READ, 0, 5000)).isEqualTo(5000);
    }

    @Test
    void aHugeCommitPassesOnceAndItsDebtSetsTheWait() {
        node.run(OTHER, Work.COMMIT, 0, 1);
        node.set(TENANT, Limit.LARGE_COMMITS, 100);

        assertThat(node.run(TENANT, Work.COMMIT, 2048 * 2999, 2)).isEqualTo(1);

        RequestException refusal = catchThrowableOfType(
                RequestException.class, () -> node.admission().check(TENANT, Work.COMMIT, 1 << 20));
        assertThat(refusal).hasMessageContaining("'large-commits' of 100");
        assertThat(OverLimit.retryAfterSeconds(refusal)).isEqualTo(28);
        assertThat(node.run(TENANT, Work.COMMIT, 1000, 10)).isEqualTo(10);
        node.advanceMs(28_000);
        assertThat(node.run(TENANT, Work.COMMIT, 1 << 20, 1)).isEqualTo(1);
    }

    @Test
    void aDefaultBindsOnlyATenantThatIsHeldBackBesideAnother() {
        peer.run(OTHER, Work.READ, 0, 1);
        peer.reportTo(node, Map.of());
        assertThat(node.run(TENANT, Work.RESTORE, 0, 50_000)).isEqualTo(50_000);

        node.advanceMs(200);
        CompletableFuture<Void> shard = new CompletableFuture<>();
        for (int create = 0; create < 1000; create++) {
            var _ = node.admission().admit(TENANT, Work.RESTORE, 0).submit(shard::join);
        }
        node.advanceMs(1100);
        assertThatThrownBy(() ->
                        IntStream.range(0, 200).forEach(_ -> node.admission().admit(TENANT, Work.RESTORE, 0)))
                .hasMessageContaining("'large-commits' of 4000");
        shard.complete(null);
    }

    @Test
    void soDoesTheDefaultForDdl() {
        CompletableFuture<Void> shard = new CompletableFuture<>();
        for (int create = 0; create < 1000; create++) {
            var _ = node.admission().admit(TENANT, Work.DDL, 0).submit(shard::join);
        }
        node.advanceMs(1100);
        assertThat(node.run(TENANT, Work.DDL, 0, 200)).isEqualTo(200);
        node.run(OTHER, Work.READ, 0, 1);

        assertThatThrownBy(() -> node.admission().admit(TENANT, Work.DDL, 0)).hasMessageContaining("'ddl' of 100");
        shard.complete(null);
    }

    @Test
    void aFloodOfDdlOnAnotherNodeShutsOutNeitherThisNodesNorARevocation() {
        node.run(OTHER, Work.READ, 0, 1);
        peer.run(TENANT, Work.DDL, 0, 3000);
        peer.reportTo(node, Map.of());
        assertThat(node.admission().admit(TENANT, Work.DDL, 0).submit(() -> 1)).succeedsWithin(Duration.ofSeconds(30));

        node.set(TENANT, Limit.DDL, 5);
        peer.run(TENANT, Work.DDL, 0, 3000);
        peer.reportTo(node, Map.of());
        assertThatThrownBy(() -> node.admission().check(TENANT, Work.DDL, 0)).hasMessageContaining("'ddl' of 5");
        node.admission().check(TENANT, Work.ACCESS, 0);
        assertThat(node.run(TENANT, Work.ACCESS, 0, 1)).isOne();
    }

    @Test
    void aLimitInTheSettingsAlwaysBinds() {
        assertThat(TestAdmission.with(Map.of("limit.ddl", "10")).run(TENANT, Work.DDL, 0, 5000))
                .isEqualTo(101);
    }

    @Test
    void spreadingRequestsOverNodesGainsNothing() {
        node.set(TENANT, Limit.COMMITS, 1000);
        peer.set(TENANT, Limit.COMMITS, 1000);
        int lastMinute = 0;
        for (int quarter = 0; quarter < 4 * 90; quarter++) {
            int admitted = node.run(TENANT, Work.COMMIT, 0, 20_000) + peer.run(TENANT, Work.COMMIT, 0, 20_000);
            lastMinute += quarter < 4 * 30 ? 0 : admitted;
            node.reportTo(peer, Map.of());
            peer.reportTo(node, Map.of());
            node.advanceMs(250);
        }

        assertThat(lastMinute).isBetween(59_000, 61_000);
    }

    @Test
    void aReportStaysSmallWithManyTenantsButNeverLeavesOutOneThatIsNearALimit() {
        int tenants = 4000;
        peer.set(TENANT, Limit.READS, 10);
        for (int tenant = 1; tenant <= tenants; tenant++) {
            peer.admission().newSeat().take(tenant, () -> {});
            peer.run(tenant, Work.COMMIT, 0, 3);
        }

        for (int round = 1; round <= 40; round++) {
            peer.run(TENANT, Work.READ, 0, 1);
            UsageReport report = peer.admission().accounts().settle(Map.of());
            node.admission().accounts().hear("peer", report);
            node.advanceMs(250);
            assertThat(report.getTenantsCount()).isLessThanOrEqualTo(Accounts.ROUTINE_TENANTS_PER_REPORT + 1);
            assertThat(node.admission().accounts().usage(TENANT).used()).containsEntry(Limit.READS, (long) round);
        }

        for (int tenant = 1; tenant <= tenants; tenant++) {
            assertThat(node.admission().accounts().usage(tenant).used())
                    .containsEntry(Limit.COMMITS, 3L)
                    .containsEntry(Limit.CONNECTIONS, 1L);
        }
    }

    @Test
    void repliesAndRejectedCommitsAreChargedAfterwards() {
        node.admission().admit(TENANT, Work.LISTING, 0).finish(Pass.Outcome.DONE, 1 << 20);
        node.admission().admit(TENANT, Work.COMMIT, 0).finish(Pass.Outcome.REJECTED, 100);
        node.admission().admit(TENANT, Work.COMMIT, 0).finish(Pass.Outcome.FAILED, 100);
        node.reportTo(peer, Map.of());

        assertThat(peer.admission().accounts().usage(TENANT).used())
                .containsEntry(Limit.READS, 257L)
                .containsEntry(Limit.COMMITS, 27L);
    }

    @Test
    void connectionsCountOverAllNodesUntilTheirNodeFallsSilent() {
        node.set(TENANT, Limit.CONNECTIONS, 2);
        peer.admission().newSeat().take(TENANT, () -> {});
        peer.reportTo(node, Map.of());
        Seat shared = node.admission().newSeat();
        shared.take(TENANT, () -> {});
        shared.take(TENANT, () -> {});

        assertThatThrownBy(() -> node.admission().newSeat().take(TENANT, () -> {}))
                .hasMessageContaining("'connections' of 2");
        shared.take(OTHER, () -> {});
        node.admission().newSeat().take(TENANT, () -> {});
        node.advanceMs(3000);
        node.admission().accounts().settle(Map.of());
        node.admission().newSeat().take(TENANT, () -> {});
    }

    @Test
    void aBacklogOnAnotherNodeSlowsItsTenantUntilItClears() {
        peer.reportTo(node, Map.of(TENANT, Duration.ofMinutes(5), OTHER, Duration.ofDays(1)));
        assertThat(node.admission().accounts().usage(TENANT).slowdown()).isEqualTo(1);
        assertThat(node.run(OTHER, Work.COMMIT, 0, 100_000)).isEqualTo(100_000 / 64 + 1);

        peer.reportTo(node, Map.of(TENANT, Duration.ofMinutes(7)));
        assertThat(node.admission().accounts().usage(TENANT).slowdown()).isEqualTo(4);
        assertThat(node.run(OTHER, Work.COMMIT, 0, 100_000)).isEqualTo(100_000);
    }

    @Test
    void aStreamInDebtIsToldToPause() {
        node.set(TENANT, Limit.BYTES, 1 << 20);
        Pass upload = node.admission().admit(TENANT, Work.STORE, 0);

        assertThat(upload.moved((10 << 20) - (16 << 10))).isZero();
        assertThat(Duration.ofNanos(upload.moved(256 << 10))).isEqualTo(Duration.ofMillis(250));
    }

    @Test
    void withAdmissionOffNothingIsRefused() {
        TestAdmission off = TestAdmission.with(Map.of("admission.enabled", "false"));
        off.set(TENANT, Limit.COMMITS, 1);

        assertThat(off.run(TENANT, Work.COMMIT, 0, 1000)).isEqualTo(1000);
    }
}
