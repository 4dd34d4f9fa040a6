package io.tallyhouse.client;

import com.fasterxml.jackson.databind.JsonNode;
import io.tallyhouse.client.http.Resend;
import io.tallyhouse.client.http.Rest;
import io.tallyhouse.client.http.RestJson;
import io.tallyhouse.client.http.RoutePath;
import java.math.BigDecimal;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A tenant's SQL. */
public final class Queries {
    private static final Pattern SETS =
            Pattern.compile("(?is)(?:\\s++|--[^\\n\\r]*+|/\\*.*?\\*/)*+(?:SET|RESET|USE)\\b");

    /** A submission that is answered only after this time saves most queries a request. */
    private static final Duration SHORT_QUERY = Duration.ofMillis(200);

    /** How long a node may try to answer directly, before it queues the statement. */
    private static final Duration DIRECT_READ = Duration.ofSeconds(2);

    private static final String ARROW = "application/vnd.apache.arrow.stream";

    private final Rest rest;
    private final RoutePath route;
    private final String namespace;
    private final String timeZone;
    private final String transaction;

    Queries(Rest rest, RoutePath route) {
        this(rest, route, "", "", "");
    }

    private Queries(Rest rest, RoutePath route, String namespace, String timeZone, String transaction) {
        this.rest = rest;
        this.route = route;
        this.namespace = namespace;
        this.timeZone = timeZone;
        this.transaction = transaction;
    }

    /** Makes statements look here for the tables that they name without a namespace. */
    public Queries in(String defaultNamespace) {
        return new Queries(rest, route, defaultNamespace, timeZone, transaction);
    }

    /** Makes statements work in this time zone instead of UTC. It also lets them be SET or USE; see {@link #after}. */
    public Queries inTimeZone(String zone) {
        return new Queries(rest, route, namespace, zone, transaction);
    }

    /** Makes a statement part of the transaction whose last result had this token. The token {@code new} begins one. */
    public Queries inTransaction(String token) {
        return new Queries(rest, route, namespace, timeZone, token);
    }

    /** Waits for a SET, RESET or USE, and returns a handle with its settings. Any other statement leaves them as they are. */
    public Queries after(Query query) {
        if (!changesSettings(query.sql())) {
            return this;
        }
        JsonNode settings = query.rows().rows().findFirst().orElseThrow();
        return new Queries(
                rest, route, settings.required(0).asText(), settings.required(1).asText(), transaction);
    }

    public static boolean changesSettings(String sql) {
        return SETS.matcher(sql).lookingAt();
    }

    /** Returns once the statement is durably queued. However often the request is resent, it makes one query. */
    public Query submit(String sql) {
        return submit(sql, List.of());
    }

    /** @param parameters for {@code ?} or {@code $1}: nulls, booleans, numbers, strings, lists, or maps of a {@code type} and a {@code value} */
    public Query submit(String sql, List<?> parameters) {
        return submit(sql, parameters, false, Duration.ZERO);
    }

    /** @param key a UUIDv7 of the present time, from which {@link io.tallyhouse.model.QueryIds} tells the query's id */
    public Query submit(String sql, List<?> parameters, UUID key) {
        return new Query(
                rest, route, rest.send("POST", route, submission(sql, parameters, false), Resend.WITH_KEY, key));
    }

    /** Submits a statement, and waits until it has finished. */
    public Query run(String sql) {
        Query query = submit(sql, List.of(), false, SHORT_QUERY);
        query.await();
        return query;
    }

    /**
     * A query's result as Arrow IPC streams, once it has finished. A short read then takes one request, and stores nothing but a
     * record that it ran.
     */
    public Stream<byte[]> read(String sql, List<?> parameters) {
        HttpResponse<byte[]> reply = rest.allowing(SHORT_QUERY.plus(DIRECT_READ))
                .postAccepting(
                        ARROW, route.with("wait-ms", SHORT_QUERY.toMillis()), submission(sql, parameters, false));
        if (reply.headers().allValues("Content-Type").contains(ARROW)) {
            return Stream.of(reply.body());
        }
        Query query = new Query(rest, route, RestJson.read(reply.body()));
        return IntStream.range(0, query.await().pages()).mapToObj(query::arrowPage);
    }

    /** A query whose result has the statement's columns and no rows. The statement is not run. */
    public Query describe(String sql) {
        return describe(sql, List.of());
    }

    public Query describe(String sql, List<?> parameters) {
        return submit(sql, parameters, true, SHORT_QUERY);
    }

    /** As {@link Query#cancel}, with no request before it. */
    public void cancel(String id) {
        var _ = rest.send("DELETE", route.to(id), null, Resend.REPEATABLE);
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

    private Query submit(String sql, List<?> parameters, boolean describeOnly, Duration wait) {
        RoutePath waiting = wait.isZero() ? route : route.with("wait-ms", wait.toMillis());
        return new Query(
                rest,
                route,
                rest.allowing(wait).send("POST", waiting, submission(sql, parameters, describeOnly), Resend.WITH_KEY));
    }

    /** The body of the request that submits a statement. */
    public Map<String, Object> submission(String sql, List<?> parameters, boolean describeOnly) {
        Map<String, Object> body =
                new TreeMap<>(Map.of("sql", sql, "namespace", namespace, "describe-only", describeOnly));
        if (!parameters.isEmpty()) {
            body.put("parameters", exact(parameters));
        }
        if (!timeZone.isEmpty()) {
            body.put("time-zone", timeZone);
        }
        if (!transaction.isEmpty()) {
            body.put("transaction", transaction);
        }
        return body;
    }

    /** As a JSON number, a decimal would be read as a double. */
    private static List<?> exact(List<?> values) {
        return values.stream()
                .map(value -> value instanceof BigDecimal number
                        ? decimal(number)
                        : value instanceof List<?> list ? exact(list) : value)
                .toList();
    }

    private static Object decimal(BigDecimal number) {
        int scale = Math.max(number.scale(), 0);
        int digits = Math.max(number.precision() - number.scale(), 0) + scale;
        // With no digit before its point, DuckDB would print 0.5 as .5.
        int precision = digits == scale && digits < 38 ? digits + 1 : digits;
        return Map.of("type", "DECIMAL(%d,%d)".formatted(precision, scale), "value", number.toPlainString());
    }
}
