package io.tallyhouse.query.service;

import com.google.common.base.Stopwatch;
import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.collect.Comparators;
import com.google.common.util.concurrent.Uninterruptibles;
import io.tallyhouse.catalog.client.queries.QueryLedgers;
import io.tallyhouse.catalog.protocol.QueryStates;
import io.tallyhouse.catalog.protocol.queries.Query;
import io.tallyhouse.catalog.protocol.queries.QueryId;
import io.tallyhouse.catalog.protocol.queries.QueryRecord;
import io.tallyhouse.model.RequestException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/** The requests on this node that wait for queries' ends or pages. This node's worker tells them; of the others they must ask. */
final class QueryWaiters {
    private static final long SHORTEST_POLL_MS = 5;
    private static final long LONGEST_POLL_MS = 200;

    private final QueryLedgers ledgers;
    private final InstantSource clock;
    private final LoadingCache<QueryId, CompletableFuture<QueryRecord>> ends =
            CacheBuilder.newBuilder().weakValues().build(CacheLoader.from(() -> new CompletableFuture<>()));

    private final LoadingCache<QueryId, CompletableFuture<QueryRecord>> nextPages =
            CacheBuilder.newBuilder().weakValues().build(CacheLoader.from(() -> new CompletableFuture<>()));

    QueryWaiters(QueryLedgers ledgers, InstantSource clock) {
        this.ledgers = ledgers;
        this.clock = clock;
    }

    void changed(QueryRecord record) {
        CompletableFuture<QueryRecord> awaited = (QueryStates.isOpen(record.getQuery()) ? nextPages : ends)
                .asMap()
                .remove(record.getQuery().getId());
        if (awaited != null) {
            awaited.complete(record);
        }
    }

    /**
     * Asking at a tenth of the query's age adds about a twentieth to its time.
     *
     * @param isLocal whether the query is with this node's worker
     */
    QueryRecord await(QueryRecord known, long pages, Duration patience, BooleanSupplier isLocal) {
        Query query = known.getQuery();
        CompletableFuture<QueryRecord> end = ends.getUnchecked(query.getId());
        Stopwatch waited = Stopwatch.createStarted();
        QueryRecord latest = known;
        while (QueryStates.isAwaited(latest.getQuery(), pages)
                && waited.elapsed().compareTo(patience) < 0) {
            long pauseMs = isLocal.getAsBoolean()
                    ? LONGEST_POLL_MS
                    : Math.clamp((clock.millis() - query.getSubmittedAtMs()) / 10, SHORTEST_POLL_MS, LONGEST_POLL_MS);
            try {
                Duration pause = Comparators.min(Duration.ofMillis(pauseMs), patience.minus(waited.elapsed()));
                CompletableFuture<QueryRecord> news =
                        end.applyToEither(nextPages.getUnchecked(query.getId()), Function.identity());
                latest = Objects.requireNonNull(Uninterruptibles.getUninterruptibly(news, pause));
            } catch (TimeoutException | ExecutionException noWord) {
                try {
                    latest = ledgers.of(query.getSubmitter().getHomeShard()).find(query.getId());
                } catch (RequestException unreachable) {
                    break; // A refusal would tell a submitter that its query does not exist.
                }
            }
        }
        return latest;
    }
}
