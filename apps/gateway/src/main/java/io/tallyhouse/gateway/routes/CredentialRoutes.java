package io.tallyhouse.gateway.routes;

import static io.netty.handler.codec.http.HttpMethod.GET;

import io.tallyhouse.catalog.protocol.Client;
import io.tallyhouse.gateway.Backend;
import io.tallyhouse.gateway.StorageAccess;
import io.tallyhouse.gateway.http.Json;
import io.tallyhouse.gateway.http.Request;
import io.tallyhouse.gateway.http.Response;
import io.tallyhouse.gateway.http.RouteSet;
import io.tallyhouse.gateway.http.Routes;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.access.Privilege;
import io.tallyhouse.model.catalog.TableRef;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;

/** Credentials for one table's location: they write it too, unless the caller has only the read role. */
public record CredentialRoutes(Backend backend) implements RouteSet {
    private static final Duration LONGEST_LIFETIME = Duration.ofHours(1);
    /** Covers an upload that starts just before its credentials end, and clocks that differ. */
    private static final int MARGIN_DIVISOR = 6;

    @Override
    public void addTo(Routes routes) {
        routes.standard(
                GET,
                Routes.TABLE + "/credentials",
                request -> backend.onTable(request, table -> vend(request.client(), table)));
        routes.tenant(GET, Routes.PREFIX + "/tables/{table-uuid}/credentials", this::refresh);
    }

    /** An engine that loaded the table goes on reading it after a rename or drop. */
    private Response refresh(Request request) {
        RequestException missing = Failure.NO_SUCH_TABLE.because("no table has this UUID");
        TableId table =
                request.tenant().tableWithUuid(request.path("table-uuid")).orElseThrow(() -> missing);
        return vend(backend.authorize(request.client(), Privilege.READ, table), TableRef.byId(table));
    }

    private Response vend(Client client, TableRef table) {
        // They keep a dropped table's tombstone, and should not keep it longer than a load does.
        Duration lifetime = Collections.min(
                List.of(LONGEST_LIFETIME, backend.catalog().pins().holdDuration()));
        Instant expiresAt = backend.clock().instant().plus(lifetime);
        backend.catalog().commits().allowWrites(table, lifetime.plus(lifetime.dividedBy(MARGIN_DIVISOR)));
        StorageAccess.Grant grant = backend.storage().forRole(client, table.id(), expiresAt);
        return Response.json(Json.object().set("storage-credentials", grant.storageCredentials()))
                .header("Cache-Control", "no-store");
    }
}
