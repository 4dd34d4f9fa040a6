package io.tallyhouse.query.service;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Lists;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import io.tallyhouse.catalog.protocol.Client;
import io.tallyhouse.catalog.protocol.QuerySubmitters;
import io.tallyhouse.catalog.protocol.queries.Job;
import io.tallyhouse.catalog.protocol.queries.Lifetimes;
import io.tallyhouse.catalog.protocol.queries.Query;
import io.tallyhouse.catalog.protocol.queries.QueryId;
import io.tallyhouse.catalog.protocol.queries.QueryRecord;
import io.tallyhouse.catalog.protocol.queries.Result;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.query.engine.Ticker;
import io.tallyhouse.query.engine.direct.DirectAnswer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;

/** Puts direct reads into their tenants' lists of queries, with one command for all that a home shard has had in a second. */
final class DirectReadLog implements AutoCloseable {
    private static final Duration INTERVAL = Duration.ofSeconds(1);

    /** A dashboard that refreshes would otherwise bury every other query, and fill its home shard. */
    private static final Duration REPEATS_UNLISTED = Duration.ofMinutes(1);

    private static final int MAX_REMEMBERED = 100_000;
    private static final int MAX_UNSENT_BYTES_PER_SHARD = 2 << 20;
    private static final int RECORDS_PER_COMMAND = 64;

    private record Read(Client client, HashCode job) {}

    private final String node;
    private final Workshop workshop;
    private final Lifetimes lifetimes;
    private final Cache<Read, Boolean> listed = CacheBuilder.newBuilder()
            .maximumSize(MAX_REMEMBERED)
            .expireAfterWrite(REPEATS_UNLISTED)
            .build();
    private final Map<Integer, AtomicInteger> unsentBytes = new ConcurrentHashMap<>();
    private final Ticker ticker;
    private Map<Integer, List<QueryRecord>> waiting = new HashMap<>();

    DirectReadLog(String node, Workshop workshop, Lifetimes lifetimes) {
        this.node = node;
        this.workshop = workshop;
        this.lifetimes = lifetimes;
        this.ticker = new Ticker(INTERVAL, INTERVAL, this::flush);
    }

    /** A shard that is behind with its records gets no more direct reads. */
    boolean hasRoom(Client client) {
        return unsentBytes(client.tenant().homeShard()).get() < MAX_UNSENT_BYTES_PER_SHARD;
    }

    void note(Client client, Job job, long startedAtMs, DirectAnswer answer) {
        Read read = new Read(client, Hashing.sha256().hashBytes(job.toByteArray()));
        if (listed.asMap().putIfAbsent(read, true) != null) {
            return;
        }
        QueryRecord record = QueryRecord.newBuilder()
                .setJob(job)
                .setQuery(Query.newBuilder()
                        .setId(QueryId.newBuilder()
                                .setTenant(client.tenant().id())
                                .setUuid(QuerySubmitters.newQueryId(startedAtMs).toString()))
                        .setSubmitter(QuerySubmitters.of(client))
                        .setOnlyReads(true)
                        .setAttempt(1)
                        .setWorker(node)
                        .setProgress(1)
                        .setCpuMs(answer.cpu().toMillis())
                        .setSubmittedAtMs(startedAtMs)
                        .setStartedAtMs(startedAtMs)
                        .setEndedAtMs(workshop.clock().millis())
                        .setLifetimes(lifetimes)
                        .setResult(Result.newBuilder()
                                .setRows(answer.rows())
                                .setBytes(answer.page().size())
                                .setFilesRead(answer.filesRead())
                                .setBytesRead(answer.bytesRead())))
                .build();
        unsentBytes(client.tenant().homeShard()).addAndGet(record.getSerializedSize());
        synchronized (this) {
            waiting.computeIfAbsent(client.tenant().homeShard(), _ -> new ArrayList<>())
                    .add(record);
        }
    }

    @Override
    public void close() {
        ticker.close();
        flush();
    }

    private synchronized void flush() {
        waiting.forEach((shard, records) -> Thread.startVirtualThread(() -> {
            try {
                Workshop.attempt("record direct reads", () -> send(shard, records));
            } finally {
                unsentBytes(shard)
                        .addAndGet(-records.stream()
                                .mapToInt(QueryRecord::getSerializedSize)
                                .sum());
            }
        }));
        waiting = new HashMap<>();
    }

    private void send(int shard, List<QueryRecord> records) {
        for (List<QueryRecord> some : Lists.partition(records, RECORDS_PER_COMMAND)) {
            workshop.ledgers()
                    .of(shard)
                    .recordDirectReads(
                            some.stream().filter(this::isOfALiveTenant).toList());
        }
    }

    /** A deleted tenant's queries may have been erased already, and a late record would then stay. */
    private boolean isOfALiveTenant(QueryRecord record) {
        try {
            workshop.submitters().confirm(record.getQuery());
            return true;
        } catch (RequestException refusal) {
            if (Workshop.mayPass(refusal)) {
                throw refusal;
            }
            return false;
        }
    }

    private AtomicInteger unsentBytes(int shard) {
        return unsentBytes.computeIfAbsent(shard, _ -> new AtomicInteger());
    }
}
