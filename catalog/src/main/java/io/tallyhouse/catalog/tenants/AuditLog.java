package io.tallyhouse.catalog.tenants;

import io.tallyhouse.catalog.home.HomeShards;
import io.tallyhouse.catalog.home.proto.AuditEntry;
import io.tallyhouse.catalog.home.proto.AuditListing;
import io.tallyhouse.catalog.home.proto.HomeCommand;
import io.tallyhouse.catalog.home.proto.HomeQuery;
import io.tallyhouse.catalog.home.proto.HomeReply;
import io.tallyhouse.catalog.names.NameChanges;
import io.tallyhouse.catalog.names.Page;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the audit logs, and records the acts that no home shard sees. Those that one does see (names, namespaces,
 * credentials) are recorded by the very command that makes them.
 */
public final class AuditLog {
    private static final Logger LOG = LoggerFactory.getLogger(AuditLog.class);

    /** Stands for the operator's own log. */
    public static final TenantAccount CLUSTER = new TenantAccount(AuditRows.CLUSTER, "", HomeShards.REGISTRY);

    /** What the current {@link Actor} is about to do. */
    public record Act(String action, String subject, String detail) {}

    private final HomeShards shards;

    public AuditLog(HomeShards shards) {
        this.shards = shards;
    }

    /** The work starts only once its entry is saved, so none goes unrecorded. */
    public <T> T aroundDdl(TenantAccount tenant, Act act, Supplier<T> work) {
        return finishing(tenant, NameChanges.changingNothing(() -> begin(tenant, AuditEntry.Log.DDL, act)), work);
    }

    /** An operator must be able to repair the registry's own shard, so without it the node's log has to do. */
    public <T> T aroundOperator(Act act, Supplier<T> work) {
        AuditEntry begun;
        try {
            begun = begin(CLUSTER, AuditEntry.Log.ADMIN, act);
        } catch (RequestException unavailable) {
            LOG.warn(
                    "The audit log is unavailable, and may lack this: {} by {}",
                    act,
                    Actor.current().name());
            T result = work.get();
            recordLate(act);
            return result;
        }
        return finishing(CLUSTER, begun, work);
    }

    /** Oldest first, from the entry after this number. */
    public Page<AuditEntry> list(TenantAccount tenant, AuditEntry.Log log, long after, int limit) {
        HomeReply listed = shards.query(
                tenant,
                HomeQuery.newBuilder()
                        .setAudit(AuditListing.newBuilder()
                                .setLog(log)
                                .setAfter(after)
                                .setLimit(Math.clamp(limit, 1, Page.MAX_ITEMS))));
        List<AuditEntry> entries = listed.getAuditEntriesList();
        return new Page<>(
                entries,
                listed.getMore() ? Optional.of(Long.toString(entries.getLast().getSequence())) : Optional.empty());
    }

    /** The act may be what brought the log back. */
    private void recordLate(Act act) {
        try {
            write(CLUSTER, entry(AuditEntry.Log.ADMIN, act).setOutcome(AuditRows.DONE));
        } catch (RequestException stillUnavailable) {
            LOG.debug("the audit log is still unavailable: {}", stillUnavailable.getMessage());
        }
    }

    private AuditEntry begin(TenantAccount tenant, AuditEntry.Log log, Act act) {
        return write(tenant, entry(log, act).setOutcome("unknown"));
    }

    private static AuditEntry.Builder entry(AuditEntry.Log log, Act act) {
        return AuditEntry.newBuilder()
                .setLog(log)
                .setAction(act.action())
                .setSubject(AuditRows.shortened(act.subject()))
                .setDetail(AuditRows.shortened(act.detail()));
    }

    private <T> T finishing(TenantAccount tenant, AuditEntry begun, Supplier<T> work) {
        T result;
        try {
            result = work.get();
        } catch (RequestException failure) {
            if (failure.failure() != Failure.UNKNOWN) {
                finish(tenant, begun, "refused");
            }
            throw failure;
        }
        finish(tenant, begun, AuditRows.DONE);
        return result;
    }

    private void finish(TenantAccount tenant, AuditEntry begun, String outcome) {
        try {
            write(tenant, begun.toBuilder().setOutcome(outcome));
        } catch (RequestException failure) {
            LOG.debug("audit entry {} keeps its unknown outcome: {}", begun.getSequence(), failure.getMessage());
        }
    }

    private AuditEntry write(TenantAccount tenant, AuditEntry.Builder entry) {
        return shards.propose(
                        tenant.homeShard(),
                        HomeCommand.newBuilder().setTenant(tenant.id()).setAudit(entry))
                .getAuditEntries(0);
    }
}
