package io.tallyhouse.torture.history;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.tallyhouse.torture.history.HistoryEvent.Unexpected;
import java.io.BufferedWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** The record of a run, and its clock. */
public final class History {
    private static final int FORMAT = 1;
    private static final ObjectMapper JSON = new ObjectMapper();

    static {
        JSON.registerSubtypes(HistoryEvent.class.getPermittedSubclasses());
    }

    private record Header(int format, long seed, String began) {}

    private final Instant began;
    private final long beganNanos;
    private final Queue<HistoryEvent> events = new ConcurrentLinkedQueue<>();

    public History() {
        this(Instant.now(), System.nanoTime());
    }

    private History(Instant began, long beganNanos) {
        this.began = began;
        this.beganNanos = beganNanos;
    }

    /** An empty record on the same clock. */
    public History another() {
        return new History(began, beganNanos);
    }

    /** A copy of the events that began at that time or later. */
    public History from(long beginUs) {
        History part = another();
        events.stream().filter(event -> event.span().beginUs() >= beginUs).forEach(part::add);
        return part;
    }

    public static History read(Path file) throws IOException {
        List<String> lines = Files.readAllLines(file);
        if (lines.isEmpty() || JSON.readTree(lines.getFirst()).path("format").asInt() != FORMAT) {
            throw new IOException(file + " is not a record in format " + FORMAT);
        }
        History history = new History();
        for (String line : lines.subList(1, lines.size())) {
            history.add(JSON.readValue(line, HistoryEvent.class));
        }
        return history;
    }

    public long nowUs() {
        return TimeUnit.NANOSECONDS.toMicros(System.nanoTime() - beganNanos);
    }

    public Span since(long beginUs) {
        return new Span(beginUs, nowUs());
    }

    public void add(HistoryEvent event) {
        events.add(event);
    }

    public void unexpected(String detail) {
        add(new Unexpected(since(nowUs()), detail));
    }

    /** In the order in which they were added. */
    public <E extends HistoryEvent> Stream<E> all(Class<E> kind) {
        return events.stream().filter(kind::isInstance).map(kind::cast);
    }

    /** JSON Lines. The first has the seed, and the wall time that places the events in the nodes' logs. */
    public void write(Path file, long seed) throws IOException {
        try (BufferedWriter out = Files.newBufferedWriter(file)) {
            out.write(JSON.writeValueAsString(new Header(FORMAT, seed, began.toString())) + "\n");
            for (HistoryEvent event : events) {
                out.write(JSON.writeValueAsString(event) + "\n");
            }
        }
    }
}
