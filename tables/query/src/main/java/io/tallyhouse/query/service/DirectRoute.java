package io.tallyhouse.query.service;

import io.tallyhouse.client.Tenant;
import java.util.Map;
import java.util.Optional;

/** Lets a port have a short read answered by its own node, with no call over HTTP. */
@FunctionalInterface
public interface DirectRoute {
    /** The result as one Arrow IPC stream. If it is empty, the statement must be submitted, which also shows any error. */
    Optional<byte[]> read(Tenant caller, Map<String, Object> submission);
}
