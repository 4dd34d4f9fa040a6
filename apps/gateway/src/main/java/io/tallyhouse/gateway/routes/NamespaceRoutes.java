package io.tallyhouse.gateway.routes;

import static io.netty.handler.codec.http.HttpMethod.DELETE;
import static io.netty.handler.codec.http.HttpMethod.GET;
import static io.netty.handler.codec.http.HttpMethod.HEAD;
import static io.netty.handler.codec.http.HttpMethod.POST;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.google.common.base.Splitter;
import com.google.common.collect.Sets;
import com.google.common.primitives.Longs;
import io.tallyhouse.catalog.client.names.Namespaces;
import io.tallyhouse.gateway.Backend;
import io.tallyhouse.gateway.http.Json;
import io.tallyhouse.gateway.http.Request;
import io.tallyhouse.gateway.http.Response;
import io.tallyhouse.gateway.http.RouteSet;
import io.tallyhouse.gateway.http.Routes;
import io.tallyhouse.iceberg.commit.NewTables;
import io.tallyhouse.iceberg.compat.JavaLibrary;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.access.Grants;
import io.tallyhouse.model.access.Privilege;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Iceberg's namespace routes. */
public record NamespaceRoutes(Backend backend, Paging paging) implements RouteSet {
    @Override
    public void addTo(Routes routes) {
        routes.standard(GET, Routes.PREFIX + "/namespaces", this::list)
                .taking(Paging.PREFIX_OPTIONS)
                .taking("parent");
        routes.standard(POST, Routes.PREFIX + "/namespaces", this::create);
        routes.standard(GET, Routes.NAMESPACE, this::describe);
        routes.standard(HEAD, Routes.NAMESPACE, this::exists);
        routes.standard(DELETE, Routes.NAMESPACE, this::drop).taking("cascade", "unchanged-since");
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
                        (only, after, limit) -> namespaces().list(request.tenant(), parent, only, after, limit))
                .respond("namespaces", name -> ((ArrayNode) Json.tree(parent)).add(name));
    }

    private Response create(Request request) {
        Fields body = new Fields(request.json());
        List<String> levels = body.texts("namespace");
        Map<String, String> properties = body.textMap("properties");
        request.client().grants().require(Privilege.WRITE, levels);
        namespaces().create(request.tenant(), levels, properties, request.requestKey());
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
        if (request.queryFlag("cascade", false)) {
            Duration kept = backend.catalog().pins().holdDuration();
            backend.home()
                    .cascades()
                    .drop(request.tenant(), request.namespace(), unchangedSince(request), kept, request.requestKey());
        } else {
            namespaces().drop(request.tenant(), request.namespace(), request.requestKey());
        }
        return Response.noContent();
    }

    private static Map<TableId, Long> unchangedSince(Request request) {
        Map<TableId, Long> snapshots = new HashMap<>();
        for (String term : Splitter.on(',')
                .omitEmptyStrings()
                .split(request.query("unchanged-since").orElse(""))) {
            List<String> parts = Splitter.on(':').limit(2).splitToList(term);
            Optional<TableId> table = request.tenant().tableWithUuid(parts.getFirst());
            Long snapshotId = Longs.tryParse(parts.getLast());
            if (table.isEmpty() || snapshotId == null) {
                throw Failure.INVALID.because("unchanged-since has the form TABLE-UUID:SNAPSHOT-ID,...");
            }
            snapshots.put(table.get(), snapshotId);
        }
        return snapshots;
    }

    private Namespaces namespaces() {
        return backend.home().namespaces();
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
                namespaces().update(request.tenant(), request.namespace(), updates, removals, request.requestKey());
        return Response.json(Json.tree(Map.of(
                "updated", updates.keySet(),
                "removed", removed,
                "missing", Sets.difference(removals, Set.copyOf(removed)))));
    }

    private Map<String, String> properties(Request request) {
        return namespaces().properties(request.tenant(), request.namespace());
    }

    private static Response described(List<String> levels, Map<String, String> properties) {
        return Response.json(Json.tree(Map.of("namespace", levels, "properties", properties)));
    }
}
