package io.tallyhouse.query.results;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.tallyhouse.model.Failure;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Optional;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.ipc.ArrowStreamReader;
import org.apache.arrow.vector.types.pojo.Field;

/** Turns part of a stored page into JSON. Nulls and field names take no room in Arrow, so the text has its own bounds. */
public final class JsonRows {
    private static final int ENOUGH_BYTES = 4 << 20;
    private static final int MAX_BYTES = 32 << 20;
    private static final JsonFactory JSON = new JsonFactory();

    /** @param nextRow the page's first row that is left out, if any is */
    public record Part(ByteString json, Optional<Integer> nextRow) {}

    private final ByteArrayOutputStream text = new ByteArrayOutputStream() {
        @Override
        public synchronized void write(byte[] bytes, int offset, int length) {
            if (size() + length > MAX_BYTES) {
                throw Failure.TOO_LARGE.because("a row is too large for JSON; read the result as Arrow");
            }
            super.write(bytes, offset, length);
        }
    };

    private JsonRows() {}

    /** The JSON is an object with the fields {@code columns} and {@code rows}. */
    public static Part of(byte[] page, int from, int limit, BufferAllocator memory) {
        try (ArrowStreamReader reader = new ArrowStreamReader(new ByteArrayInputStream(page), memory)) {
            return new JsonRows().write(reader, from, (long) from + limit);
        } catch (IOException damaged) {
            throw new UncheckedIOException(damaged);
        }
    }

    private Part write(ArrowStreamReader reader, int from, long end) throws IOException {
        Optional<Integer> next;
        try (JsonGenerator json = JSON.createGenerator(text)) {
            json.writeStartObject();
            json.writeArrayFieldStart("columns");
            for (Field column : reader.getVectorSchemaRoot().getSchema().getFields()) {
                json.writeStartObject();
                json.writeStringField("name", column.getName());
                json.writeStringField("type", TypeNames.of(column));
                json.writeEndObject();
            }
            json.writeEndArray();
            json.writeArrayFieldStart("rows");
            next = writeRows(reader, from, end, json);
            json.writeEndArray();
            json.writeEndObject();
        }
        return new Part(UnsafeByteOperations.unsafeWrap(text.toByteArray()), next);
    }

    private Optional<Integer> writeRows(ArrowStreamReader reader, int from, long end, JsonGenerator json)
            throws IOException {
        VectorSchemaRoot batch = reader.getVectorSchemaRoot();
        JsonValues values = new JsonValues(json);
        for (int first = 0; reader.loadNextBatch(); first += batch.getRowCount()) {
            for (int row = Math.max(from, first); row < first + batch.getRowCount(); row++) {
                if (row >= end || (row > from && text.size() >= ENOUGH_BYTES)) {
                    return Optional.of(row);
                }
                json.writeStartArray();
                for (FieldVector column : batch.getFieldVectors()) {
                    values.write(column, row - first);
                }
                json.writeEndArray();
            }
        }
        return Optional.empty();
    }
}
