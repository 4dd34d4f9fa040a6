package io.tallyhouse.query.service;

import io.tallyhouse.catalog.protocol.Client;
import io.tallyhouse.catalog.protocol.QuerySubmitters;
import io.tallyhouse.catalog.protocol.TenantAccount;
import io.tallyhouse.catalog.protocol.queries.Query;
import io.tallyhouse.client.Tenant;

/** Gives a worker the rights of whoever submitted a query, and no others. */
public interface Submitters {
    Tenant actingFor(Client client);

    default Tenant actingFor(Query query) {
        return actingFor(QuerySubmitters.clientOf(query));
    }

    /** Fails once the credential is revoked, or its tenant suspended or deleted. It may block. */
    void confirm(Query query);

    /** The tenant's daily quota of CPU seconds if it is spent, and otherwise zero. */
    long spentQuota(TenantAccount tenant);
}
