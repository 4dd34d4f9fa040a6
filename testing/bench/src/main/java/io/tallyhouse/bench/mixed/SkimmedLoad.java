package io.tallyhouse.bench.mixed;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tallyhouse.client.http.RestJson;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A load's reply without the history, which no append or reader of the head needs. Parsing 1,000 snapshots for each of a
 * burst's engines would take the cores that the generator shares with the nodes.
 *
 * @param snapshots how many the whole reply listed
 */
record SkimmedLoad(JsonNode reply, int snapshots) {
    static SkimmedLoad of(byte[] json) {
        ObjectNode reply = RestJson.MAPPER.createObjectNode();
        ObjectNode metadata = reply.putObject("metadata");
        Map<Long, Integer> offsets = new HashMap<>();
        try (JsonParser parser = RestJson.MAPPER.createParser(json)) {
            parser.nextToken();
            for (String name; (name = nextField(parser)) != null; ) {
                if (name.equals("metadata")) {
                    readMetadata(parser, metadata, offsets);
                } else {
                    reply.set(name, parser.readValueAsTree());
                }
            }
            ArrayNode kept = metadata.putArray("snapshots");
            Integer offset = offsets.get(metadata.path("current-snapshot-id").asLong());
            if (offset != null) {
                try (JsonParser current = RestJson.MAPPER.createParser(json, offset, json.length - offset)) {
                    kept.add(current.<JsonNode>readValueAsTree());
                }
            }
        } catch (IOException malformed) {
            throw new UncheckedIOException("the reply is not a table's metadata", malformed);
        }
        return new SkimmedLoad(reply, offsets.size());
    }

    private static void readMetadata(JsonParser parser, ObjectNode metadata, Map<Long, Integer> offsets)
            throws IOException {
        for (String name; (name = nextField(parser)) != null; ) {
            switch (name) {
                case "snapshots" -> locateSnapshots(parser, offsets);
                case "snapshot-log", "metadata-log" -> parser.skipChildren();
                default -> metadata.set(name, parser.readValueAsTree());
            }
        }
    }

    private static void locateSnapshots(JsonParser parser, Map<Long, Integer> offsets) throws IOException {
        while (parser.nextToken() == JsonToken.START_OBJECT) {
            int offset = Math.toIntExact(parser.currentTokenLocation().getByteOffset());
            for (String name; (name = nextField(parser)) != null; parser.skipChildren()) {
                if (name.equals("snapshot-id")) {
                    offsets.put(parser.getLongValue(), offset);
                }
            }
        }
    }

    /** Leaves the parser at the field's value. Null at the end of the object. */
    private static @Nullable String nextField(JsonParser parser) throws IOException {
        String name = parser.nextFieldName();
        if (name != null) {
            parser.nextToken();
        }
        return name;
    }
}
