package io.tallyhouse.query.flight;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.NullNode;
import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableList;
import com.google.protobuf.Any;
import com.google.protobuf.ByteString;
import io.tallyhouse.client.Queries;
import io.tallyhouse.client.Query;
import io.tallyhouse.client.QueryStatus;
import io.tallyhouse.client.Tenant;
import io.tallyhouse.client.http.RestJson;
import io.tallyhouse.model.Failure;
import io.tallyhouse.query.engine.statement.Statements;
import io.tallyhouse.query.engine.syntax.Placeholders;
import io.tallyhouse.query.engine.syntax.Sql;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.apache.arrow.flight.FlightDescriptor;
import org.apache.arrow.flight.FlightInfo;
import org.apache.arrow.flight.FlightStream;
import org.apache.arrow.flight.PutResult;
import org.apache.arrow.flight.Result;
import org.apache.arrow.flight.sql.impl.FlightSql;
import org.apache.arrow.memory.ArrowBuf;
import org.apache.arrow.vector.types.pojo.Schema;

/** Flight SQL's statements. A prepared statement's handle is its text and any bound values, so no node keeps anything for it. */
final class SqlProducer extends CatalogProducer {
    /** A slower read is waited for in its stream, which is the only call that the JDBC driver can cancel. */
    private static final Duration WAIT_FOR_SCHEMA = Duration.ofSeconds(1);

    /** It parts the two in a handle. No statement can have it. */
    private static final char BEFORE_VALUES = '\0';

    SqlProducer(Callers callers, FlightStreams streams) {
        super(callers, streams);
    }

    @Override
    public void createPreparedStatement(
            FlightSql.ActionCreatePreparedStatementRequest request, CallContext call, StreamListener<Result> listener) {
        Placeholders placeholders = Statuses.translating(() -> Placeholders.in(request.getQuery()));
        if (!Statements.onlyReads(request.getQuery())) {
            Callers.requireMayPrepareWrites(call);
        }
        List<?> nulls = Collections.nCopies(placeholders.count(), NullNode.getInstance());
        Schema columns = Statuses.translating(() ->
                QueryResults.schema(callers.queries(call).describe(request.getQuery(), nulls), call::isCancelled));
        listener.onNext(new Result(Any.pack(FlightSql.ActionCreatePreparedStatementResult.newBuilder()
                        .setPreparedStatementHandle(request.getQueryBytes())
                        .setParameterSchema(ByteString.copyFrom(
                                FlightParameters.schema(placeholders).serializeAsMessage()))
                        .setDatasetSchema(ByteString.copyFrom(columns.serializeAsMessage()))
                        .build())
                .toByteArray()));
        listener.onCompleted();
    }

    @Override
    public void closePreparedStatement(
            FlightSql.ActionClosePreparedStatementRequest request, CallContext call, StreamListener<Result> listener) {
        listener.onCompleted();
    }

    @Override
    public FlightInfo getFlightInfoStatement(
            FlightSql.CommandStatementQuery command, CallContext call, FlightDescriptor descriptor) {
        return submit(command.getQuery(), List.of(), call, descriptor);
    }

    @Override
    public FlightInfo getFlightInfoPreparedStatement(
            FlightSql.CommandPreparedStatementQuery command, CallContext call, FlightDescriptor descriptor) {
        ByteString handle = command.getPreparedStatementHandle();
        return submit(sql(handle), Statuses.translating(() -> boundValues(handle)), call, descriptor);
    }

    @Override
    public Runnable acceptPutPreparedStatementQuery(
            FlightSql.CommandPreparedStatementQuery command,
            CallContext call,
            FlightStream values,
            StreamListener<PutResult> replies) {
        return () -> {
            ByteString handle = ByteString.copyFromUtf8(sql(command.getPreparedStatementHandle()) + BEFORE_VALUES)
                    .concat(ByteString.copyFrom(
                            Statuses.translating(() -> RestJson.write(FlightParameters.values(values)))));
            reply(
                    FlightSql.DoPutPreparedStatementResult.newBuilder()
                            .setPreparedStatementHandle(handle)
                            .build()
                            .toByteArray(),
                    replies);
        };
    }

