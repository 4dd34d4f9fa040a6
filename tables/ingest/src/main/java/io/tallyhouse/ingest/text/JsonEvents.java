package io.tallyhouse.ingest.text;

import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.events.EventOptions;
import java.io.IOException;
import java.io.Reader;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Objects one after another, or in an array, or in the array that the sender names within an envelope. */
final class JsonEvents implements EventReader.Syntax {
    private static final String NOT_AN_OBJECT = "an event must be a JSON object";

    private final Reader text;
    private final List<String> path;
    /** Null if broken JSON refuses the whole text. */
    private final @Nullable RewindableLines lines;

    private JsonParser parser;
    private long linesBeforeParser;
    private long lastEventEndLine;
    private boolean isInArray;
    private boolean followsBareEvent;
    private int envelopeDepth;
    private boolean envelopeHadArray;

    JsonEvents(Reader json, EventOptions options) throws IOException {
        text = new SurrogateEscapes(json);
        path = options.eventsPath();
        lines = options.skipsBadEvents() && path.isEmpty() ? new RewindableLines(text) : null;
        parser = JsonSyntax.parser(lines == null ? text : lines);
    }

    @Override
    public @Nullable Event next() throws IOException {
        try {
            Event event = findEvent() ? readEvent() : null;
            if (lines != null && event != null) {
                followsBareEvent = !isInArray;
                lastEventEndLine = line();
                lines.markAt(parser.currentLocation().getCharOffset(), lastEventEndLine);
            }
            return event;
        } catch (JsonProcessingException broken) {
            // Nothing shows where an array's next event starts. But among lines, a bracket may only open "[WARN]".
            if (lines == null || (isInArray && !followsBareEvent)) {
                throw broken;
            }
            return skipBroken(lines, EventReader.describe(broken));
        }
    }

    @Override
    public long line() {
        return linesBeforeParser + parser.currentLocation().getLineNr();
    }

    @Override
    public void close() throws IOException {
        try (text) {
            parser.close();
        }
    }

    /** Moves to the first token of the next event. False at the end of the text. */
    private boolean findEvent() throws IOException {
        for (JsonToken token = parser.nextToken(); token != null; token = parser.nextToken()) {
            if (isInArray && token == JsonToken.END_ARRAY) {
                isInArray = false;
            } else if (!isInArray && !path.isEmpty()) {
                stepThroughEnvelope(token);
            } else if (!isInArray && token == JsonToken.START_ARRAY && !opensATag()) {
                isInArray = true;
            } else {
                return true;
            }
        }
        return false;
    }

    private boolean opensATag() throws IOException {
        return lines != null && lines.isInTag(parser.currentLocation().getCharOffset());
    }

    private void stepThroughEnvelope(JsonToken token) throws IOException {
        if (token == JsonToken.START_OBJECT) {
            envelopeDepth = 1;
            envelopeHadArray = false;
        } else if (token == JsonToken.FIELD_NAME) {
            boolean isOnPath = parser.currentName().equals(path.get(envelopeDepth - 1));
            boolean isLast = envelopeDepth == path.size();
            if (parser.nextToken() != (isLast ? JsonToken.START_ARRAY : JsonToken.START_OBJECT) || !isOnPath) {
                parser.skipChildren();
            } else if (isLast) {
                isInArray = true;
                envelopeHadArray = true;
            } else {
                envelopeDepth++;
            }
        } else if (token != JsonToken.END_OBJECT || (--envelopeDepth == 0 && !envelopeHadArray)) {
            throw Failure.INVALID.because("line %d: this is not an object with an array at the events-path '%s'"
                    .formatted(line(), String.join(".", path)));
        }
    }

    private Event readEvent() throws IOException {
        long line = linesBeforeParser + parser.currentTokenLocation().getLineNr();
        if (parser.currentToken() != JsonToken.START_OBJECT) {
            if ((!isInArray || followsBareEvent) && lines != null) {
                throw new JsonParseException(parser, NOT_AN_OBJECT);
            }
            parser.skipChildren().finishToken();
            return Event.unreadable(line, "line %d: %s".formatted(line, NOT_AN_OBJECT));
        }
        Event event = new Event(line);
        for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
            parser.nextToken();
            event.add(name, JsonSyntax.value(parser));
        }
        if (lines != null
                && !isInArray
                && lines.continuesOuterValue(parser.currentLocation().getCharOffset())) {
            throw new JsonParseException(parser, "this is part of a larger value, whose start is missing");
        }
        return event;
    }

    private Event skipBroken(RewindableLines source, String problem) throws IOException {
        RewindableLines.Passed passed = source.skipBrokenValue();
        parser.close();
        parser = JsonSyntax.parser(source);
        linesBeforeParser = source.markedLine() - 1;
        isInArray = false;
        return Event.unreadable(
                passed.first(),
                "line %d%s%s: %s"
                        .formatted(
                                passed.first(),
                                passed.first() == lastEventEndLine ? ", after its last whole event" : "",
                                passed.last() > passed.first() ? ", through line " + passed.last() : "",
                                problem));
    }
}
