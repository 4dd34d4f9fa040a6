package io.tallyhouse.cli.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.base.CharMatcher;
import com.google.protobuf.ByteString;
import io.tallyhouse.client.Events;
import io.tallyhouse.ingest.rows.EventRows;
import io.tallyhouse.ingest.text.Event;
import io.tallyhouse.ingest.text.HalfCharacters;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.events.EventOptions;
import io.tallyhouse.model.events.EventPost;
import io.tallyhouse.model.events.Receipt;
import io.tallyhouse.model.events.RejectedEvent;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.PartitionSpec;
import org.jspecify.annotations.Nullable;

/** One request's worth of a file's events, written out again as CSV or JSON Lines. Values keep their spelling. */
final class EventPart {
    private static final Pattern LINE = Pattern.compile("^line (\\d+)");
    private static final int MAX_UNREADABLE = 10_000;

    private final StringBuilder text = new StringBuilder();
    /** The file's line for each of ours on which an event starts. */
    private final Map<Long, Long> fileLines = new HashMap<>();

    private final List<RejectedEvent> unreadable = new ArrayList<>();
    /** The index in the file of each event that is sent. */
    private final List<Long> fileIndexes = new ArrayList<>();

    private long nextLine = 1;

    private EventPart() {}

    /**
     * @param delimiter present for CSV
     * @param firstIndex how many of the file's events come before it
     */
    static EventPart read(Supplier<@Nullable Event> source, Optional<Character> delimiter, int chars, long firstIndex) {
        EventPart part = new EventPart();
        for (Event event; !part.isFull(chars) && (event = source.get()) != null; ) {
            long index = firstIndex + part.fileIndexes.size() + part.unreadable.size();
            if (event.problem() != null) {
                part.unreadable.add(new RejectedEvent(event.line(), index, event.problem()));
                continue;
            }
            part.fileIndexes.add(index);
            if (delimiter.isEmpty()) {
                part.add(event.line(), event.toJson());
                continue;
            }
            if (part.text.isEmpty()) {
                part.add(1, csv(event, delimiter.get(), Event.Field::name));
            }
            part.add(
                    event.line(),
                    csv(
                            event,
                            delimiter.get(),
                            cell -> cell.value() == null ? null : cell.value().text()));
        }
        return part;
    }

    /** Tells the server how parts are written, whatever the file was. */
    static Events describe(Events events, Optional<Character> delimiter) {
        Events utf8 =
                events.with("charset", UTF_8.name()).with("skip-lines", "0").with("events-path", "");
        return delimiter
                .map(mark -> utf8.with("format", "csv")
                        .with("quote", "double")
                        .with("total-row", "keep")
                        .with(
                                "delimiter",
                                requireNonNull(EventOptions.DELIMITERS.inverse().get(mark))))
                .orElse(utf8.with("format", "json"));
    }

    boolean isEmpty() {
        return text.isEmpty() && unreadable.isEmpty();
    }

    /** The receipt names events by their places in the file. Its snapshot is zero if there was nothing to send. */
    Receipt post(Events events, UUID key) {
        Receipt sent = text.isEmpty()
                ? new Receipt(0, 0)
                : withFileLines(() -> events.post(HalfCharacters.encoded(text.toString()), key));
        List<RejectedEvent> rejected = Stream.concat(
                        unreadable.stream(), sent.rejected().stream().map(this::inFile))
                .sorted(Comparator.comparingLong(RejectedEvent::index))
                .toList();
        return new Receipt(
                sent.snapshotId(),
                sent.rows(),
                sent.truncatedTimes(),
                sent.replacedTexts(),
                rejected,
                sent.duplicates());
    }

    /** Refuses JSON as a new table with this spec would. */
    void rehearse(PartitionSpec spec, Map<String, String> given) {
        Map<String, String> all = new HashMap<>(given);
        all.putAll(Map.of("charset", UTF_8.name(), "format", "json", "skip-lines", "0", "events-path", ""));
        EventOptions options = EventOptions.parse(name -> Optional.ofNullable(all.get(name)));
        EventPost post = new EventPost(ByteString.copyFromUtf8(text.toString()), options, Optional.empty());
        withFileLines(() -> EventRows.rehearse(post, spec, _ -> {}));
    }

    private <T> T withFileLines(Supplier<T> reading) {
        try {
            return reading.get();
        } catch (RequestException failed) {
            throw failed.failure().because(withFileLine(failed.getMessage()), failed);
        }
    }

    private String withFileLine(String message) {
        return LINE.matcher(message).replaceFirst(found -> "line " + fileLines.get(Long.valueOf(found.group(1))));
    }

    private RejectedEvent inFile(RejectedEvent event) {
        return new RejectedEvent(
                requireNonNull(fileLines.get(event.line())),
                fileIndexes.get((int) event.index()),
                withFileLine(event.message()));
    }

    private boolean isFull(int chars) {
        return (!text.isEmpty() && text.length() >= chars) || unreadable.size() == MAX_UNREADABLE;
    }

    private void add(long fileLine, String record) {
        fileLines.put(nextLine, fileLine);
        nextLine += 1 + CharMatcher.is('\n').countIn(record);
        text.append(record).append('\n');
    }

    private static String csv(Event event, char delimiter, Function<Event.Field, @Nullable String> cells) {
        // A line of only empty cells would be skipped.
        String none = event.fields().stream().allMatch(cell -> cell.value() == null) ? EventOptions.NULL_MARKER : "";
        return event.fields().stream()
                .map(cells)
                .map(cell -> cell == null ? none : '"' + cell.replace("\"", "\"\"") + '"')
                .collect(Collectors.joining(String.valueOf(delimiter)));
    }
}
