package io.tallyhouse.query.flight;

import io.tallyhouse.client.Query;
import io.tallyhouse.client.QueryStatus;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.apache.arrow.memory.ArrowBuf;
import org.apache.arrow.vector.VectorLoader;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.VectorUnloader;
import org.apache.arrow.vector.ipc.ArrowStreamReader;
import org.apache.arrow.vector.ipc.ReadChannel;
import org.apache.arrow.vector.ipc.message.ArrowRecordBatch;
import org.apache.arrow.vector.ipc.message.MessageSerializer;
import org.apache.arrow.vector.types.pojo.Schema;

/** A query's stored pages, as Flight wants them. */
final class QueryResults {
    private static final Duration CANCEL_CHECK = Duration.ofMillis(500);

    private QueryResults() {}

    /** A caller that goes away while it waits takes its query with it, as a database's client does. */
    static QueryStatus.Result await(Query query, BooleanSupplier callerIsGone) {
        return Statuses.translating(() -> query.await(CANCEL_CHECK, _ -> {
            if (callerIsGone.getAsBoolean()) {
                query.cancel();
            }
        }));
    }

    /** It has no fields for a write that was only described. */
    static Schema schema(Query query, BooleanSupplier callerIsGone) {
        if (await(query, callerIsGone).pages() == 0) {
            return new Schema(List.of());
        }
        try {
            return MessageSerializer.deserializeSchema(
                    new ReadChannel(Channels.newChannel(new ByteArrayInputStream(query.arrowPage(0)))));
        } catch (IOException damaged) {
            throw new UncheckedIOException(damaged);
        }
    }

    static void send(Query query, FlightStreams.Sink sink) throws IOException {
        try (VectorSchemaRoot sent =
                VectorSchemaRoot.create(schema(query, sink.listener()::isCancelled), sink.memory())) {
            sink.listener().start(sent);
            for (int page = 0; page < query.await().pages(); page++) {
                byte[] bytes = query.arrowPage(page);
                // The unused buffer makes the page count against the tenant's memory while a slow client holds it.
                try (ArrowBuf _ = sink.memory().buffer(bytes.length);
                        ArrowStreamReader stored =
                                new ArrowStreamReader(new ByteArrayInputStream(bytes), sink.memory())) {
                    copy(stored, sent, sink);
                }
            }
        }
    }

    private static void copy(ArrowStreamReader page, VectorSchemaRoot sent, FlightStreams.Sink sink)
            throws IOException {
        while (page.loadNextBatch()) {
            try (ArrowRecordBatch batch = new VectorUnloader(page.getVectorSchemaRoot()).getRecordBatch()) {
                new VectorLoader(sent).load(batch);
            }
            sink.put();
        }
    }
}
