package io.tallyhouse.catalog.protocol;

import io.tallyhouse.catalog.protocol.queries.Query;
import io.tallyhouse.catalog.protocol.queries.Submitter;
import io.tallyhouse.model.access.Grants;
import io.tallyhouse.model.access.TenantRole;
import java.util.UUID;

/** The stored form of the client that a query acts for. It holds no secret. */
public final class QuerySubmitters {
    private QuerySubmitters() {}

    public static Submitter of(Client client) {
        return Submitter.newBuilder()
                .setTenantName(client.tenant().name())
                .setHomeShard(client.tenant().homeShard())
                .setCredential(client.credential())
                .setRole(client.role().key())
                .addAllGrants(client.grants().texts())
                .setSecretSerial(client.secretSerial())
                .setFirstSerial(client.firstSerial())
                .build();
    }

    /** A credential that is made again under its name is another. Of those that earlier releases made, only the grants tell. */
    public static boolean sent(Submitter submitter, Query query) {
        return query.getSubmitter().getCredential().equals(submitter.getCredential())
                && query.getSubmitter().getFirstSerial() == submitter.getFirstSerial()
                && query.getSubmitter().getGrantsList().equals(submitter.getGrantsList());
    }

    public static Client clientOf(Query query) {
        Submitter submitter = query.getSubmitter();
        return new Client(
                new TenantAccount(query.getId().getTenant(), submitter.getTenantName(), submitter.getHomeShard()),
                submitter.getCredential(),
                TenantRole.named(submitter.getRole()),
                Grants.parse(submitter.getGrantsList()),
                submitter.getSecretSerial(),
                submitter.getFirstSerial());
    }

    /** A UUIDv7. Give it the time by the cluster's clock, which a step of this machine's does not move. */
    public static UUID newQueryId(long nowMs) {
        UUID random = UUID.randomUUID();
        return new UUID(
                nowMs << 16 | 0x7000 | (random.getMostSignificantBits() & 0xFFF), random.getLeastSignificantBits());
    }
}
