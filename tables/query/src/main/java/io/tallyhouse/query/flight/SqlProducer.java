package io.tallyhouse.query.flight;

import com.google.protobuf.Any;
import com.google.protobuf.ByteString;
import io.tallyhouse.client.Query;
import io.tallyhouse.client.Tenant;
import java.time.Duration;
import java.util.Objects;
import org.apache.arrow.flight.FlightDescriptor;
import org.apache.arrow.flight.FlightInfo;
import org.apache.arrow.flight.FlightStream;
import org.apache.arrow.flight.PutResult;
import org.apache.arrow.flight.Result;
import org.apache.arrow.flight.sql.impl.FlightSql;
import org.apache.arrow.memory.ArrowBuf;
import org.apache.arrow.vector.types.pojo.Schema;

/** Flight SQL's statements. A prepared statement's handle is its text, so no node keeps anything for it. */
final class SqlProducer extends CatalogProducer {
    /** A slower query is waited for in its stream, which is the only call that the JDBC driver can cancel. */
    private static final Duration WAIT_FOR_SCHEMA = Duration.ofSeconds(1);

    SqlProducer(Callers callers, FlightStreams streams) {
        super(callers, streams);
    }

    @Override
    public void createPreparedStatement(
            FlightSql.ActionCreatePreparedStatementRequest request, CallContext call, StreamListener<Result> listener) {
        Schema columns = Statuses.translating(
                () -> QueryResults.schema(callers.queries(call).describe(request.getQuery()), call::isCancelled));
        listener.onNext(new Result(Any.pack(FlightSql.ActionCreatePreparedStatementResult.newBuilder()
                        .setPreparedStatementHandle(request.getQueryBytes())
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
        return submit(command.getQuery(), call, descriptor);
    }

    @Override
    public FlightInfo getFlightInfoPreparedStatement(
            FlightSql.CommandPreparedStatementQuery command, CallContext call, FlightDescriptor descriptor) {
        return submit(command.getPreparedStatementHandle().toStringUtf8(), call, descriptor);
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
        return () -> update(command.getQuery(), call, replies);
    }

    @Override
    public Runnable acceptPutPreparedStatementUpdate(
            FlightSql.CommandPreparedStatementUpdate command,
            CallContext call,
            FlightStream values,
            StreamListener<PutResult> replies) {
        return () -> update(command.getPreparedStatementHandle().toStringUtf8(), call, replies);
    }

    private FlightInfo submit(String sql, CallContext call, FlightDescriptor descriptor) {
        return Statuses.translating(() -> {
            Query query = callers.queries(call).submit(sql);
            Schema columns;
            try {
                columns =
                        query.status(WAIT_FOR_SCHEMA).hasEnded() ? QueryResults.schema(query, call::isCancelled) : null;
            } catch (RuntimeException problem) {
                throw Statuses.outcomeUnknown(query.id(), problem);
            }
            FlightSql.TicketStatementQuery ticket = FlightSql.TicketStatementQuery.newBuilder()
                    .setStatementHandle(ByteString.copyFromUtf8(query.id()))
                    .build();
            return new FlightInfo(columns, descriptor, determineEndpoints(ticket, descriptor, columns), -1, -1);
        });
    }

    private void update(String sql, CallContext call, StreamListener<PutResult> replies) {
        Long changed = Statuses.translating(
                        () -> QueryResults.await(callers.queries(call).submit(sql), call::isCancelled))
                .rowsChanged();
        byte[] reply = FlightSql.DoPutUpdateResult.newBuilder()
                .setRecordCount(Objects.requireNonNullElse(changed, 0L))
                .build()
                .toByteArray();
        try (ArrowBuf buffer = streams.memory().buffer(reply.length)) {
            buffer.writeBytes(reply);
            replies.onNext(PutResult.metadata(buffer));
            replies.onCompleted();
        }
    }
}
