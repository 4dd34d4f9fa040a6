package io.tallyhouse.gateway.routes;

import static io.netty.handler.codec.http.HttpMethod.DELETE;
import static io.netty.handler.codec.http.HttpMethod.GET;
import static io.netty.handler.codec.http.HttpMethod.HEAD;
import static io.netty.handler.codec.http.HttpMethod.POST;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.google.common.collect.Sets;
import io.tallyhouse.catalog.client.names.Namespaces;
import io.tallyhouse.gateway.http.Json;
import io.tallyhouse.gateway.http.Request;
import io.tallyhouse.gateway.http.Response;
import io.tallyhouse.gateway.http.RouteSet;
import io.tallyhouse.gateway.http.Routes;
import io.tallyhouse.iceberg.commit.NewTables;
import io.tallyhouse.iceberg.compat.JavaLibrary;
import io.tallyhouse.model.access.Grants;
import io.tallyhouse.model.access.Privilege;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Iceberg's namespace routes. */
public record NamespaceRoutes(Namespaces namespaces, Paging paging) implements RouteSet {
    @Override
    public void addTo(Routes routes) {
        routes.standard(GET, Routes.PREFIX + "/namespaces", this::list)
                .taking(Paging.PREFIX_OPTIONS)
                .taking("parent");
        routes.standard(POST, Routes.PREFIX + "/namespaces", this::create);
        routes.standard(GET, Routes.NAMESPACE, this::describe);
        routes.standard(HEAD, Routes.NAMESPACE, this::exists);
        routes.standard(DELETE, Routes.NAMESPACE, this::drop);
        routes.standard(POST, Routes.NAMESPACE + "/properties", this::update);
    }

    private Response list(Request request) {
        String joined = request.query("parent").orElse("");
        List<String> parent = joined.isEmpty() ? List.of() : Request.levels(joined);
        return paging.namesIn(
                        request,
                        parent,
                        Paging.scope(request, "namespaces/" + joined),
                        Grants::shows,
                        (only, after, limit) -> namespaces.list(request.tenant(), parent, only, after, limit))
                .respond("namespaces", name -> ((ArrayNode) Json.tree(parent)).add(name));
    }

    private Response create(Request request) {
        Fields body = new Fields(request.json());
        List<String> levels = body.texts("namespace");
        Map<String, String> properties = body.textMap("properties");
        request.client().grants().require(Privilege.WRITE, levels);
        namespaces.create(request.tenant(), levels, properties, request.requestKey());
        return described(levels, properties);
    }

    /** A grant on something inside the namespace shows only that it exists. */
    private Response describe(Request request) {
        Map<String, String> properties = properties(request);
        Map<String, String> shown =
                new LinkedHashMap<>(request.client().grants().covers(request.namespace()) ? properties : Map.of());
        if (JavaLibrary.isNamedIn(request::header)) {
            // Without one, Trino creates a table before its query has run, and leaves it empty if that fails.
            shown.putIfAbsent("location", NewTables.ANYWHERE);
        }
        return described(request.namespace(), shown);
    }

    private Response exists(Request request) {
        properties(request);
        return Response.noContent();
    }

    private Response drop(Request request) {
        namespaces.drop(request.tenant(), request.namespace(), request.requestKey());
        return Response.noContent();
    }

    private Response update(Request request) {
        Fields body = new Fields(request.json());
        Map<String, String> updates = body.textMap("updates");
        Set<String> removals = new LinkedHashSet<>(body.texts("removals"));
        Set<String> both = Sets.intersection(removals, updates.keySet());
        if (!both.isEmpty()) {
            return Response.error(422, "UnprocessableEntityException", "cannot both update and remove " + both);
        }
        List<String> removed =
                namespaces.update(request.tenant(), request.namespace(), updates, removals, request.requestKey());
        return Response.json(Json.tree(Map.of(
                "updated", updates.keySet(),
                "removed", removed,
                "missing", Sets.difference(removals, Set.copyOf(removed)))));
    }

    private Map<String, String> properties(Request request) {
        return namespaces.properties(request.tenant(), request.namespace());
    }

    private static Response described(List<String> levels, Map<String, String> properties) {
        return Response.json(Json.tree(Map.of("namespace", levels, "properties", properties)));
    }
}
