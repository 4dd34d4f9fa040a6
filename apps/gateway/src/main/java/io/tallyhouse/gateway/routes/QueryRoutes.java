package io.tallyhouse.gateway.routes;

import static io.netty.handler.codec.http.HttpMethod.DELETE;
import static io.netty.handler.codec.http.HttpMethod.GET;
import static io.netty.handler.codec.http.HttpMethod.POST;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Utf8;
import com.google.common.collect.Comparators;
import com.google.common.collect.Iterables;
import com.google.common.collect.Range;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.tallyhouse.admission.Limit;
import io.tallyhouse.admission.Pass;
import io.tallyhouse.admission.Work;
import io.tallyhouse.catalog.client.queries.QueryService;
import io.tallyhouse.catalog.client.queries.QueryService.Place;
import io.tallyhouse.catalog.protocol.Client;
import io.tallyhouse.catalog.protocol.KeyLifetimes;
import io.tallyhouse.catalog.protocol.LedgerRules;
import io.tallyhouse.catalog.protocol.QueryStates;
import io.tallyhouse.catalog.protocol.QuerySubmitters;
import io.tallyhouse.catalog.protocol.TenantAccount;
import io.tallyhouse.catalog.protocol.queries.Job;
import io.tallyhouse.catalog.protocol.queries.Lifetimes;
import io.tallyhouse.catalog.protocol.queries.Query;
import io.tallyhouse.catalog.protocol.queries.QueryCommand;
import io.tallyhouse.catalog.protocol.queries.QueryId;
import io.tallyhouse.catalog.protocol.queries.QueryQuestion;
import io.tallyhouse.catalog.protocol.queries.QueryRecord;
import io.tallyhouse.gateway.Backend;
import io.tallyhouse.gateway.auth.SignedIn;
import io.tallyhouse.gateway.http.Request;
import io.tallyhouse.gateway.http.Response;
import io.tallyhouse.gateway.http.RouteSet;
import io.tallyhouse.gateway.http.Routes;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.QueryIds;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.access.Grants;
import io.tallyhouse.model.access.Privilege;
import io.tallyhouse.model.access.TenantRole;
import io.tallyhouse.model.catalog.RequestKey;
import io.tallyhouse.model.upgrade.Change;
import io.tallyhouse.runtime.Patience;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** SQL queries: submitting, watching, cancelling and reading them. */
public record QueryRoutes(Backend backend, QueryService queries, Paging paging) implements RouteSet {
    private static final String QUERIES = Routes.PREFIX + "/queries";
    private static final String OF_TENANT = "/admin/v1/tenants/{tenant}/queries";
    private static final String ONE = "/{query-id}";
    private static final Pattern UUID_FORM = Pattern.compile("[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}");
    private static final Range<Long> KEY_AGES_MS = Range.closed(-5_000L, 60_000L);
    private static final String ARROW = "application/vnd.apache.arrow.stream";
    private static final int MAX_SQL_BYTES = 256 << 10;
    private static final int MAX_TRANSACTION_CHARS = 128 << 10;
    private static final int MAX_NAMESPACE_CHARS = 1024;
    private static final long MAX_WAIT_MS = 30_000;
    private static final int KEPT_JOB_BYTES = 4 << 10;
    private static final Job LET_GO = Job.getDefaultInstance();
    private static final long ROWS_WAIT_MS = 1000;
    private static final Duration STOP_CHECK = Duration.ofMillis(200);
    private static final List<String> WAIT_OPTIONS = List.of("wait-ms", "wait-pages");
    private static final List<String> LIST_OPTIONS = Stream.concat(
                    Stream.of("open", "pageToken", "pageSize"), Search.OPTIONS.stream())
            .toList();

