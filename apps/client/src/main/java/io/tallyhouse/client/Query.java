package io.tallyhouse.client;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Strings;
import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
import com.google.common.collect.Streams;
import io.tallyhouse.client.http.Resend;
import io.tallyhouse.client.http.Rest;
import io.tallyhouse.client.http.RestJson;
import io.tallyhouse.client.http.RoutePath;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** A submitted statement. It runs on whether or not this client stays connected. */
public final class Query {
    private static final Duration LONG_WAIT = Duration.ofSeconds(5);

    public record Column(String name, String type) {}

    /** @param rows each a JSON array, fetched page by page as the stream is read */
    public record Rows(List<Column> columns, Stream<JsonNode> rows) {}

    private final Rest rest;
    private final RoutePath route;
    private volatile QueryStatus latest;

    Query(Rest rest, RoutePath queries, JsonNode status) {
        this.rest = rest;
        this.latest = RestJson.as(QueryStatus.class, status);
        this.route = queries.to(latest.queryId());
    }

    public String id() {
        return latest.queryId();
    }

    String sql() {
        return Strings.nullToEmpty(latest.sql());
    }

    public QueryStatus status() {
        return status(Duration.ZERO);
    }

    /** Returns when the query ends, or else after about this long. */
    public QueryStatus status(Duration wait) {
        return refreshed(route, wait);
    }

    private QueryStatus refreshed(RoutePath from, Duration wait) {
        if (!latest.hasEnded()) {
            latest = RestJson.as(QueryStatus.class, rest.allowing(wait).get(from.with("wait-ms", wait.toMillis())));
        }
        return latest;
    }

    /**
     * Waits for the end, through any outage of the cluster, and throws if the query failed or was cancelled. If the wait
     * itself fails, as on an interrupt, the failure is {@code UNKNOWN}.
     */
    public QueryStatus.Result await() {
        return await(LONG_WAIT, _ -> {});
    }

    /** @param watcher is told about this often how the query is doing */
    public QueryStatus.Result await(Duration interval, Consumer<QueryStatus> watcher) {
        return awaitPages(Integer.MAX_VALUE, interval, watcher).requireResult();
    }

    /**
     * The result's pages, each as soon as the query has made it. A query that loses its worker after a page has been read
     * fails, where another would be run again.
     *
     * @param watcher is told how the query is doing, about this often while a page is awaited
     */
    public ResultPages pages(Duration interval, Consumer<QueryStatus> watcher) {
        return new ResultPages(this, interval, watcher);
    }

    public ResultPages pages() {
        return pages(LONG_WAIT, _ -> {});
    }

    /** Returns when the query has ended or has its first page, or else after about this long. */
    public QueryStatus statusAtFirstPage(Duration wait) {
        return refreshed(route.with("wait-pages", 1), wait);
    }

    /** Returns once the query has so many, or has ended. */
    QueryStatus awaitPages(int pages, Duration interval, Consumer<QueryStatus> watcher) {
        while (!latest.hasEnded() && latest.earlyPages() < pages) {
            try {
                if (!refreshed(route.with("wait-pages", pages), interval).hasEnded()) {
                    watcher.accept(latest);
                }
            } catch (RequestException failed) {
                if (failed.failure() != Failure.UNAVAILABLE
                        || Thread.currentThread().isInterrupted()) {
                    throw Failure.UNKNOWN.because(
                            "query %s may go on, and change what it names: %s".formatted(id(), failed.getMessage()),
                            failed);
                }
            }
        }
        return latest;
    }

    /** Does nothing to a query that has ended. It is a {@code CONFLICT} once a write has begun to commit. */
    public QueryStatus cancel() {
        latest = RestJson.as(QueryStatus.class, rest.send("DELETE", route, null, Resend.REPEATABLE));
        return latest;
    }

    /** Waits for the end first. */
    public Rows rows() {
        await();
        PeekingIterator<JsonNode> pages =
                Iterators.peekingIterator(rest.pages(route.to("rows")).iterator());
        List<Column> columns =
                List.of(RestJson.as(Column[].class, requireNonNull(pages.peek()).required("columns")));
        return new Rows(
                columns,
                Streams.stream(Iterators.concat(
                        Iterators.transform(pages, page -> page.required("rows").iterator()))));
    }

    /** One of a finished query's pages, counted from 0, as a whole Arrow IPC stream. */
    public byte[] arrowPage(int page) {
        return rest.getBytes(route.to("pages", Integer.toString(page)));
    }

    byte[] arrowPage(int page, String streamId) {
        return rest.getBytes(route.to("pages", Integer.toString(page)).with("stream-id", streamId));
    }

    /** It asks no node. */
    public boolean isKnownToHaveEnded() {
        return latest.hasEnded();
    }
}