    @Override
    public void getStreamStatement(
            FlightSql.TicketStatementQuery ticket, CallContext call, ServerStreamListener listener) {
        String queryId = ticket.getStatementHandle().toStringUtf8();
        Tenant tenant = Statuses.translating(() -> callers.tenant(call));
        streams.send(
                tenant,
                listener,
                sink -> QueryResults.send(tenant.queries().byId(queryId), sink),
                problem -> Statuses.outcomeUnknown(queryId, problem));
    }

    @Override
    public Runnable acceptPutStatement(
            FlightSql.CommandStatementUpdate command,
            CallContext call,
            FlightStream values,
            StreamListener<PutResult> replies) {
        return () -> update(command.getQuery(), List.of(), call, replies);
    }

    @Override
    public Runnable acceptPutPreparedStatementUpdate(
            FlightSql.CommandPreparedStatementUpdate command,
            CallContext call,
            FlightStream values,
            StreamListener<PutResult> replies) {
        return () -> update(
                sql(command.getPreparedStatementHandle()),
                Statuses.translating(() -> FlightParameters.values(values)),
                call,
                replies);
    }

    private static String sql(ByteString handle) {
        return Splitter.on(BEFORE_VALUES)
                .split(handle.toStringUtf8())
                .iterator()
                .next();
    }

    private static List<JsonNode> boundValues(ByteString handle) {
        String text = handle.toStringUtf8();
        int end = text.indexOf(BEFORE_VALUES);
        return end < 0
                ? List.of()
                : ImmutableList.copyOf(Sql.tryJson(text.substring(end + 1))
                        .orElseThrow(() -> Failure.INVALID.because("the prepared statement's handle is damaged")));
    }

    private Query start(String sql, List<?> values, CallContext call) {
        Query query = callers.queries(call).submit(sql, values);
        if (Queries.changesSettings(sql)) {
            JsonNode settings = query.rows().rows().findFirst().orElseThrow();
            call.getMiddleware(SessionCookie.Reply.KEY)
                    .set(new SessionCookie(
                            Optional.of(settings.required(0).asText()),
                            settings.required(1).asText()));
        }
        return query;
    }

    private FlightInfo submit(String sql, List<?> values, CallContext call, FlightDescriptor descriptor) {
        return Statuses.translating(() -> {
            Query query = start(sql, values, call);
            Schema columns;
            try {
                QueryStatus status = query.statusAtFirstPage(WAIT_FOR_SCHEMA);
                QueryResults.cancelling(query, call::isCancelled).accept(status);
                // A write is awaited here, since nothing would tell that its caller went away between the two calls.
                columns = status.hasEnded() || status.stream() != null || !Statements.onlyReads(sql)
                        ? QueryResults.schema(query, call::isCancelled)
                        : null;
            } catch (RuntimeException problem) {
                throw Statuses.outcomeUnknown(query.id(), problem);
            }
            FlightSql.TicketStatementQuery ticket = FlightSql.TicketStatementQuery.newBuilder()
                    .setStatementHandle(ByteString.copyFromUtf8(query.id()))
                    .build();
            return new FlightInfo(columns, descriptor, determineEndpoints(ticket, descriptor, columns), -1, -1);
        });
    }

    private void update(String sql, List<?> values, CallContext call, StreamListener<PutResult> replies) {
        Long changed = Statuses.translating(() -> QueryResults.await(start(sql, values, call), call::isCancelled))
                .rowsChanged();
        byte[] reply = FlightSql.DoPutUpdateResult.newBuilder()
                .setRecordCount(Objects.requireNonNullElse(changed, 0L))
                .build()
                .toByteArray();
        reply(reply, replies);
    }

    private void reply(byte[] reply, StreamListener<PutResult> replies) {
        try (ArrowBuf buffer = streams.memory().buffer(reply.length)) {
            buffer.writeBytes(reply);
            replies.onNext(PutResult.metadata(buffer));
            replies.onCompleted();
        }
    }
}
