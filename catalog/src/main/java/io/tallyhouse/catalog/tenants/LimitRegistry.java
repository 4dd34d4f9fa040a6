package io.tallyhouse.catalog.tenants;

import io.tallyhouse.catalog.home.HomeShards;
import io.tallyhouse.catalog.home.proto.HomeQuery;
import io.tallyhouse.catalog.home.proto.HomeReply;
import io.tallyhouse.catalog.home.proto.LimitChange;
import io.tallyhouse.catalog.home.proto.TenantLimits;
import io.tallyhouse.model.catalog.RequestKey;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/** The limits that operators have set, by name. They are not in tenants' homes, which S3 credentials do not name. */
public final class LimitRegistry {
    /** Version zero has none. */
    public record Edition(long version, Map<Integer, Map<String, Long>> byTenant) {}

    private final HomeShards shards;

    public LimitRegistry(HomeShards shards) {
        this.shards = shards;
    }

    /** Zero removes a limit, and those left out stay. Returns all that the tenant then has. */
    public Map<String, Long> change(String tenant, Map<String, Long> limits, Optional<RequestKey> key) {
        LimitChange.Builder change = LimitChange.newBuilder().setName(tenant).putAllLimits(limits);
        // A map's bytes have no fixed order, and the key's fingerprint covers the limits already.
        LimitChange subject = LimitChange.newBuilder().setName(tenant).build();
        return shards.propose(
                        HomeShards.REGISTRY,
                        HomeShards.keyed(key, "change limits", subject).setChangeLimits(change))
                .getLimits(0)
                .getLimitsMap();
    }

    public Optional<Edition> newerThan(long version) {
        HomeReply reply =
                shards.query(HomeShards.REGISTRY, HomeQuery.newBuilder().setLimitsSince(version));
        return reply.getLimitsVersion() == version
                ? Optional.empty()
                : Optional.of(new Edition(
                        reply.getLimitsVersion(),
                        reply.getLimitsList().stream()
                                .collect(Collectors.toMap(TenantLimits::getTenant, TenantLimits::getLimitsMap))));
    }
}
