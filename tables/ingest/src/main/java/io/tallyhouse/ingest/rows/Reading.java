package io.tallyhouse.ingest.rows;

import static com.google.common.base.Preconditions.checkArgument;

import io.tallyhouse.ingest.text.Event;
import io.tallyhouse.ingest.text.HalfCharacters;
import io.tallyhouse.model.Failure;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.iceberg.types.Types.NestedField;

/** One pass over a post: it makes rows of the fields that have columns, and guesses columns for the others. */
final class Reading {
    private static final int IGNORED = -3;
    private static final int NAME_BYTES = 96;

    private final Columns columns;
    private final Converter converter;
    private final LongConsumer memory;
    private final List<NestedField> fields;
    private final int[] required;
    private final Set<String> ignored;
    private final Map<String, Integer> positions = new HashMap<>();
    private final Map<String, Guess> guesses = new LinkedHashMap<>();
    private final BitSet filled = new BitSet();

    /** @param memory is told what the names of fields take, which outlast the rows */
    Reading(Columns columns, Converter converter, LongConsumer memory) {
        this.memory = memory;
        this.columns = columns;
        this.converter = converter;
        ignored = converter.scalars().options().ignored().stream()
                .map(Columns::fold)
                .collect(Collectors.toSet());
        fields = columns.schema().columns();
        required = IntStream.range(0, fields.size())
                .filter(position -> fields.get(position).isRequired())
                .toArray();
    }

    Collection<Guess> guesses() {
        return guesses.values().stream().filter(Guess::hasValue).toList();
    }

    /** The fields that have no column, and get none because they had no value. */
    List<String> emptyFields() {
        Set<String> guessed =
                guesses().stream().map(guess -> Columns.fold(guess.name)).collect(Collectors.toSet());
        return positions.entrySet().stream()
                .filter(field -> field.getValue() == Columns.ABSENT && !guessed.contains(Columns.fold(field.getKey())))
                .map(Map.Entry::getKey)
                .toList();
    }

    /** A file with no header, or one meant for another table, would otherwise add a column for each of its cells. */
    void checkHeader(Event first) {
        if (!fields.isEmpty() && first.fields().stream().allMatch(field -> position(first, field.name()) < 0)) {
            throw Failure.INVALID.because(
                    "the first line must be a header, and it names none of the table's columns; if other lines come before the header, set skip-lines to their number");
        }
    }

    EventRow row(Event event) {
        EventRow row = converter.newRow(fields.size());
        filled.clear();
        for (Event.Field field : event.fields()) {
            int position = position(event, field.name());
            try {
                if (position >= 0) {
                    checkArgument(!filled.get(position), "the event has two values for this column");
                    filled.set(position);
                    row.set(position, converter.read(field.value(), fields.get(position)));
                } else if (position == Columns.ABSENT && field.value() != null) {
                    guess(field.name().strip(), event.line()).see(field.value(), event.line());
                }
            } catch (IllegalArgumentException unfit) {
                throw event.refusal(field.name(), String.valueOf(unfit.getMessage()));
            }
        }
        for (int position : required) {
            if (!filled.get(position)) {
                throw event.refusal(fields.get(position).name(), "it is required");
            }
        }
        return row;
    }

    private int position(Event event, String name) {
        Integer position = positions.get(name);
        if (position == null) {
            memory.accept(NAME_BYTES + 2L * name.length());
            try {
                position = ignored.contains(Columns.fold(name))
                        ? IGNORED
                        : columns.position(converter.scalars().changes().withWholeCharacters(name));
            } catch (IllegalArgumentException ambiguous) {
                throw event.refusal(name, String.valueOf(ambiguous.getMessage()));
            }
            positions.put(name, position);
        }
        return position;
    }

    private Guess guess(String sent, long line) {
        String name = HalfCharacters.isIn(sent) ? HalfCharacters.replaced(sent) : sent;
        return guesses.computeIfAbsent(Columns.fold(name), _ -> {
            columns.checkNew(name, guesses.size());
            return new Guess(name, line, converter.scalars());
        });
    }
}
