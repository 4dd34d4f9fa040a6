package io.tallyhouse.query.flight;

import io.tallyhouse.client.Query;
import io.tallyhouse.client.QueryStatus;
import io.tallyhouse.client.ResultPages;
import io.tallyhouse.model.RequestException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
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
        return Statuses.translating(() -> query.await(CANCEL_CHECK, cancelling(query, callerIsGone)));
    }

    /** It has no fields for a write that was only described. */
    static Schema schema(Query query, BooleanSupplier callerIsGone) {
        return schemaOf(next(query, query.pages(CANCEL_CHECK, cancelling(query, callerIsGone))));
    }

    static void send(Query query, FlightStreams.Sink sink) throws IOException {
        ResultPages pages = query.pages(CANCEL_CHECK, cancelling(query, sink.listener()::isCancelled));
        Optional<byte[]> page = next(query, pages);
        try (VectorSchemaRoot sent = VectorSchemaRoot.create(schemaOf(page), sink.memory())) {
            sink.listener().start(sent);
            for (; page.isPresent(); page = next(query, pages)) {
                // The unused buffer makes the page count against the tenant's memory while a slow client holds it.
                try (ArrowBuf _ = sink.memory().buffer(page.get().length);
                        ArrowStreamReader stored =
                                new ArrowStreamReader(new ByteArrayInputStream(page.get()), sink.memory())) {
                    copy(stored, sent, sink);
                }
            }
        } finally {
            pages.abandon();
        }
    }

    /** The query's own failure is told as it is. Any other leaves the outcome of a write unknown. */
    private static Optional<byte[]> next(Query query, ResultPages pages) {
        try {
            return pages.next();
        } catch (RequestException failed) {
            if (query.isKnownToHaveEnded()) {
                await(query, () -> false);
            }
            throw failed;
        }
    }

    static Consumer<QueryStatus> cancelling(Query query, BooleanSupplier callerIsGone) {
        return _ -> {
            if (callerIsGone.getAsBoolean()) {
                query.cancel();
            }
        };
    }

    private static Schema schemaOf(Optional<byte[]> firstPage) {
        try {
            return firstPage.isEmpty()
                    ? new Schema(List.of())
                    : MessageSerializer.deserializeSchema(
                            new ReadChannel(Channels.newChannel(new ByteArrayInputStream(firstPage.get()))));
        } catch (IOException damaged) {
            throw new UncheckedIOException(damaged);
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
