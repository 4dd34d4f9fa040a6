package io.tallyhouse.query.service;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.hash.Hashing;
import io.micrometer.core.instrument.MeterRegistry;
import io.tallyhouse.catalog.client.queries.QueryLedgers;
import io.tallyhouse.catalog.client.queries.QueryService;
import io.tallyhouse.catalog.client.queries.QueryService.Place;
import io.tallyhouse.catalog.client.queries.Relations;
import io.tallyhouse.catalog.client.shard.TableSettings;
import io.tallyhouse.catalog.protocol.Client;
import io.tallyhouse.catalog.protocol.KeyLifetimes;
import io.tallyhouse.catalog.protocol.QueryStates;
import io.tallyhouse.catalog.protocol.TenantAccount;
import io.tallyhouse.catalog.protocol.metering.Amounts;
import io.tallyhouse.catalog.protocol.queries.Backlog;
import io.tallyhouse.catalog.protocol.queries.Job;
import io.tallyhouse.catalog.protocol.queries.Lifetimes;
import io.tallyhouse.catalog.protocol.queries.Query;
import io.tallyhouse.catalog.protocol.queries.QueryCommand;
import io.tallyhouse.catalog.protocol.queries.QueryId;
import io.tallyhouse.catalog.protocol.queries.QueryRecord;
import io.tallyhouse.catalog.protocol.queries.QueryReply;
import io.tallyhouse.model.catalog.RequestKey;
import io.tallyhouse.model.store.ObjectStore;
import io.tallyhouse.query.engine.SqlEngine;
import io.tallyhouse.query.engine.statement.Statements;
import io.tallyhouse.query.engine.syntax.Placeholders;
import io.tallyhouse.query.engine.transaction.TransactionToken;
import io.tallyhouse.query.results.JsonRows;
import io.tallyhouse.query.results.Results;
import io.tallyhouse.replication.Rows;
import io.tallyhouse.runtime.DiskHealth;
import io.tallyhouse.runtime.Settings;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.memory.RootAllocator;

/** One node's part in queries. Every node reads results, and one with a worker also runs and tidies queries. */
public final class LocalQueryService implements QueryService, AutoCloseable {
    /** Tokens take far more memory than their text, and no slot bounds how many submissions are read at once. */
    private static final int MAX_CHARS_READ_SIDE_BY_SIDE = 16 << 10;

    private final Object readingALongStatement = new Object();
    private final QueryLedgers ledgers;
    private final Offers others;
    private final BiConsumer<TenantAccount, Amounts> meter;
    private final QueryWaiters waiters;
    private final Surveyor surveyor;
    private final Results results;
    private final InstantSource clock;
    private final Settings settings;
    private final Lifetimes lifetimes;
    private final BufferAllocator memory = new RootAllocator();
    private volatile Optional<Worker> worker = Optional.empty();
    private volatile Optional<DirectReads> direct = Optional.empty();

    public LocalQueryService(
            QueryLedgers ledgers,
            Offers others,
            BiConsumer<TenantAccount, Amounts> meter,
            ObjectStore store,
            InstantSource clock,
            Settings settings) {
        this.meter = meter;
        this.clock = clock;
        this.ledgers = ledgers;
        this.others = others;
        this.waiters = new QueryWaiters(ledgers, clock);
        this.results = new Results(store, settings.get(QuerySettings.MAX_RESULT_BYTES));
        this.settings = settings;
        this.lifetimes = Lifetimes.newBuilder()
                .setRunMs(settings.get(QuerySettings.MAX_RUN).toMillis())
                .setResultMs(settings.get(QuerySettings.RESULT_LIFETIME).toMillis())
                .setKeyMs(settings.get(TableSettings.REQUEST_KEY).toMillis())
                .build();
        this.surveyor = Surveyor.start(ledgers, this::spread, new StrayResults(ledgers, results, lifetimes, clock));
    }

    /**
     * @param engine is closed with the worker
     * @param accepting false while the node should take no new query
     * @param disk of the engine
     */
    public void startWorker(
            String node,
            SqlEngine engine,
            Submitters submitters,
            BooleanSupplier accepting,
            DiskHealth disk,
            MeterRegistry metrics) {
        Workshop workshop = new Workshop(ledgers, waiters, others, engine, submitters, results, meter, clock, metrics);

        worker = Optional.of(Worker.start(node, workshop, accepting, disk, settings));
        direct = Optional.of(new DirectReads(
                workshop,
                new DirectReadLog(node, workshop, lifetimes),
                () -> !disk.isBad() && accepting.getAsBoolean()));
    }

