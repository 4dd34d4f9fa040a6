package io.tallyhouse.catalog.queries;

import io.tallyhouse.catalog.home.Client;
import io.tallyhouse.catalog.home.Tenant;
import io.tallyhouse.catalog.queries.proto.Query;
import io.tallyhouse.catalog.queries.proto.Submitter;

/** The stored form of the client that a query acts for. It holds no secret. */
public final class QuerySubmitters {
    private QuerySubmitters() {}

    public static Submitter of(Client client) {
        return Submitter.newBuilder()
                .setTenantName(client.tenant().name())
                .setHomeShard(client.tenant().homeShard())
                .setGeneration(client.generation())
                .build();
    }

    public static Client clientOf(Query query) {
        Submitter submitter = query.getSubmitter();
        return new Client(
                new Tenant(query.getId().getTenant(), submitter.getTenantName(), submitter.getHomeShard()),
                submitter.getGeneration());
    }
}
