package io.tallyhouse.gateway;

import java.net.URI;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.function.Supplier;

/**
 * What the gateway asks of the node that it runs in.
 *
 * @param leaderUrl where a shard's leader was last known to be; it must not block
 * @param ready whether the node should be sent requests
 * @param clusterStatus the reply to {@code GET /admin/v1/cluster}: maps, lists and records, named in kebab case
 * @param prometheusText the reply to {@code GET /metrics}
 */
public record NodeView(
        IntFunction<Optional<URI>> leaderUrl,
        BooleanSupplier ready,
        Supplier<?> clusterStatus,
        Supplier<String> prometheusText) {}
