package io.tallyhouse.query.engine.direct;

import io.tallyhouse.catalog.client.queries.Relations;
import io.tallyhouse.catalog.protocol.Client;
import io.tallyhouse.client.Tenant;
import io.tallyhouse.query.engine.sandbox.Audience;
import java.time.InstantSource;
import java.util.Set;

/**
 * Whoever reads directly, and the ways to the catalog that have their rights.
 *
 * @param clock the cluster's
 */
public record DirectReader(Client client, Tenant tenant, Relations relations, InstantSource clock) {
    Audience audience() {
        return new Audience(
                Integer.toString(client.tenant().id()),
                Set.copyOf(client.grants().texts()));
    }
}
