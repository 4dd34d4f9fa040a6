package io.tallyhouse.query.flight;

import com.google.common.collect.Iterators;
import com.google.protobuf.Any;
import io.tallyhouse.client.Tenant;
import java.io.IOException;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.arrow.flight.FlightDescriptor;
import org.apache.arrow.flight.FlightEndpoint;
import org.apache.arrow.flight.Ticket;
import org.apache.arrow.flight.sql.BasicFlightSqlProducer;
import org.apache.arrow.flight.sql.impl.FlightSql;
import org.apache.arrow.vector.BaseVariableWidthVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.types.pojo.Schema;
import org.jspecify.annotations.Nullable;

/** Flight SQL's listings. A namespace is a schema, and there are no catalogs or keys. */
abstract class CatalogProducer extends BasicFlightSqlProducer {
    private static final int BATCH_ROWS = 100;

    interface TenantSource {
        void sendTo(Tenant tenant, FlightStreams.Sink sink) throws IOException;
    }

    final Callers callers;
    final FlightStreams streams;

    CatalogProducer(Callers callers, FlightStreams streams) {
        this.callers = callers;
        this.streams = streams;
    }

    @Override
    protected <T extends com.google.protobuf.Message> List<FlightEndpoint> determineEndpoints(
            T request, FlightDescriptor descriptor, @Nullable Schema schema) {
        return List.of(new FlightEndpoint(new Ticket(Any.pack(request).toByteArray())));
    }

    @Override
    public void getStreamSqlInfo(FlightSql.CommandGetSqlInfo command, CallContext call, ServerStreamListener listener) {
        ServerInfo.ANSWERS.send(command.getInfoList(), listener);
    }

    @Override
    public void getStreamCatalogs(CallContext call, ServerStreamListener listener) {
        sendRows(call, listener, Schemas.GET_CATALOGS_SCHEMA, _ -> Stream.empty());
    }

    @Override
    public void getStreamSchemas(
            FlightSql.CommandGetDbSchemas command, CallContext call, ServerStreamListener listener) {
        sendRows(call, listener, Schemas.GET_SCHEMAS_SCHEMA, tenant -> new FlightListings(tenant).schemas(command));
    }

    @Override
    public void getStreamTables(FlightSql.CommandGetTables command, CallContext call, ServerStreamListener listener) {
        Schema columns = command.getIncludeSchema() ? Schemas.GET_TABLES_SCHEMA : Schemas.GET_TABLES_SCHEMA_NO_SCHEMA;
        sendRows(call, listener, columns, tenant -> new FlightListings(tenant).tables(command));
    }

    @Override
    public void getStreamTableTypes(CallContext call, ServerStreamListener listener) {
        sendRows(call, listener, Schemas.GET_TABLE_TYPES_SCHEMA, _ -> FlightListings.tableTypes());
    }

    @Override
    public void getStreamPrimaryKeys(
            FlightSql.CommandGetPrimaryKeys command, CallContext call, ServerStreamListener listener) {
        sendRows(call, listener, Schemas.GET_PRIMARY_KEYS_SCHEMA, _ -> Stream.empty());
    }

    @Override
    public void getStreamImportedKeys(
            FlightSql.CommandGetImportedKeys command, CallContext call, ServerStreamListener listener) {
        sendRows(call, listener, Schemas.GET_IMPORTED_KEYS_SCHEMA, _ -> Stream.empty());
    }

    @Override
    public void getStreamExportedKeys(
            FlightSql.CommandGetExportedKeys command, CallContext call, ServerStreamListener listener) {
        sendRows(call, listener, Schemas.GET_EXPORTED_KEYS_SCHEMA, _ -> Stream.empty());
    }

    @Override
    public final void close() {}

    private void send(CallContext call, ServerStreamListener listener, TenantSource source) {
        Tenant tenant = Statuses.translating(() -> callers.tenant(call));
        streams.send(tenant, listener, sink -> source.sendTo(tenant, sink), Statuses::of);
    }

    private void sendRows(
            CallContext call, ServerStreamListener listener, Schema columns, Function<Tenant, Stream<byte[][]>> rows) {
        send(call, listener, (tenant, sink) -> {
            try (VectorSchemaRoot batch = VectorSchemaRoot.create(columns, sink.memory())) {
                listener.start(batch);
                Iterators.partition(rows.apply(tenant).iterator(), BATCH_ROWS).forEachRemaining(some -> {
                    fill(batch, some);
                    sink.put();
                });
            }
        });
    }

    /** A row lacks the batch's leading columns, such as its catalog, where those are null. */
    private static void fill(VectorSchemaRoot batch, List<byte[][]> rows) {
        batch.allocateNew();
        for (int row = 0; row < rows.size(); row++) {
            byte[][] values = rows.get(row);
            int first = batch.getFieldVectors().size() - values.length;
            for (int value = 0; value < values.length; value++) {
                ((BaseVariableWidthVector) batch.getVector(first + value)).setSafe(row, values[value]);
            }
        }
        batch.setRowCount(rows.size());
    }
}
