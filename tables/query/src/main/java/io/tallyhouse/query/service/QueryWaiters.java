package io.tallyhouse.query.service;

import com.google.common.base.Stopwatch;
import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.collect.Comparators;
import io.tallyhouse.catalog.client.queries.QueryLedger;
import io.tallyhouse.catalog.client.queries.QueryLedgers;
import io.tallyhouse.catalog.protocol.QueryStates;
import io.tallyhouse.catalog.protocol.queries.Query;
import io.tallyhouse.catalog.protocol.queries.QueryId;
import io.tallyhouse.catalog.protocol.queries.QueryRecord;
import io.tallyhouse.model.RequestException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.function.BooleanSupplier;

/** The requests on this node that wait for queries' ends or pages. This node's worker tells them; of the others they must ask. */
final class QueryWaiters {
    private static final long SHORTEST_POLL_MS = 5;
    private static final long LONGEST_POLL_MS = 200;
    private static final long LONGEST_QUEUED_POLL_MS = 2_000;

    private final QueryLedgers ledgers;
    private final InstantSource clock;
    private final LoadingCache<QueryId, QueryWatch> watches =
            CacheBuilder.newBuilder().weakValues().build(CacheLoader.from(QueryWatch::new));

    /** Apart from the watches, since their answers have the statement. */
    private final LoadingCache<QueryId, QueryWatch.Reads> finds =
            CacheBuilder.newBuilder().weakValues().build(CacheLoader.from(QueryWatch.Reads::new));

    QueryWaiters(QueryLedgers ledgers, InstantSource clock) {
        this.ledgers = ledgers;
        this.clock = clock;
    }

    void changed(QueryRecord record) {
        QueryWatch watch = watches.getIfPresent(record.getQuery().getId());
        if (watch != null) {
            watch.tell(withoutJobIfOpen(record));
        }
    }

    QueryRecord find(QueryLedger ledger, QueryId id) {
        QueryWatch.Reads reads = finds.getUnchecked(id);
        return reads.after(reads.begun(), () -> ledger.find(id));
    }

    /**
     * Asking at a tenth of the query's age adds about a twentieth to its time.
     *
     * @param isLocal whether the query is with this node's worker
     */
    QueryRecord await(QueryRecord known, long pages, Duration patience, BooleanSupplier isLocal) {
        Query query = known.getQuery();
        QueryLedger ledger = ledgers.of(query.getSubmitter().getHomeShard());
        QueryWatch watch = watches.getUnchecked(query.getId());
        Stopwatch waited = Stopwatch.createStarted();
        QueryRecord latest = known;
        long tellings = watch.tellings();
        while (QueryStates.isAwaited(latest.getQuery(), pages)
                && waited.elapsed().compareTo(patience) < 0) {
            long polls = watch.polls.begun();
            long pauseMs = isLocal.getAsBoolean()
                    ? LONGEST_POLL_MS
                    : Math.clamp((clock.millis() - query.getSubmittedAtMs()) / 10, SHORTEST_POLL_MS, LONGEST_POLL_MS);
            Duration pause = Comparators.min(Duration.ofMillis(pauseMs), patience.minus(waited.elapsed()));
            try {
                QueryWatch.News news = watch.newsAfter(tellings, pause.toNanos());
                if (news != null) {
                    tellings = news.number();
                    latest = news.record();
                } else if (watch.polls.begun() > polls || isPollDue(latest.getQuery(), watch)) {
                    latest = watch.polls.after(polls, () -> {
                        watch.polledAtMs = clock.millis();
                        return withoutJobIfOpen(ledger.poll(query.getId()));
                    });
                }
            } catch (RequestException unreachable) {
                break; // A refusal would tell a submitter that its query does not exist.
            } catch (InterruptedException stopping) {
                Thread.currentThread().interrupt();
                break;
            }
        }
        return QueryStates.isOpen(latest.getQuery())
                ? known.toBuilder().setQuery(latest.getQuery()).build()
                : latest;
    }

    /** The longer the queue, the more there are to ask after, and the less an early answer is worth to each. */
    private boolean isPollDue(Query query, QueryWatch watch) {
        long nowMs = clock.millis();
        long gapMs = Math.min((nowMs - query.getSubmittedAtMs()) / 10, LONGEST_QUEUED_POLL_MS);
        return query.getState() != Query.State.QUEUED
                || gapMs <= LONGEST_POLL_MS
                || Math.abs(nowMs - watch.polledAtMs) >= gapMs;
    }

    /** A watch can last for as long as its query, and no budget counts it. */
    private static QueryRecord withoutJobIfOpen(QueryRecord record) {
        return QueryStates.isOpen(record.getQuery())
                ? record.toBuilder().clearJob().build()
                : record;
    }
}