    @Override
    public void addTo(Routes routes) {
        routes.tenant(TenantRole.READ, POST, QUERIES, this::submit).taking(WAIT_OPTIONS);
        routes.tenant(GET, QUERIES, this::listAsTenant).taking(LIST_OPTIONS);
        routes.tenant(GET, QUERIES + ONE, this::watch).taking(WAIT_OPTIONS);
        routes.tenant(TenantRole.READ, DELETE, QUERIES + ONE, this::cancelAsTenant);
        routes.tenant(GET, QUERIES + ONE + "/rows", this::rows)
                .taking(Paging.OPTIONS)
                .taking("stream-id");
        routes.tenant(GET, QUERIES + ONE + "/pages/{page}", this::arrowPage).taking("stream-id");
        routes.operator(GET, "/admin/v1/queries", request -> list(request, 0, queries.ledgers()::list))
                .taking(LIST_OPTIONS);
        routes.operator(GET, OF_TENANT, request -> list(request, namedTenant(request)))
                .taking(LIST_OPTIONS);
        routes.operator(DELETE, OF_TENANT + ONE, request -> cancel(request, namedTenant(request)));
    }

    /**
     * For a port of this node: a submission that is answered directly, under the same rules as over HTTP. If this is empty or
     * fails, the submission must go to the route.
     */
    public Optional<byte[]> readDirectly(SignedIn caller, ObjectNode submission) {
        int tenant = caller.client().tenant().id();
        Job job = job(new Fields(submission));
        backend.admission().check(tenant, Work.QUERY, job.getSql().length());
        caller.permit().confirm();
        Optional<byte[]> rows = readDirectly(caller.client(), job);
        // Only now, since the route charges any other.
        rows.ifPresent(_ -> backend.admission()
                .admit(tenant, Work.QUERY, job.getSql().length())
                .finish(Pass.Outcome.DONE, 0));
        return rows;
    }

    private Optional<byte[]> readDirectly(Client client, Job job) {
        Optional<byte[]> rows = backend.has(Change.DIRECT_READS)
                        && client.grants().allowsAny(Privilege.READ)
                        && spentQuota(client.tenant()) == 0
                        && queries.runsHere(pool(client.tenant()))
                ? queries.readDirectly(client, job, new GrantedRelations(backend))
                : Optional.empty();
        // It costs what a page of a stored result does.
        rows.ifPresent(page ->
                backend.admission().admit(client.tenant().id(), Work.RESULT, 0).finish(Pass.Outcome.DONE, page.length));
        return rows;
    }

    private String pool(TenantAccount tenant) {
        return backend.admission().accounts().pool(tenant.id());
    }

    /** The quota of CPU seconds if the tenant has reached it, and otherwise zero. */
    public long spentQuota(TenantAccount tenant) {
        return backend.admission()
                .reached(tenant.id(), Limit.CPU_SECONDS_PER_DAY, backend.clock().millis());
    }

    private Response submit(Request request) {
        Grants grants = request.client().grants();
        if (!grants.allowsAny(Privilege.READ)) {
            throw Failure.FORBIDDEN.because("SQL needs a grant to read or write, which the credential lacks");
        }
        Fields body = new Fields(request.json())
                .allowing(Set.of(
                        "sql", "parameters", "namespace", "time-zone", "describe-only", "timeout-ms", "transaction"));
        Job job = job(body);
        var _ = waitMs(request);
        var _ = awaitedPages(request);
        Lifetimes lifetimes = lifetimes(body);
        Optional<byte[]> rows = request.header("Accept")
                .filter(types -> types.contains(ARROW) && !body.has("timeout-ms"))
                .flatMap(_ -> readDirectly(request.client(), job));
        if (rows.isPresent()) {
            return Response.of(200, ARROW, rows.get());
        }
        TenantAccount tenant = request.tenant();
        Optional<RequestKey> ending = queries.endingKey(job, request.client().credential());
        String uuid = newId(request, job, ending.isPresent()).toString();
        RequestKey ownKey = request.requestKey()
                .orElseGet(() -> RequestKey.newBuilder().setKey(uuid).build());
        QueryCommand.Submit.Builder submit = QueryCommand.Submit.newBuilder()
                .setId(QueryId.newBuilder().setTenant(tenant.id()).setUuid(uuid))
                .setSubmitter(QuerySubmitters.of(request.client()))
                .setJob(job)
                .setOnlyReads(queries.surelyOnlyReads(job.getSql()))
                .setLifetimes(lifetimes)
                .setKey(ending.orElse(ownKey))
                .setPool(pool(tenant))
                .setMaxOpen(backend.admission().allowed(tenant.id(), Limit.OPEN_QUERIES));
        if (spentQuota(tenant) > 0 && !job.getDescribeOnly() && !queries.servesRemoving(job.getSql())) {
            submit.setSpentQuotaCpuSeconds(spentQuota(tenant));
        }
        QueryRecord submitted = ending.isPresent() ? submitEnding(submit, ownKey) : queries.submit(submit);
        // A tenant's credentials share their keys, and a statement's outcome depends on its sender's grants.
        if (!isVisible(request.client(), submitted)
                || !QuerySubmitters.clientOf(submitted.getQuery()).grants().equals(grants)) {
            throw Failure.FORBIDDEN.because("another credential has used this request key");
        }
        return awaited(request, submitted);
    }

