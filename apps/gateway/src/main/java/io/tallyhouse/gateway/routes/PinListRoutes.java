package io.tallyhouse.gateway.routes;

import static io.netty.handler.codec.http.HttpMethod.DELETE;
import static io.netty.handler.codec.http.HttpMethod.GET;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tallyhouse.catalog.protocol.TenantAccount;
import io.tallyhouse.gateway.Backend;
import io.tallyhouse.gateway.http.Json;
import io.tallyhouse.gateway.http.Request;
import io.tallyhouse.gateway.http.Response;
import io.tallyhouse.gateway.http.RouteSet;
import io.tallyhouse.gateway.http.Routes;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.Pins;
import io.tallyhouse.model.catalog.TableRef;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;

/** Lists pins and Iceberg engines' holds, whose numbers are negative: a table's, or for an operator a tenant's. */
public record PinListRoutes(Backend backend, Paging paging) implements RouteSet {
    private static final String PINS = "/admin/v1/tenants/{tenant}/pins";

    @Override
    public void addTo(Routes routes) {
        routes.tenant(GET, Routes.TABLE + "/pins", request -> backend.onTable(request, table -> listOn(request, table)))
                .taking(Paging.OPTIONS);
        routes.operator(GET, PINS, this::list).taking(Paging.OPTIONS);
        routes.operator(DELETE, PINS + "/{pin-id}", this::end);
    }

    private Response listOn(Request request, TableRef table) {
        // The id came from a cache, and only the table's shard can confirm that it still has the name.
        var _ = backend.catalog().tables().head(table);
        String scope = Paging.scope(request, "pins/" + table.id());
        long fromNumber =
                resumed(request, request.tenant(), scope).map(PinId::number).orElse(0L);
        return page(request, scope, limit -> backend.catalog().pins().listOn(table.id(), fromNumber, limit));
    }

    private Response list(Request request) {
        TenantAccount tenant = named(request);
        String scope = tenant.id() + "/pins";
        PinId from = resumed(request, tenant, scope).orElse(new PinId(new TableId(tenant.id(), 1, 0), 0));
        return page(request, scope, limit -> backend.catalog().pins().list(from.table(), from.number(), limit));
    }

    private Optional<PinId> resumed(Request request, TenantAccount tenant, String scope) {
        return paging.position(request, scope).map(token -> PinId.parse(tenant, new String(token, UTF_8)));
    }

    private Response page(Request request, String scope, IntFunction<List<Pins.Listed>> source) {
        int size = Paging.pageSize(request);
        List<Pins.Listed> pins = source.apply(size + 1);
        Optional<String> next = pins.stream()
                .skip(size)
                .findFirst()
                .map(pin -> paging.token(scope, idOf(pin).getBytes(UTF_8)));
        return new Paging.Reply<>(pins.stream().limit(size).toList(), next).respond("pins", PinListRoutes::json);
    }

    private Response end(Request request) {
        PinId id = PinId.parse(named(request), request.path("pin-id"));
        backend.catalog().pins().release(id.table(), id.number());
        return Response.noContent();
    }

    private static JsonNode json(Pins.Listed pin) {
        ObjectNode json = Json.object()
                .put("pin-id", idOf(pin))
                .put("kind", pin.number() < 0 ? "hold" : "pin")
                .put("table-uuid", pin.table().toString())
                .put("snapshot-id", pin.snapshotId())
                .put("expires-at-ms", pin.expiresAtMs());
        if (!pin.name().getName().isEmpty()) {
            json.put(
                    "table",
                    String.join(".", pin.name().getNamespaceList()) + "."
                            + pin.name().getName());
        }
        return json;
    }

    private static String idOf(Pins.Listed pin) {
        return new PinId(pin.table(), pin.number()).toString();
    }

    private TenantAccount named(Request request) {
        return backend.home().tenants().named(request.path("tenant"));
    }
}
