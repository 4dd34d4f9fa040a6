package io.tallyhouse.query.service;

import io.tallyhouse.catalog.protocol.TenantAccount;
import io.tallyhouse.catalog.protocol.metering.Amounts;
import io.tallyhouse.catalog.protocol.queries.Query;
import io.tallyhouse.catalog.protocol.queries.Result;
import io.tallyhouse.model.upgrade.Change;
import java.time.Duration;
import java.util.function.Supplier;

/** What one worker's hold on a query has cost. Its tenant is charged as it runs, so that a crash loses only the end. */
final class QueryCost {
    private final Query query;
    private final Workshop workshop;
    private final TenantAccount tenant;
    private Supplier<Duration> process = () -> Duration.ZERO;
    private long inProcessMs;
    private long totalMs;

    /** @param isRun false for a statement that is only described, as drivers have it before they run it */
    QueryCost(Query query, boolean isRun, Workshop workshop) {
        this.query = query;
        this.workshop = workshop;
        this.tenant = new TenantAccount(
                query.getId().getTenant(),
                query.getSubmitter().getTenantName(),
                query.getSubmitter().getHomeShard());
        if (isRun && query.getAttempt() == 1) {
            workshop.meter().accept(tenant, Amounts.newBuilder().setQueries(1).build());
        }
    }

    /** @param cpu what the process has spent on this statement */
    synchronized void enter(Supplier<Duration> cpu) {
        process = cpu;
        inProcessMs = 0;
    }

    synchronized void leave() {
        var _ = cpuMs();
        enter(() -> Duration.ZERO);
    }

    /** For the query's record, so it includes earlier attempts. */
    synchronized long cpuMs() {
        // A process that has been killed no longer says what it used.
        long moreMs = process.get().toMillis() - inProcessMs;
        if (moreMs > 0) {
            inProcessMs += moreMs;
            totalMs += moreMs;
            workshop.meter()
                    .accept(tenant, Amounts.newBuilder().setCpuMs(moreMs).build());
        }
        return workshop.ledgers().has(Change.METERING) ? query.getCpuMs() + totalMs : 0;
    }

    void finished(Result result) {
        workshop.meter()
                .accept(
                        tenant,
                        Amounts.newBuilder().setBytesRead(result.getBytesRead()).build());
    }
}
