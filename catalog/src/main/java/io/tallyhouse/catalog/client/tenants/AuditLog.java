package io.tallyhouse.catalog.client.tenants;

import io.tallyhouse.catalog.client.home.HomeShards;
import io.tallyhouse.catalog.client.names.NameChanges;
import io.tallyhouse.catalog.protocol.Actor;
import io.tallyhouse.catalog.protocol.AuditEntries;
import io.tallyhouse.catalog.protocol.Page;
import io.tallyhouse.catalog.protocol.TenantAccount;
import io.tallyhouse.catalog.protocol.home.AuditEntry;
import io.tallyhouse.catalog.protocol.home.AuditListing;
import io.tallyhouse.catalog.protocol.home.HomeCommand;
import io.tallyhouse.catalog.protocol.home.HomeQuery;
import io.tallyhouse.catalog.protocol.home.HomeReply;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the audit logs, and records the acts that no home shard sees. Those that one does see (names, namespaces,
 * credentials) are recorded by the very command that makes them.
 */
public final class AuditLog {
    private static final Logger LOG = LoggerFactory.getLogger(AuditLog.class);
    private static final String UNKNOWN = "unknown";

    /** Stands for the operator's own log. */
    public static final TenantAccount CLUSTER = new TenantAccount(AuditEntries.CLUSTER, "", HomeShards.REGISTRY);

    /** What the current {@link Actor} is about to do. */
    public record Act(String action, String subject, String detail) {}

    private record Missed(Actor actor, AuditEntry entry) {}

    private final HomeShards shards;
    private final Queue<Missed> missed = new LinkedBlockingQueue<>(AuditEntries.KEPT_ENTRIES);
    private final Lock catchingUp = new ReentrantLock();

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
            return withOutcome(work, outcome -> {
                missed.offer(new Missed(
                        Actor.current(),
                        entry(AuditEntry.Log.ADMIN, act).setOutcome(outcome).build()));
                // The act may be what brought the log back.
                if (outcome.equals(AuditEntries.DONE)) {
                    catchUp();
                }
            });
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

    /** Records what the operator did through this node while the log was unavailable. */
    public void catchUp() {
        if (!catchingUp.tryLock()) {
            return;
        }
        try {
            for (Missed next; (next = missed.peek()) != null; missed.remove()) {
                AuditEntry entry = next.entry();
                next.actor().doing(() -> write(CLUSTER, entry.toBuilder()));
            }
        } catch (RequestException stillUnavailable) {
            LOG.debug("the audit log is still unavailable: {}", stillUnavailable.getMessage());
        } finally {
            catchingUp.unlock();
        }
    }

    private AuditEntry begin(TenantAccount tenant, AuditEntry.Log log, Act act) {
        return write(tenant, entry(log, act).setOutcome(UNKNOWN));
    }

    private static AuditEntry.Builder entry(AuditEntry.Log log, Act act) {
        return AuditEntry.newBuilder()
                .setLog(log)
                .setAction(act.action())
                .setSubject(AuditEntries.shortened(act.subject()))
                .setDetail(AuditEntries.shortened(act.detail()));
    }

    private <T> T finishing(TenantAccount tenant, AuditEntry begun, Supplier<T> work) {
        return withOutcome(work, outcome -> {
            if (!outcome.equals(UNKNOWN)) {
                finish(tenant, begun, outcome);
            }
        });
    }

    private static <T> T withOutcome(Supplier<T> work, Consumer<String> outcome) {
        T result;
        try {
            result = work.get();
        } catch (RuntimeException failure) {
            outcome.accept(
                    failure instanceof RequestException known && known.failure() != Failure.UNKNOWN
                            ? "refused"
                            : UNKNOWN);
            throw failure;
        }
        outcome.accept(AuditEntries.DONE);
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
