package io.tallyhouse.postgres.session;

import io.tallyhouse.client.Tallyhouse;
import io.tallyhouse.model.upgrade.Gate;
import io.tallyhouse.query.service.DirectRoute;
import io.tallyhouse.query.service.FairConnections;
import io.tallyhouse.transport.Tls;

/** What the port's connections share. */
public record PortContext(
        Tallyhouse house,
        DirectRoute direct,
        Gate gate,
        Tls tls,
        FairConnections connections,
        PortMemory memory,
        CancelKeys cancelKeys) {}
