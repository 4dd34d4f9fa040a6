package io.tallyhouse.client;

import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Consumer;

/** Reads a query's result in order, while the query runs. Each page is a whole Arrow IPC stream. */
public final class ResultPages {
    /** A failing query deletes its pages just before its state changes. */
    private static final Duration PATIENCE = Duration.ofSeconds(5);

    private final Query query;
    private final Duration interval;
    private final Consumer<QueryStatus> watcher;
    private Optional<String> streamId = Optional.empty();
    private int page;

    ResultPages(Query query, Duration interval, Consumer<QueryStatus> watcher) {
        this.query = query;
        this.interval = interval;
        this.watcher = watcher;
    }

    /** Empty after the last page. It throws if the query fails, and the pages so far are then only part of a result. */
    public Optional<byte[]> next() {
        while (true) {
            QueryStatus status = query.awaitPages(page + 1, interval, watcher);
            int pages = status.hasEnded() ? status.requireResult().pages() : status.earlyPages();
            Optional<String> present = Optional.ofNullable(status.stream()).map(QueryStatus.Stream::id);
            if (page > 0 && !present.equals(streamId)) {
                throw Failure.UNAVAILABLE.because("the query started again after some of its rows had been read");
            }
            streamId = present;
            if (page >= pages) {
                return Optional.empty();
            }
            try {
                byte[] bytes = streamId.map(id -> query.arrowPage(page, id)).orElseGet(() -> query.arrowPage(page));
                page++;
                return Optional.of(bytes);
            } catch (RequestException failed) {
                // If the query has failed or lost its worker meanwhile, that is the thing to report or to wait out.
                if (status.hasEnded() || isSameRun(status, query.status(PATIENCE))) {
                    throw failed;
                }
            }
        }
    }

    /** For a reader that wants no more. It cancels the query if that still runs, and never fails. */
    public void abandon() {
        try {
            if (!query.isKnownToHaveEnded()) {
                query.cancel();
            }
        } catch (RequestException _) {
            // It then runs to its end, which does no harm.
        }
    }

    private static boolean isSameRun(QueryStatus before, QueryStatus now) {
        return now.state().equals(before.state()) && now.attempts() == before.attempts();
    }
}
