package io.tallyhouse.gateway.http;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import com.fasterxml.jackson.core.util.ByteArrayBuilder;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Ascii;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.runtime.scheduler.Scheduler;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.function.LongConsumer;

/** Reads untrusted JSON within fixed limits, and writes replies. */
public final class Json {
    /** Each level of a nested column takes three, and Iceberg's parsers recurse. */
    public static final int MAX_DEPTH = 200;
    /** Bounds the memory that the tree of a body of tiny values can take. */
    public static final int MAX_TOKENS = 4_000_000;

    private static final ObjectMapper MAPPER = JsonMapper.builder(JsonFactory.builder()
                    .streamReadConstraints(StreamReadConstraints.builder()
                            .maxNestingDepth(MAX_DEPTH)
                            .maxTokenCount(MAX_TOKENS)
                            .build())
                    .disable(JsonFactory.Feature.INTERN_FIELD_NAMES)
                    .build())
            .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
            .enable(DeserializationFeature.FAIL_ON_READING_DUP_TREE_KEY)
            .propertyNamingStrategy(PropertyNamingStrategies.KEBAB_CASE)
            .build();

    /** Writes one JSON value. */
    public interface Writer {
        void writeTo(JsonGenerator json) throws IOException;
    }

    private Json() {}

    public static ObjectNode object() {
        return MAPPER.createObjectNode();
    }

    public static ArrayNode array() {
        return MAPPER.createArrayNode();
    }

    /** A record's components get kebab-case names. */
    public static JsonNode tree(Object value) {
        return MAPPER.valueToTree(value);
    }

    /** @param what names the input in a refusal */
    public static JsonNode parse(byte[] text, String what) {
        try {
            return MAPPER.readTree(text);
        } catch (StreamConstraintsException pastLimit) {
            throw Failure.INVALID.because(what + " is past a JSON limit: " + pastLimit.getOriginalMessage());
        } catch (JsonProcessingException malformed) {
            throw Failure.INVALID.because(what + " is malformed JSON: " + malformed.getOriginalMessage());
        } catch (IOException badEncoding) {
            throw Failure.INVALID.because(what + " is malformed JSON: " + badEncoding.getMessage());
        }
    }

    /** Refuses what {@link #parse} does, and spells the rest in ASCII. */
    static byte[] respell(byte[] text, String what) {
        if (parse(text, what).isMissingNode()) {
            return write(JsonGenerator::writeNull);
        }
        return write(json -> {
            json.setHighestNonEscapedChar(Ascii.MAX);
            try (JsonParser tokens = MAPPER.createParser(text)) {
                while (tokens.nextToken() != null) {
                    if (tokens.currentToken().isNumeric()) {
                        json.writeNumber(tokens.getText());
                    } else {
                        json.copyCurrentEvent(tokens);
                    }
                }
            }
        });
    }

    public static byte[] write(Writer writer) {
        return write(writer, _ -> {});
    }

    /** @param progress is told the length before the text grows to it */
    static byte[] write(Writer writer, LongConsumer progress) {
        ByteArrayBuilder bytes = new ByteArrayBuilder(128);
        OutputStream reporting = new FilterOutputStream(bytes) {
            @Override
            public void write(byte[] more, int offset, int length) {
                progress.accept((long) bytes.size() + length);
                bytes.write(more, offset, length);
                Scheduler.giveWay();
            }
        };
        try (JsonGenerator json = MAPPER.createGenerator(reporting)) {
            writer.writeTo(json);
        } catch (IOException problem) {
            throw problem.getCause() instanceof RequestException refusal ? refusal : new UncheckedIOException(problem);
        }
        return bytes.toByteArray();
    }
}
