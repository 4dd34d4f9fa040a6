package io.tallyhouse.client;

import io.tallyhouse.client.http.Resend;
import io.tallyhouse.client.http.Rest;
import io.tallyhouse.client.http.RestJson;
import io.tallyhouse.client.http.RoutePath;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** A tenant's SQL. */
public final class Queries {
    private final Rest rest;
    private final RoutePath route;
    private final String namespace;

    Queries(Rest rest, RoutePath route, String namespace) {
        this.rest = rest;
        this.route = route;
        this.namespace = namespace;
    }

    /** Makes statements look here for the tables that they name without a namespace. */
    public Queries in(String defaultNamespace) {
        return new Queries(rest, route, defaultNamespace);
    }

    /** Returns once the statement is durably queued. However often the request is resent, it makes one query. */
    public Query submit(String sql) {
        return submit(sql, false);
    }

    /** Submits a statement, and waits until it has finished. */
    public Query run(String sql) {
        Query query = submit(sql);
        query.await();
        return query;
    }

    /** A query whose result has the statement's columns and no rows. The statement is not run. */
    public Query describe(String sql) {
        return submit(sql, true);
    }

    public Query byId(String id) {
        return new Query(rest, route, rest.get(route.to(id)));
    }

    /** Newest first, with long statements cut short. */
    public Stream<QueryStatus> list() {
        return list(rest, route);
    }

    static Stream<QueryStatus> list(Rest rest, RoutePath route) {
        return rest.items(route, "queries").map(json -> RestJson.as(QueryStatus.class, json));
    }

    private Query submit(String sql, boolean describeOnly) {
        Map<String, Object> body =
                new TreeMap<>(Map.of("sql", sql, "namespace", namespace, "describe-only", describeOnly));
        return new Query(rest, route, rest.send("POST", route, body, Resend.WITH_KEY));
    }
}
