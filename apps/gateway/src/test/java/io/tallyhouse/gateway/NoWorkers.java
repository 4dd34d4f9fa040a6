package io.tallyhouse.gateway;

import com.fasterxml.jackson.databind.JsonNode;
import io.tallyhouse.catalog.client.queries.QueryLedgers;
import io.tallyhouse.catalog.client.queries.QueryService;
import io.tallyhouse.catalog.client.queries.QueryService.Place;
import io.tallyhouse.catalog.client.queries.Relations;
import io.tallyhouse.catalog.protocol.Client;
import io.tallyhouse.catalog.protocol.TenantAccount;
import io.tallyhouse.catalog.protocol.queries.Job;
import io.tallyhouse.catalog.protocol.queries.Lifetimes;
import io.tallyhouse.catalog.protocol.queries.Query;
import io.tallyhouse.catalog.protocol.queries.QueryCommand;
import io.tallyhouse.catalog.protocol.queries.QueryId;
import io.tallyhouse.catalog.protocol.queries.QueryRecord;
import io.tallyhouse.model.catalog.RequestKey;
import io.tallyhouse.replication.Rows;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;

/** Queries are queued for real, and nobody runs them. */
record NoWorkers(QueryLedgers ledgers, AtomicInteger mostAwaitedBytes) implements QueryService {
    @Override
    public Lifetimes lifetimes() {
        return Lifetimes.newBuilder()
                .setRunMs(60_000)
                .setResultMs(60_000)
                .setKeyMs(3_600_000)
                .build();
    }

    @Override
    public boolean servesRemoving(String sql) {
        return false;
    }

    @Override
    public boolean runsHere(String pool) {
        return true;
    }

    @Override
    public String endedTransaction() {
        throw new UnsupportedOperationException();
    }

    @Override
    public Optional<RequestKey> endingKey(Job job, String credential) {
        return Optional.empty();
    }

    @Override
    public boolean surelyOnlyReads(String sql) {
        return sql.startsWith("SELECT");
    }

    @Override
    public String withParameters(String sql, List<JsonNode> values, int maxChars) {
        return sql;
    }

    @Override
    public QueryRecord submit(QueryCommand.Submit.Builder submit) {
        return ledgers.of(submit.getSubmitter().getHomeShard()).submit(submit).getSubject();
    }

    @Override
    public QueryRecord find(TenantAccount tenant, QueryId id) {
        return ledgers.of(tenant).find(id);
    }

    @Override
    public QueryRecord await(QueryRecord known, long pages, Duration patience) {
        mostAwaitedBytes.accumulateAndGet(known.getSerializedSize(), Math::max);
        return known;
    }

    @Override
    public byte[] arrowPage(Query query, int page) {
        throw new AssertionError("no query finishes");
    }

    @Override
    public Rows jsonRows(Query query, Place from, int limit) {
        throw new AssertionError("no query finishes");
    }

    @Override
    public Optional<byte[]> readDirectly(Client client, Job job, Relations relations) {
        return Optional.empty();
    }
}
