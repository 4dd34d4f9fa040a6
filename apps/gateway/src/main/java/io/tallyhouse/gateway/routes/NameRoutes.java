package io.tallyhouse.gateway.routes;

import static io.netty.handler.codec.http.HttpMethod.DELETE;
import static io.netty.handler.codec.http.HttpMethod.GET;
import static io.netty.handler.codec.http.HttpMethod.HEAD;
import static io.netty.handler.codec.http.HttpMethod.POST;

import com.fasterxml.jackson.databind.JsonNode;
import io.tallyhouse.catalog.client.names.Names;
import io.tallyhouse.catalog.client.names.Names.Kind;
import io.tallyhouse.gateway.Backend;
import io.tallyhouse.gateway.http.Json;
import io.tallyhouse.gateway.http.Request;
import io.tallyhouse.gateway.http.Response;
import io.tallyhouse.gateway.http.RouteSet;
import io.tallyhouse.gateway.http.Routes;
import io.tallyhouse.gateway.iceberg.ReplacementCookie;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.access.Grants;
import io.tallyhouse.model.access.Privilege;
import io.tallyhouse.model.catalog.Catalog;
import io.tallyhouse.model.catalog.TableName;
import io.tallyhouse.model.upgrade.Change;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** Iceberg's routes that list, find, rename and drop tables and views. */
public record NameRoutes(Names names, Catalog catalog, Paging paging) implements RouteSet {
    @Override
    public void addTo(Routes routes) {
        addTo(routes, Kind.TABLE, "/tables", Routes.TABLE);
        addTo(routes, Kind.VIEW, "/views", Routes.VIEW);
    }

    private void addTo(Routes routes, Kind kind, String collection, String member) {
        routes.standard(GET, Routes.NAMESPACE + collection, request -> list(request, kind))
                .taking(Paging.PREFIX_OPTIONS);
        routes.standard(POST, Routes.PREFIX + collection + "/rename", request -> rename(request, kind))
                .taking("table-uuid")
                .refusingOthers();
        routes.standard(HEAD, member, request -> exists(request, kind));
        routes.standard(DELETE, member, request -> drop(request, kind))
                .taking("table-uuid")
                .taking(kind == Kind.TABLE ? List.of("purgeRequested", "unchanged-since") : List.of())
                .refusingOthers();
    }

    private Response list(Request request, Kind kind) {
        List<String> namespace = request.namespace();
        JsonNode levels = Json.tree(namespace);
        return paging.namesIn(
                        request,
                        namespace,
                        Paging.scope(request, kind + "/" + request.path("namespace")),
                        Grants::covers,
                        (only, after, limit) -> names.list(request.tenant(), kind, namespace, only, after, limit))
                .respond("identifiers", name -> Json.object().put("name", name).set("namespace", levels));
    }

    private Response exists(Request request, Kind kind) {
        TableName name = request.tableName();
        if (names.find(request.tenant(), kind, name)
                .filter(found -> Backend.isMeant(request, found))
                .isEmpty()) {
            Response missing = Response.error(kind.missing(name));
            return kind == Kind.VIEW ? new ReplacementCookie(request).awaitLoad(missing) : missing;
        }
        return Response.noContent();
    }

    private Response rename(Request request, Kind kind) {
        Fields body = new Fields(request.json());
        TableName source = writable(request, body.nested("source"));
        names.rename(
                request.tenant(),
                kind,
                source,
                meant(request, kind, source),
                writable(request, body.nested("destination")),
                request.requestKey());
        return Response.noContent();
    }

    private Response drop(Request request, Kind kind) {
        boolean keepsRows =
                !request.queryFlag("purgeRequested", false) && kind == Kind.TABLE && catalog.has(Change.UNDROP);
        TableName name = request.tableName();
        names.drop(
                request.tenant(),
                kind,
                name,
                meant(request, kind, name),
                request.queryNumber("unchanged-since"),
                keepsRows ? catalog.pins().holdDuration() : Duration.ZERO,
                request.requestKey());
        return Response.noContent();
    }

    private static Optional<TableId> meant(Request request, Kind kind, TableName name) {
        return request.query("table-uuid")
                .map(uuid -> request.tenant().tableWithUuid(uuid).orElseThrow(() -> kind.missing(name)));
    }

    private static TableName writable(Request request, Fields identifier) {
        TableName name = TableName.newBuilder()
                .addAllNamespace(identifier.texts("namespace"))
                .setName(identifier.text("name"))
                .build();
        request.client().grants().require(Privilege.WRITE, Grants.path(name));
        return name;
    }
}
