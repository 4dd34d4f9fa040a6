package io.tallyhouse.gateway.routes;

import static io.netty.handler.codec.http.HttpMethod.DELETE;
import static io.netty.handler.codec.http.HttpMethod.GET;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tallyhouse.catalog.home.Tenant;
import io.tallyhouse.gateway.Backend;
import io.tallyhouse.gateway.http.Json;
import io.tallyhouse.gateway.http.Request;
import io.tallyhouse.gateway.http.Response;
import io.tallyhouse.gateway.http.RouteSet;
import io.tallyhouse.gateway.http.Routes;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.Pins;
import java.util.List;
import java.util.Optional;

/** An operator's view of a tenant's pins, and of the holds for its Iceberg engines, whose numbers are negative. */
public record OperatorPinRoutes(Backend backend, Paging paging) implements RouteSet {
    private static final String PINS = "/admin/v1/tenants/{tenant}/pins";

    @Override
    public void addTo(Routes routes) {
        routes.operator(GET, PINS, this::list);
        routes.operator(DELETE, PINS + "/{pin-id}", this::end);
    }

    private Response list(Request request) {
        Tenant tenant = named(request);
        String scope = tenant.id() + "/pins";
        int size = Paging.pageSize(request);
        PinId from = paging.position(request, scope)
                .map(token -> PinId.parse(tenant, new String(token, UTF_8)))
                .orElse(new PinId(new TableId(tenant.id(), 1, 0), 0));
        List<Pins.Listed> pins = backend.catalog().pins().list(from.table(), from.number(), size + 1);
        Optional<String> next = pins.stream()
                .skip(size)
                .findFirst()
                .map(pin -> paging.token(scope, idOf(pin).getBytes(UTF_8)));
        return new Paging.Reply<>(pins.stream().limit(size).toList(), next).respond("pins", OperatorPinRoutes::json);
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

    private Tenant named(Request request) {
        return backend.home().tenants().named(request.path("tenant"));
    }
}
