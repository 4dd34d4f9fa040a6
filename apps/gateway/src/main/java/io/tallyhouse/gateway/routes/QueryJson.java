package io.tallyhouse.gateway.routes;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tallyhouse.catalog.protocol.QueryStates;
import io.tallyhouse.catalog.protocol.queries.Query;
import io.tallyhouse.catalog.protocol.queries.QueryRecord;
import io.tallyhouse.catalog.protocol.queries.Result;
import io.tallyhouse.gateway.http.Json;
import io.tallyhouse.model.Failure;
import java.net.HttpURLConnection;
import java.util.Locale;

/** A query as the routes show it. */
final class QueryJson {
    static final String WITHHELD = "only its sender and the tenant's admins can read a query's text, error and rows";

    private QueryJson() {}

    /** @param withText whether to show the statement and any error's message, which can quote rows */
    static JsonNode of(QueryRecord record, boolean withText) {
        Query query = record.getQuery();
        ObjectNode json = Json.object()
                .put("query-id", query.getId().getUuid())
                .put("tenant", query.getSubmitter().getTenantName())
                .put("actor", query.getSubmitter().getCredential())
                .put("state", state(query))
                .put("progress", query.getProgress())
                .put("attempts", query.getAttempt())
                .put("cpu-seconds", query.getCpuMs() / 1000.0)
                .put("submitted-at-ms", query.getSubmittedAtMs());
        if (record.hasJob() && withText) {
            json.put("sql", record.getJob().getSql());
        }
        if (query.getAttempt() > 0) {
            json.put("started-at-ms", query.getStartedAtMs());
        }
        if (!query.getWorker().isEmpty()) {
            json.put("worker", query.getWorker());
        }
        if (!QueryStates.isOpen(query)) {
            json.put("ended-at-ms", query.getEndedAtMs())
                    .put(
                            "expires-at-ms",
                            query.getEndedAtMs() + query.getLifetimes().getResultMs());
        }
        if (query.hasStream()) {
            json.putObject("stream").put("id", query.getStream().getRun()).put("pages", QueryStates.pages(query));
        }
        if (query.hasResult()) {
            putResult(query.getResult(), json.putObject("result"));
        }
        if (withText && !query.getResult().getTransaction().isEmpty()) {
            json.withObjectProperty("result")
                    .put("transaction", query.getResult().getTransaction());
        }
        if (query.hasProblem()) {
            Failure failure = Failure.valueOf(query.getProblem().getFailure());
            json.putObject("error")
                    .put("message", withText ? query.getProblem().getMessage() : WITHHELD)
                    .put("type", failure.errorType())

                    // 429 would mean that the same request may yet succeed, but this query has ended.
                    .put(
                            "code",
                            failure == Failure.UNAVAILABLE ? HttpURLConnection.HTTP_UNAVAILABLE : failure.httpStatus());
        }
        if (withText && !query.getProblem().getTransaction().isEmpty()) {
            json.withObjectProperty("error")
                    .put("transaction", query.getProblem().getTransaction());
        }
        return json;
    }

    static String state(Query query) {
        return query.getState().name().toLowerCase(Locale.ROOT);
    }

    private static void putResult(Result result, ObjectNode json) {
        json.put("rows", result.getRows())
                .put("pages", result.getPages())
                .put("bytes", result.getBytes())
                .put("files-read", result.getFilesRead())
                .put("bytes-read", result.getBytesRead());
        if (result.hasRowsChanged()) {
            json.put("rows-changed", result.getRowsChanged());
        }
    }
}
