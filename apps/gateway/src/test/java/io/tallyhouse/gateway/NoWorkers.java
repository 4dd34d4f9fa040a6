package io.tallyhouse.gateway;

import com.fasterxml.jackson.databind.JsonNode;
import io.tallyhouse.catalog.queries.QueryLedgers;
import io.tallyhouse.catalog.queries.QueryService;
import io.tallyhouse.catalog.queries.QueryService.Place;
import io.tallyhouse.catalog.queries.proto.Job;
import io.tallyhouse.catalog.queries.proto.Lifetimes;
import io.tallyhouse.catalog.queries.proto.Query;
import io.tallyhouse.catalog.queries.proto.QueryCommand;
import io.tallyhouse.catalog.queries.proto.QueryRecord;
import io.tallyhouse.model.catalog.RequestKey;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** Queries are queued for real, and nobody runs them. */
record NoWorkers(QueryLedgers ledgers) implements QueryService {
    @Override
    public Lifetimes lifetimes() {
        return Lifetimes.newBuilder()
                .setRunMs(60_000)
                .setResultMs(60_000)
                .setKeyMs(3_600_000)
                .build();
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
    public QueryRecord await(QueryRecord known, long pages, Duration patience) {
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
}