    /** An id carries its query's time, so only a key whose date is about right can give it. */
    private UUID newId(Request request, Job job, boolean isEnding) {
        long nowMs = backend.clock().millis();
        return request.requestKey()
                .map(RequestKey::getKey)
                .filter(key ->
                        UUID_FORM.matcher(key).matches() && KEY_AGES_MS.contains(nowMs - KeyLifetimes.timeMs(key)))
                .map(key -> QueryIds.of(UUID.fromString(key), job.getTransaction(), isEnding ? job.getSql() : ""))
                .orElseGet(() -> QuerySubmitters.newQueryId(nowMs));
    }

    /** The ledger calls a request invalid if another has used its key. The latecomer then fails as any query does. */
    private QueryRecord submitEnding(QueryCommand.Submit.Builder submit, RequestKey ownKey) {
        try {
            return queries.submit(submit);
        } catch (RequestException refused) {
            if (refused.failure() != Failure.INVALID) {
                throw refused;
            }
            return queries.submit(submit.setKey(ownKey)
                    .setJob(submit.getJob().toBuilder().setTransaction(queries.endedTransaction())));
        }
    }

    private Lifetimes lifetimes(Fields body) {
        Lifetimes longest = queries.lifetimes();
        long timeoutMs = body.optionalCount("timeout-ms").orElse(longest.getRunMs());
        if (timeoutMs <= 0) {
            throw Failure.INVALID.because("the field timeout-ms must be above zero");
        }
        return longest.toBuilder()
                .setRunMs(Math.min(timeoutMs, longest.getRunMs()))
                .build();
    }

    private Job job(Fields body) {
        String sql = body.text("sql");
        String timeZone = body.optionalText("time-zone").orElse("");
        String namespace = body.optionalText("namespace").orElse("");
        if (sql.isBlank()) {
            throw Failure.INVALID.because("the field sql is empty");
        }
        requireShort(sql);
        if (Math.max(namespace.length(), timeZone.length()) > MAX_NAMESPACE_CHARS) {
            throw Failure.TOO_LARGE.because(
                    "a namespace or time zone has at most %d characters".formatted(MAX_NAMESPACE_CHARS));
        }
        String transaction = body.optionalText("transaction").orElse("");
        if (transaction.length() > MAX_TRANSACTION_CHARS) {
            throw Failure.TOO_LARGE.because("the transaction has used too many tables with long names");
        }
        if (body.has("parameters")) {
            sql = queries.withParameters(sql, body.list("parameters", _ -> true, "values"), MAX_SQL_BYTES);
            requireShort(sql);
        }
        return Job.newBuilder()
                .setSql(sql)
                .setNamespace(namespace)
                .setTimeZone(timeZone)
                .setTransaction(transaction)
                .setDescribeOnly(body.flag("describe-only"))
                .build();
    }

    private static void requireShort(String sql) {
        if (Request.validated("sql", () -> Utf8.encodedLength(sql)) > MAX_SQL_BYTES) {
            throw Failure.TOO_LARGE.because(
                    "a statement has at most %d KiB, with its parameters".formatted(MAX_SQL_BYTES >> 10));
        }
    }

