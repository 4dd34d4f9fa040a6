package io.tallyhouse.gateway;

import io.tallyhouse.admission.Admission;
import io.tallyhouse.admission.Limit;
import io.tallyhouse.admission.MeteredUse;
import io.tallyhouse.catalog.client.tenants.OperatorLimits;
import io.tallyhouse.catalog.protocol.Metered;
import io.tallyhouse.catalog.protocol.StoredMessages;
import io.tallyhouse.catalog.protocol.home.TenantLimits;
import io.tallyhouse.catalog.protocol.metering.Standing;
import io.tallyhouse.membership.Cluster;
import io.tallyhouse.transport.Service;
import io.tallyhouse.transport.Transport;
import java.util.function.Consumer;

/**
 * Keeps admission's accounts at the limits that operators have set.
 *
 * @param tellPeers best effort: a node that misses a change reads it with its next lease on the tenant's keyring
 */
public record AdmittedLimits(Admission admission, Consumer<TenantLimits> tellPeers) implements OperatorLimits.InForce {
    /** Changes travel as the one-way messages of the service that reads them. */
    public static AdmittedLimits sharedOver(Transport transport, Cluster cluster, Admission admission) {
        AdmittedLimits inForce = new AdmittedLimits(
                admission,
                limits -> cluster.map()
                        .nodes()
                        .forEach(node -> transport.send(node.id(), Service.QUERY, limits.toByteString())));
        transport.onMessage(
                Service.QUERY,
                (_, bytes) -> inForce.follow(StoredMessages.parse(TenantLimits.parser(), bytes.toByteArray())));
        return inForce;
    }

    @Override
    public long maxTables(int tenant) {
        return admission.allowed(tenant, Limit.TABLES);
    }

    @Override
    public void follow(TenantLimits limits) {
        admission.accounts().override(limits.getTenant(), limits.getVersion(), limits.getLimitsMap());
        admission.accounts().assign(limits.getTenant(), limits.getVersion(), limits.getPool());
        Standing use = limits.getStanding();
        long cpuUntilMs =
                Metered.start((use.getCpuDay() + 1) * Metered.HOURS_PER_DAY).toEpochMilli();
        admission
                .accounts()
                .follow(
                        limits.getTenant(),
                        new MeteredUse(
                                use.getVersion(),
                                use.getStoredBytes(),
                                Metered.cpuSecondsOn(use.getCpuDay(), use),
                                cpuUntilMs));
    }

    @Override
    public void spread(TenantLimits limits) {
        follow(limits);
        tellPeers.accept(limits);
    }
}
