package io.tallyhouse.server;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import io.tallyhouse.catalog.protocol.Client;
import io.tallyhouse.catalog.protocol.QuerySubmitters;
import io.tallyhouse.catalog.protocol.TenantAccount;
import io.tallyhouse.catalog.protocol.queries.Query;
import io.tallyhouse.client.Tallyhouse;
import io.tallyhouse.client.Tenant;
import io.tallyhouse.client.http.Rest;
import io.tallyhouse.gateway.Gateway;
import io.tallyhouse.gateway.auth.Tokens;
import io.tallyhouse.query.service.Submitters;
import java.util.function.ToLongFunction;

/** Lets a worker call its own node's routes with tokens for the credential that submitted a query. */
final class LocalSubmitters implements Submitters {
    private static final int CACHE_BYTES = 32 << 20;
    private static final int CLIENT_BYTES = 3 << 10;

    /** Each short name in a grant is a string of its own. */
    private static final int BYTES_PER_GRANT_CHAR = 32;

    private final Gateway.Security security;
    private final ToLongFunction<TenantAccount> spentQuota;
    private final LoadingCache<Client, Tenant> handles;

    LocalSubmitters(Tallyhouse house, Gateway.Security security, ToLongFunction<TenantAccount> spentQuota) {
        Tokens tokens = security.guard().tokens();
        this.security = security;
        this.spentQuota = spentQuota;
        this.handles = Caffeine.newBuilder()
                .maximumWeight(CACHE_BYTES)
                .weigher((Client client, Tenant _) -> CLIENT_BYTES
                        + BYTES_PER_GRANT_CHAR
                                * String.join("", client.grants().texts()).length())
                .build(client -> house.tenant(
                        client.tenant().name(), () -> new Rest.Token(tokens.issue(client), tokens.lifetime())));
    }

    @Override
    public Tenant actingFor(Client client) {
        return handles.get(client);
    }

    @Override
    public void confirm(Query query) {
        security.permits().of(QuerySubmitters.clientOf(query).secretId()).confirm();
    }

    @Override
    public long spentQuota(TenantAccount tenant) {
        return spentQuota.applyAsLong(tenant);
    }
}
