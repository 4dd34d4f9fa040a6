package io.tallyhouse.ingest.text;

import com.google.common.base.Ascii;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** One JSON object or CSV record, and the line on which it starts. */
public final class Event {
    public static final int MAX_CHARS = 4 << 20;
    public static final int MAX_FIELDS = 10_000;

    public record Field(String name, @Nullable Value value) {}

    private final long line;
    private final List<Field> fields = new ArrayList<>();
    private long chars;
    private @Nullable String problem;

    public Event(long line) {
        this.line = line;
    }

    /** Stands for text that is no event, and after which the next event can still be found. */
    static Event unreadable(long line, String problem) {
        Event event = new Event(line);
        event.problem = problem;
        return event;
    }

    /** Null if it could be read, as it always could unless bad events are skipped. */
    public @Nullable String problem() {
        return problem;
    }

    public long line() {
        return line;
    }

    public List<Field> fields() {
        return fields;
    }

    public void add(String name, @Nullable Value value) {
        chars += name.length() + (value == null ? 0 : value.text().length());
        if (chars > MAX_CHARS || fields.size() == MAX_FIELDS) {
            throw tooLarge(line);
        }
        fields.add(new Field(name, value));
    }

    public String toJson() {
        return fields.stream()
                .map(field -> Value.quoted(field.name())
                        + ':'
                        + (field.value() == null ? "null" : field.value().toJson()))
                .collect(Collectors.joining(",", "{", "}"));
    }

    public RequestException refusal(String field, String problem) {
        return refusal(line, field, problem);
    }

    public static RequestException refusal(long line, String field, String problem) {
        return Failure.INVALID.because(
                "line %d, field '%s': %s".formatted(line, Ascii.truncate(field, 255, "..."), problem));
    }

    static RequestException tooLarge(long line) {
        return Failure.TOO_LARGE.because(
                "line %d: an event has at most %d fields and %d characters".formatted(line, MAX_FIELDS, MAX_CHARS));
    }
}