    /** In the shards that this node leads, a few seconds ago. */
    public int queued() {
        return surveyor.queued();
    }

    @Override
    public boolean runsHere(String pool) {
        return others.isForThisNode(pool);
    }

    public int runningHere() {
        return worker.map(Worker::busy).orElse(0);
    }

    /** Takes another node's offer, and does not block. */
    public void offer(Backlog backlog) {
        worker.ifPresent(here -> here.offer(backlog));
    }

    @Override
    public QueryLedgers ledgers() {
        return ledgers;
    }

    @Override
    public Lifetimes lifetimes() {
        return lifetimes;
    }

    @Override
    public String withParameters(String sql, List<JsonNode> values, int maxChars) {
        return read(sql, text -> Placeholders.in(text).filled(values, maxChars));
    }

    @Override
    public boolean surelyOnlyReads(String sql) {
        return read(sql, Statements::onlyReads);
    }

    @Override
    public boolean servesRemoving(String sql) {
        return read(sql, Statements::servesRemoving);
    }

    @Override
    public String endedTransaction() {
        return TransactionToken.of(
                TransactionToken.FRESH.toBuilder().setHasEnded(true).build());
    }

    @Override
    public Optional<RequestKey> endingKey(Job job, String credential) {
        String id = TransactionToken.parse(job.getTransaction()).getId();
        if (id.isEmpty() || job.getDescribeOnly()) {
            return Optional.empty();
        }
        // The id's date shows whether the transaction began after a rebuild.
        String key = KeyLifetimes.derived("end\n" + Hashing.sha256().hashUnencodedChars(credential + "\n" + id), id);
        return read(job.getSql(), Statements::endingVerb)
                .map(verb -> verb.equals("COMMIT") ? job.getTransaction() : verb)
                .map(request -> RequestKey.newBuilder()
                        .setKey(key)
                        .setFingerprint(
                                Hashing.sha256().hashUnencodedChars(request).asLong())
                        .build());
    }

    private <T> T read(String sql, Function<String, T> reader) {
        if (sql.length() <= MAX_CHARS_READ_SIDE_BY_SIDE) {
            return reader.apply(sql);
        }
        synchronized (readingALongStatement) {
            return reader.apply(sql);
        }
    }

    @Override
    public QueryRecord submit(QueryCommand.Submit.Builder submit) {
        return worker.map(here -> here.submit(submit, others)).orElseGet(() -> {
            QueryReply reply = ledgers.of(submit.getSubmitter().getHomeShard()).submit(submit);
            spread(reply.getBacklog());
            return reply.getSubject();
        });
    }

    @Override
    public Optional<byte[]> readDirectly(Client client, Job job, Relations relations) {
        return direct.flatMap(here -> here.read(client, job, relations));
    }

    @Override
    public QueryRecord find(TenantAccount tenant, QueryId id) {
        return waiters.find(ledgers.of(tenant), id);
    }

    @Override
    public QueryRecord await(QueryRecord known, long pages, Duration patience) {
        return waiters.await(
                known,
                pages,
                patience,
                () -> worker.filter(here -> here.isRunning(known.getQuery())).isPresent());
    }

    @Override
    public byte[] arrowPage(Query query, int page) {
        return results.read(query, page, Function.identity());
    }

    @Override
    public Rows jsonRows(Query query, Place from, int limit) {
        // A reader that is ahead of the worker gets only the columns, and keeps its place.
        boolean isAhead = from.page() >= QueryStates.pages(query);
        JsonRows.Part part = results.read(
                query, isAhead ? 0 : from.page(), page -> JsonRows.of(page, from.row(), isAhead ? 0 : limit, memory));
        Place next = isAhead
                ? from
                : part.nextRow().map(row -> new Place(from.page(), row)).orElse(new Place(from.page() + 1, 0));
        return new Rows(
                part.json(),
                Optional.of(next).filter(_ -> QueryStates.isOpen(query) || next.page() < QueryStates.pages(query)));
    }

    @Override
    public void close() {
        surveyor.close();
        direct.ifPresent(here -> here.log().close());
        worker.ifPresent(Worker::close);
    }

    private void spread(Backlog backlog) {
        if (backlog.hasFewestRunning() || backlog.getTidyingDue() || backlog.getTimerDue()) {
            offer(backlog);
            others.send(backlog);
        }
    }
}
