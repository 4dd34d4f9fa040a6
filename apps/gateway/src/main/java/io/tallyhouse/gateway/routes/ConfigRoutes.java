package io.tallyhouse.gateway.routes;

import static io.netty.handler.codec.http.HttpMethod.GET;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tallyhouse.gateway.http.Json;
import io.tallyhouse.gateway.http.Request;
import io.tallyhouse.gateway.http.Response;
import io.tallyhouse.gateway.http.Route;
import io.tallyhouse.gateway.http.RouteSet;
import io.tallyhouse.gateway.http.Routes;
import io.tallyhouse.iceberg.compat.PyIceberg;
import io.tallyhouse.model.Failure;
import java.time.Duration;

/** The first call of every Iceberg client, which tells it its prefix and what this server can do. */
public record ConfigRoutes(Duration requestKeyLifetime) implements RouteSet {
    @Override
    public void addTo(Routes routes) {
        routes.tenant(GET, "/v1/config", request -> config(request, routes))
                .taking("warehouse")
                .ignoringOthers();
    }

    private Response config(Request request, Routes routes) {
        String tenant = request.tenant().name();
        if (request.query("warehouse")
                .filter(name -> !name.isEmpty() && !name.equals(tenant))
                .isPresent()) {
            throw Failure.FORBIDDEN.because("this token reaches only the warehouse " + tenant);
        }
        ObjectNode reply = Json.object();
        reply.putObject("defaults");
        ObjectNode overrides = reply.putObject("overrides").put("prefix", tenant);
        PyIceberg.overrides(PyIceberg.namedIn(request::header)).forEach(overrides::put);
        reply.put("idempotency-key-lifetime", requestKeyLifetime.toString());
        ArrayNode endpoints = reply.putArray("endpoints");
        routes.all().stream().filter(Route::standard).forEach(route -> endpoints.add(route.toString()));
        return Response.json(reply);
    }
}
