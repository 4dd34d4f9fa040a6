package io.tallyhouse.ingest.text;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import io.tallyhouse.ingest.text.Value.Kind;
import java.io.IOException;
import java.io.Reader;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads values of JSON as they were spelt. */
public final class JsonSyntax {
    private static final JsonFactory JSON = JsonFactory.builder()
            // A table of names that all parsers share would let one tenant's names slow another's.
            .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
            // Python writes NaN and Infinity bare.
            .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
            .streamReadConstraints(StreamReadConstraints.builder()
                    .maxStringLength(Event.MAX_CHARS)
                    .maxNestingDepth(200)
                    .build())
            .build();

    private JsonSyntax() {}

    static JsonParser parser(Reader text) throws IOException {
        return JSON.createParser(text);
    }

    /** Reads text that should be one JSON value; {@link IllegalArgumentException} if it is not. */
    public static @Nullable Value parse(String json) {
        try (JsonParser parser = JSON.createParser(new SurrogateEscapes(Reader.of(json)))) {
            checkArgument(parser.nextToken() != null, "it is not JSON");
            Value value = value(parser);
            checkArgument(parser.nextToken() == null, "it is not JSON");
            return value;
        } catch (IOException problem) {
            throw new IllegalArgumentException("it is not JSON", problem);
        }
    }

    /** Visits an object's fields, or an array's elements, whose names are empty. */
    public static void forEachMember(Value nested, Consumer<Event.Field> each) {
        try (JsonParser parser = JSON.createParser(nested.text())) {
            parser.nextToken();
            while (!parser.nextToken().isStructEnd()) {
                String name = "";
                if (nested.kind() == Kind.OBJECT) {
                    name = parser.currentName();
                    parser.nextToken();
                }
                each.accept(new Event.Field(name, value(parser)));
            }
        } catch (IOException problem) {
            throw new UncheckedIOException(problem);
        }
    }

    static @Nullable Value value(JsonParser parser) throws IOException {
        return switch (parser.currentToken()) {
            case VALUE_NULL -> null;
            case VALUE_TRUE, VALUE_FALSE -> new Value(Kind.BOOLEAN, parser.getText());
            case VALUE_NUMBER_INT, VALUE_NUMBER_FLOAT -> new Value(Kind.NUMBER, number(parser));
            case START_OBJECT -> new Value(Kind.OBJECT, copy(parser));
            case START_ARRAY -> new Value(Kind.ARRAY, copy(parser));
            default -> new Value(Kind.STRING, parser.getText());
        };
    }

    /** Jackson takes spellings of infinity that other readers do not. */
    private static String number(JsonParser parser) throws IOException {
        String text = parser.getText();
        return switch (text) {
            case "INF", "+INF", "+Infinity" -> "Infinity";
            case "-INF" -> "-Infinity";
            default -> text;
        };
    }

    /** Numbers keep their spelling, where Jackson's own copy would pass them through a double. */
    private static String copy(JsonParser parser) throws IOException {
        StringWriter text = new StringWriter();
        try (JsonGenerator out = JSON.createGenerator(text)) {
            int depth = 0;
            for (JsonToken token = parser.currentToken(); ; token = parser.nextToken()) {
                if (token.isNumeric()) {
                    out.writeNumber(number(parser));
                } else {
                    out.copyCurrentEvent(parser);
                }
                if (text.getBuffer().length() > Event.MAX_CHARS) {
                    throw Event.tooLarge(parser.currentLocation().getLineNr());
                }
                depth += token.isStructStart() ? 1 : 0;
                if (token.isStructEnd() && --depth == 0) {
                    break;
                }
            }
        }
        return text.toString();
    }
}