    /** Nothing is charged for what a waiting GET keeps, so it lets a long statement go, and reads it again. */
    private Response watch(Request request) {
        long waitMs = waitMs(request);
        if (waitMs == 0) {
            return awaited(request, find(request));
        }
        QueryRecord latest = await(request, lightened(find(request)), awaitedPages(request), waitMs);
        return Response.json(
                shown(request, latest.hasJob() && latest.getJob().equals(LET_GO) ? find(request) : latest));
    }

    private static QueryRecord lightened(QueryRecord record) {
        return record.getJob().getSerializedSize() > KEPT_JOB_BYTES && QueryStates.isOpen(record.getQuery())
                ? record.toBuilder().setJob(LET_GO).build()
                : record;
    }

    private Response awaited(Request request, QueryRecord known) {
        return Response.json(shown(request, await(request, known, awaitedPages(request), waitMs(request))));
    }

    private QueryRecord await(Request request, QueryRecord known, long pages, long waitMs) {
        long endNanos = System.nanoTime() + Duration.ofMillis(waitMs).toNanos();
        QueryRecord latest = known;
        while (QueryStates.isAwaited(latest.getQuery(), pages)
                && System.nanoTime() - endNanos < 0
                && !request.isNodeStopping()
                && Patience.current().mayWait().getAsBoolean()) {
            latest = queries.await(
                    latest, pages, Comparators.min(STOP_CHECK, Duration.ofNanos(endNanos - System.nanoTime())));
        }
        return latest;
    }

    private static long awaitedPages(Request request) {
        return request.queryNumber("wait-pages").orElse(Long.MAX_VALUE);
    }

    private static long waitMs(Request request) {
        return Math.min(request.queryNumber("wait-ms").orElse(0), MAX_WAIT_MS);
    }

    /** A credential that only reads must not stop another's work. */
    private Response cancelAsTenant(Request request) {
        if (!isSender(request.client(), find(request))) {
            request.client().require(TenantRole.WRITE);
        }
        return cancel(request, request.tenant());
    }

    private Response cancel(Request request, TenantAccount tenant) {
        return Response.json(shown(request, queries.ledgers().of(tenant).cancel(idInPath(request, tenant.id()))));
    }

    private Response listAsTenant(Request request) {
        Client client = request.client();
        return list(
                request,
                client.tenant().id(),
                listing -> queries.ledgers()
                        .of(client.tenant())
                        .list(client.grants().isNarrowed() ? listing.setOnlyOf(QuerySubmitters.of(client)) : listing));
    }

    private Response list(Request request, TenantAccount tenant) {
        return list(request, tenant.id(), queries.ledgers().of(tenant)::list);
    }

    private Response list(
            Request request, int tenant, Function<QueryQuestion.Listing.Builder, List<QueryRecord>> ledger) {
        String scope = tenant + "/queries";
        int size = Math.min(Paging.pageSize(request), LedgerRules.MAX_LISTED);
        QueryQuestion.Listing.Builder listing = QueryQuestion.Listing.newBuilder()
                .setTenant(tenant)
                .setOnlyOpen(request.queryFlag("open", false))
                .setLimit(size);
        paging.position(request, scope)
                .map(ByteBuffer::wrap)
                .ifPresent(after -> listing.getAfterBuilder()
                        .setTenant(after.getInt())
                        .setUuid(UTF_8.decode(after).toString()));
        List<QueryRecord> page = ledger.apply(listing);
        Optional<String> next = Optional.of(page)
                .filter(full -> full.size() == size)
                .map(full -> full.getLast().getQuery().getId())
                .map(last -> paging.token(
                        scope,
                        Bytes.concat(
                                Ints.toByteArray(last.getTenant()),
                                last.getUuid().getBytes(UTF_8))));
        Search search = Search.of(request);
        return new Paging.Reply<>(
                        Iterables.filter(
                                page,
                                each -> search.finds(
                                        each.getQuery().getSubmitter().getCredential(),
                                        each.getQuery().getSubmittedAtMs())),
                        next)
                .respond("queries", each -> shown(request, each));
    }

