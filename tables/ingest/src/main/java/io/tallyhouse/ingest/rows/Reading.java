package io.tallyhouse.ingest.rows;

import static com.google.common.base.Preconditions.checkArgument;

import io.tallyhouse.ingest.text.Event;
import io.tallyhouse.ingest.text.HalfCharacters;
import io.tallyhouse.ingest.text.Value;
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
    private final List<String> ignoredPaths;
    private final Map<String, Integer> positions = new LinkedHashMap<>();
    private final Map<String, Guess> guesses = new HashMap<>();
    private final BitSet filled = new BitSet();

    /** @param memory is told what the names of fields take, which outlast the rows */
    Reading(Columns columns, Converter converter, LongConsumer memory) {
        this.memory = memory;
        this.columns = columns;
        this.converter = converter;
        ignored = converter.scalars().options().ignored().stream()
                .map(Columns::fold)
                .collect(Collectors.toSet());
        ignoredPaths = ignored.stream().filter(name -> name.contains(".")).toList();
        fields = columns.schema().columns();
        required = IntStream.range(0, fields.size())
                .filter(position -> fields.get(position).isRequired())
                .toArray();
    }

    /** In the order in which the post first names them, with a value or without. */
    Collection<Guess> guesses() {
        return newNames().stream()
                .map(guesses::get)
                .filter(guess -> guess != null && guess.hasValue())
                .toList();
    }

    /** The {@link Columns#fold folded} names of the fields that have no column, in that order. */
    List<String> newNames() {
        return positions.entrySet().stream()
                .filter(field -> field.getValue() == Columns.ABSENT)
                .map(field -> Columns.fold(whole(field.getKey())))
                .distinct()
                .toList();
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

    /** Only whole fields are left out, so {@code ignore=user.email} must not let that address land inside {@code user}. */
    void checkIgnoredPaths(Event event) {
        for (String path : ignoredPaths) {
            String key = '"' + path.substring(path.lastIndexOf('.') + 1) + '"';
            for (Event.Field field : event.fields()) {
                String name = Columns.fold(field.name());
                Value value = field.value();
                if (value != null
                        && path.startsWith(name + ".")
                        && !ignored.contains(name)
                        && Columns.fold(value.text()).contains(key)) {
                    throw event.refusal(
                            field.name(),
                            "ignore cannot reach %s inside it; remove that before you send it, or set ignore=%s"
                                    .formatted(path, field.name()));
                }
            }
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

    private static String whole(String name) {
        return HalfCharacters.isIn(name) ? HalfCharacters.replaced(name) : name;
    }

    private Guess guess(String sent, long line) {
        String name = whole(sent);
        return guesses.computeIfAbsent(Columns.fold(name), _ -> {
            columns.checkNew(name, guesses.size());
            return new Guess(name, line, converter.scalars());
        });
    }
}
