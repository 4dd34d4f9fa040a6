package io.tallyhouse.catalog.home;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhouse.catalog.client.tenants.AuditLog;
import io.tallyhouse.catalog.client.tenants.Tenants;
import io.tallyhouse.catalog.home.FaultyGroups.Fault;
import io.tallyhouse.catalog.protocol.AuditEntries;
import io.tallyhouse.catalog.protocol.Client;
import io.tallyhouse.catalog.protocol.Page;
import io.tallyhouse.catalog.protocol.home.AuditEntry;
import io.tallyhouse.model.Failure;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class AuditLogTest {
    private static final AuditLog.Act ACT = new AuditLog.Act("alter-table", "ns.t", "");

    private final MemoryHome cluster = new MemoryHome(2);
    private final AuditLog log = cluster.home.auditLog();

    @Test
    void aFloodOfDdlKeepsTheNewestInBoundedRowsAndPushesOutNoAdminsAct() {
        long rowsBefore = cluster.homeRows();

        IntStream.range(0, 25_000).forEach(_ -> log.aroundDdl(cluster.tenant, ACT, () -> true));

        assertThat(entries(AuditEntry.Log.DDL).stream()
                        .map(AuditEntry::getSequence)
                        .toList())
                .isEqualTo(LongStream.rangeClosed(15_002, 25_001).boxed().toList());
        assertThat(cluster.homeRows() - rowsBefore).isLessThan(AuditEntries.KEPT_ENTRIES);
        assertThat(entries(AuditEntry.Log.ADMIN)).map(AuditEntry::getAction).containsExactly("reset-credential");
    }

    @Test
    void noDdlRunsWithoutItsEntryAndALostOutcomeStaysUnknown() {
        AtomicInteger runs = new AtomicInteger();

        cluster.network.failing(1, Fault.CRASH, () -> log.aroundDdl(cluster.tenant, ACT, runs::incrementAndGet));
        assertThat(runs).hasValue(0);
        cluster.network.failing(2, Fault.CRASH, () -> log.aroundDdl(cluster.tenant, ACT, runs::incrementAndGet));

        assertThat(runs).hasValue(1);
        assertThat(entries(AuditEntry.Log.DDL)).map(AuditEntry::getOutcome).containsExactly("done", "unknown");
    }

    @Test
    void whatAnOperatorDidWhileTheLogWasDownIsRecordedOnceItIsBack() {
        cluster.network.during(() -> Fault.REFUSE, () -> {
            log.aroundOperator(new AuditLog.Act("rebuild", "", ""), () -> true);
            for (Failure failure : List.of(Failure.CONFLICT, Failure.UNKNOWN)) {
                MemoryHome.assertFails(
                        failure,
                        () -> log.aroundOperator(new AuditLog.Act("vouch", "", ""), () -> {
                            throw failure.because("injected");
                        }));
            }
            log.catchUp();
        });

        log.catchUp();
        log.catchUp();

        assertThat(log.list(AuditLog.CLUSTER, AuditEntry.Log.ADMIN, 0, 10).items())
                .map(entry -> entry.getAction() + " " + entry.getOutcome())
                .containsExactly("rebuild done", "vouch refused", "vouch unknown");
    }

    @Test
    void aSuspensionThatWasCutShortIsFinishedAndALateOneUndoesNoResumption() {
        Tenants tenants = cluster.home.tenants();
        String id = Client.id(cluster.tenant, Client.FIRST);
        cluster.network.failing(2, Fault.DELAY, () -> tenants.setSuspended("acme", true, Optional.empty()));
        cluster.sweepAfter(Duration.ofSeconds(10));
        MemoryHome.assertFails(Failure.FORBIDDEN, () -> tenants.authenticate(id, "secret of acme"));

        tenants.setSuspended("acme", false, Optional.empty());
        cluster.network.delayed.forEach(Runnable::run);

        assertThat(tenants.authenticate(id, "secret of acme")).isPresent();
        assertThat(entries(AuditEntry.Log.ADMIN))
                .map(AuditEntry::getAction)
                .containsExactly("reset-credential", "suspend", "resume");
    }

    private List<AuditEntry> entries(AuditEntry.Log which) {
        List<AuditEntry> all = new ArrayList<>();
        for (Optional<String> after = Optional.of("0"); after.isPresent(); ) {
            Page<AuditEntry> page = log.list(cluster.tenant, which, Long.parseLong(after.get()), 777);
            all.addAll(page.items());
            after = page.resumeAfter();
        }
        return all;
    }
}