    private Response rows(Request request) {
        QueryRecord record = lightened(readable(request, find(request)));
        String scope =
                Paging.scope(request, "queries/" + record.getQuery().getId().getUuid());
        Place from = paging.position(request, scope)
                .map(Longs::fromByteArray)
                .map(place -> new Place((int) (place >> Integer.SIZE), place.intValue()))
                .orElse(Place.START);
        int limit = request.query("pageSize").isPresent() ? Paging.pageSize(request) : Integer.MAX_VALUE;
        Query query = readable(request, await(request, record, from.page() + 1L, ROWS_WAIT_MS))
                .getQuery();
        QueryService.Rows rows = queries.jsonRows(query, from, limit);
        String opening = rows.next()
                .map(next -> paging.token(scope, Longs.toByteArray((long) next.page() << Integer.SIZE | next.row())))
                .map("{\"next-page-token\":\"%s\","::formatted)
                .orElse("{");
        return Response.json(ByteString.copyFromUtf8(opening)
                .concat(rows.json().substring(1))
                .toByteArray());
    }

    private Response arrowPage(Request request) {
        Query query = readable(request, find(request)).getQuery();
        Integer page = Ints.tryParse(request.path("page"));
        if (page == null || page < 0 || page >= QueryStates.pages(query)) {
            throw Failure.NOT_FOUND.because("the result has no such page");
        }
        return Response.of(200, ARROW, queries.arrowPage(query, page));
    }

    /** A reader of a running query names its stream, so it never gets the pages of two attempts. */
    private QueryRecord readable(Request request, QueryRecord record) {
        Query query = record.getQuery();
        if (!mayRead(request, record)) {
            throw Failure.FORBIDDEN.because(QueryJson.WITHHELD);
        }
        Optional<String> stream = request.query("stream-id");
        if (stream.isPresent()
                && !(query.hasStream() && stream.get().equals(query.getStream().getRun()))) {
            throw Failure.CONFLICT.because("the query has no such stream; it may have been run again");
        }
        if (stream.isPresent() && query.getState() == Query.State.RUNNING) {
            return query.getStream().getIsRead()
                    ? record
                    : queries.ledgers()
                            .of(request.tenant())
                            .publish(query, query.getStream().toBuilder().setIsRead(true));
        }
        if (query.getState() != Query.State.FINISHED) {
            throw Failure.CONFLICT.because("the query has no result: its state is " + QueryJson.state(query));
        }
        if (!record.hasJob()) {
            throw Failure.EXPIRED.because("the result has expired");
        }
        return record;
    }

    private static JsonNode shown(Request request, QueryRecord record) {
        return QueryJson.of(record, mayRead(request, record));
    }

    private static boolean mayRead(Request request, QueryRecord record) {
        return request.isFromAdmin() || isSender(request.client(), record);
    }

    private static boolean isVisible(Client client, QueryRecord record) {
        return !client.grants().isNarrowed() || isSender(client, record);
    }

    private static boolean isSender(Client client, QueryRecord record) {
        return QuerySubmitters.sent(QuerySubmitters.of(client), record.getQuery());
    }

    private QueryRecord find(Request request) {
        QueryRecord record = queries.find(
                request.tenant(), idInPath(request, request.tenant().id()));
        if (!isVisible(request.client(), record)) {
            throw LedgerRules.noSuchQuery();
        }
        return record;
    }

    private TenantAccount namedTenant(Request request) {
        return backend.home().tenants().named(request.path("tenant"));
    }

    private static QueryId idInPath(Request request, int tenant) {
        String uuid = request.path("query-id").toLowerCase(Locale.ROOT);
        if (!UUID_FORM.matcher(uuid).matches()) {
            throw LedgerRules.noSuchQuery();
        }
        return QueryId.newBuilder().setTenant(tenant).setUuid(uuid).build();
    }
}
