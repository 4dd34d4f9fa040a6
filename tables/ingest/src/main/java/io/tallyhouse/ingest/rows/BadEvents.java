package io.tallyhouse.ingest.rows;

import com.google.common.base.Ascii;
import io.tallyhouse.ingest.text.HalfCharacters;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.events.EventPost;
import io.tallyhouse.model.events.RejectedEvent;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The events that a post leaves out. Each pass over the post skips those that an earlier one found. */
final class BadEvents {
    private static final int MAX_EVENTS = 10_000;
    private static final int MAX_MESSAGE_CHARS = 1000;

    private final boolean areSkipped;
    private final NavigableMap<Long, RejectedEvent> byIndex = new TreeMap<>();

    BadEvents(EventPost post) {
        areSkipped = post.options().skipsBadEvents();
    }

    /** Throws the refusal, unless the sender asked for bad events to be skipped. */
    void add(long index, long line, RequestException refusal) {
        if (!areSkipped || refusal.failure() != Failure.INVALID) {
            throw refusal;
        }
        if (count() == MAX_EVENTS) {
            throw Failure.TOO_LARGE.because("%s; over %d events are bad, which is more than one request may skip"
                    .formatted(firstMessage(), MAX_EVENTS));
        }
        String message = HalfCharacters.replaced(Ascii.truncate(refusal.getMessage(), MAX_MESSAGE_CHARS, "..."));
        byIndex.put(index, new RejectedEvent(line, index, message));
    }

    boolean has(long index) {
        return !byIndex.isEmpty() && byIndex.containsKey(index);
    }

    int count() {
        return byIndex.size();
    }

    List<RejectedEvent> inOrder() {
        return List.copyOf(byIndex.values());
    }

    String firstMessage() {
        return inOrder().getFirst().message();
    }
}
