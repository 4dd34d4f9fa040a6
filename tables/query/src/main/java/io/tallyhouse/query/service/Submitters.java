package io.tallyhouse.query.service;

import io.tallyhouse.catalog.queries.proto.Query;
import io.tallyhouse.client.Tenant;

/** Gives a worker the rights of whoever submitted a query, and no others. */
public interface Submitters {
    Tenant actingFor(Query query);

    /** Fails once the credential is revoked, or its tenant suspended or deleted. It may block. */
    void confirm(Query query);
}
