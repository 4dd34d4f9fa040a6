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
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.ValueVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.dictionary.DictionaryEncoder;
import org.apache.arrow.vector.ipc.ArrowStreamReader;
import org.apache.arrow.vector.ipc.ReadChannel;
import org.apache.arrow.vector.ipc.message.MessageSerializer;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.DictionaryEncoding;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.Schema;

/** A query's stored pages, as Flight wants them. */
final class QueryResults {
    private static final Duration CANCEL_CHECK = Duration.ofMillis(500);

    private QueryResults() {}

    /** A caller that goes away while it waits takes its query with it, as a database's client does. */
    static QueryStatus.Result await(Query query, BooleanSupplier callerIsGone) {
        return query.await(CANCEL_CHECK, _ -> {
            if (callerIsGone.getAsBoolean()) {
                query.cancel();
            }
        });
    }

    /** It has no fields for a write that was only described. */
    static Schema schema(Query query, BooleanSupplier callerIsGone) {
        if (await(query, callerIsGone).pages() == 0) {
            return new Schema(List.of());
        }
        try {
            return plain(MessageSerializer.deserializeSchema(
                    new ReadChannel(Channels.newChannel(new ByteArrayInputStream(query.arrowPage(0))))));
        } catch (IOException damaged) {
            throw new UncheckedIOException(damaged);
        }
    }

    static void send(Query query, Streams.Sink sink) throws IOException {
        int pages = await(query, sink.listener()::isCancelled).pages();
        try (ArrowStreamReader first = page(query, 0, sink.memory());
                VectorSchemaRoot sent = VectorSchemaRoot.create(
                        plain(first.getVectorSchemaRoot().getSchema()), sink.memory())) {
            // The dictionaries of nested values are read with the first batch, and must be sent before it.
            boolean more = first.loadNextBatch();
            sink.listener().start(sent, first);
            for (; more; more = first.loadNextBatch()) {
                sendBatch(first, sent, sink);
            }
            for (int page = 1; page < pages; page++) {
                try (ArrowStreamReader later = page(query, page, sink.memory())) {
                    while (later.loadNextBatch()) {
                        sendBatch(later, sent, sink);
                    }
                }
            }
        }
    }

    /** The JDBC driver would show an enum's index in place of its text. */
    private static Schema plain(Schema columns) {
        return new Schema(columns.getFields().stream()
                .map(field -> field.getDictionary() == null
                        ? field
                        : Field.nullable(field.getName(), ArrowType.Utf8.INSTANCE))
                .toList());
    }

    private static void sendBatch(ArrowStreamReader page, VectorSchemaRoot sent, Streams.Sink sink) throws IOException {
        VectorSchemaRoot batch = page.getVectorSchemaRoot();
        for (int index = 0; index < batch.getFieldVectors().size(); index++) {
            FieldVector stored = batch.getVector(index);
            DictionaryEncoding encoding = stored.getField().getDictionary();
            try (ValueVector values =
                    encoding == null ? stored : DictionaryEncoder.decode(stored, page.lookup(encoding.getId()))) {
                values.makeTransferPair(sent.getVector(index)).transfer();
            }
        }
        sent.setRowCount(batch.getRowCount());
        sink.put();
    }

    private static ArrowStreamReader page(Query query, int page, BufferAllocator memory) {
        return new ArrowStreamReader(new ByteArrayInputStream(query.arrowPage(page)), memory);
    }
}
