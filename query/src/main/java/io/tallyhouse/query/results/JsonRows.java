package io.tallyhouse.query.results;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.ipc.ArrowStreamReader;
import org.apache.arrow.vector.types.pojo.Field;

/** Writes part of a stored page as the fields {@code columns} and {@code rows}. */
public final class JsonRows {
    private JsonRows() {}

    /** Returns whether the page has more rows. */
    public static boolean write(byte[] page, int from, int limit, BufferAllocator memory, JsonGenerator json)
            throws IOException {
        try (ArrowStreamReader reader = new ArrowStreamReader(new ByteArrayInputStream(page), memory)) {
            VectorSchemaRoot batch = reader.getVectorSchemaRoot();
            json.writeArrayFieldStart("columns");
            for (Field column : batch.getSchema().getFields()) {
                json.writeStartObject();
                json.writeStringField("name", column.getName());
                json.writeStringField("type", TypeNames.of(column));
                json.writeEndObject();
            }
            json.writeEndArray();
            json.writeArrayFieldStart("rows");
            JsonValues values = new JsonValues(json);
            long end = (long) from + limit;
            long first = 0;
            for (; first <= end && reader.loadNextBatch(); first += batch.getRowCount()) {
                for (long row = Math.max(from, first); row < Math.min(end, first + batch.getRowCount()); row++) {
                    json.writeStartArray();
                    for (FieldVector column : batch.getFieldVectors()) {
                        values.write(column, (int) (row - first));
                    }
                    json.writeEndArray();
                }
            }
            json.writeEndArray();
            return first > end;
        }
    }
}
