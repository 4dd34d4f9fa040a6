package io.tallyhouse.ingest.rows;

import io.tallyhouse.ingest.text.Value;
import java.time.DateTimeException;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.types.Types.NestedField;
import org.jspecify.annotations.Nullable;

/** Chooses a new column's type from all the values that one post has for it. */
final class Guess {
    private static final Pattern NUMBER = Pattern.compile("[-+]?(\\d++\\.?\\d*+|\\.\\d++)([eE][-+]?\\d++)?");
    private static final Pattern DIALLING_CODE = Pattern.compile("\\+\\d+");
    private static final Pattern GROUPED_THOUSANDS =
            Pattern.compile("[-+]?[1-9]\\d{0,2}((?:,\\d{3})++(\\.\\d+)?|(?:\\.\\d{3})++,\\d+)");

    private static final Pattern ID_NAME = Pattern.compile("(?i:(.*[^a-z])?id)|.*[a-z](Id|ID)");
    private static final Type WIDE_DECIMAL = Types.DecimalType.of(38, 18);

    private enum Shape {
        BOOLEAN,
        NUMBER,
        /** Such as {@code +49} or {@code nan}: a number only beside others. */
        NUMBER_OR_TEXT,
        DATE,
        LOCAL_TIME,
        INSTANT,
        TEXT,
        NESTED
    }

    private static final Set<Shape> TIMES = EnumSet.of(Shape.DATE, Shape.LOCAL_TIME, Shape.INSTANT);

    private static final Set<Shape> NUMBERS = EnumSet.of(Shape.NUMBER, Shape.NUMBER_OR_TEXT);

    final String name;
    final long firstLine;
    private final Scalars scalars;
    private final Set<Shape> shapes = EnumSet.noneOf(Shape.class);
    private final Set<Value.Kind> kinds = EnumSet.noneOf(Value.Kind.class);
    /** Those that hold every number so far, the best first. */
    private final List<Type> numberTypes;

    private boolean ambiguousNumber;

    Guess(String name, long firstLine, Scalars scalars) {
        this.name = name;
        this.firstLine = firstLine;
        this.scalars = scalars;
        // A column cannot go from long to double, so a price of 10 must leave room for 9.99.
        numberTypes = new ArrayList<>(
                ID_NAME.matcher(name).matches()
                        ? List.of(Types.LongType.get(), Types.DoubleType.get(), WIDE_DECIMAL)
                        : List.of(Types.DoubleType.get(), Types.LongType.get(), WIDE_DECIMAL));
    }

    void see(Value value) {
        kinds.add(value.kind());
        if (value.kind() == Value.Kind.CELL && value.text().isBlank()) {
            return;
        }
        Shape shape = shapeOf(value);
        shapes.add(shape);
        if (NUMBERS.contains(shape) && !Numbers.isPlainAndWhole(value.text())) {
            numberTypes.removeIf(type -> !fits(value, type));
            // A double may hold this one by luck, but not its neighbours.
            if (Numbers.isLongBeyondDoubles(value.text().strip())) {
                numberTypes.remove(Types.DoubleType.get());
            }
        }
    }

    /** @param isEventTime the sender has said that this field is a time */
    NestedField column(int id, boolean isEventTime) {
        if (isEventTime && (shapes.isEmpty() || !TIMES.containsAll(shapes))) {
            return NestedField.optional(id, name, Types.TimestampType.withZone());
        }
        if (shapes.isEmpty()) {
            return NestedField.optional(id, name, Types.StringType.get());
        }
        if (TIMES.containsAll(shapes)) {
            return NestedField.optional(id, name, timeType());
        }
        if (shapes.equals(Set.of(Shape.BOOLEAN))) {
            return NestedField.optional(id, name, Types.BooleanType.get());
        }
        // Reading an ambiguous number as a double fails with the advice that its sender needs.
        if (shapes.contains(Shape.NUMBER)
                && NUMBERS.containsAll(shapes)
                && (ambiguousNumber || !numberTypes.isEmpty())) {
            return NestedField.optional(
                    id, name, numberTypes.isEmpty() ? Types.DoubleType.get() : numberTypes.getFirst());
        }
        return NestedField.optional(id, name, Types.StringType.get(), textComment());
    }

    /** Never {@code JSON}, even for objects: a later string would get quotes, which no comparison with it expects. */
    private @Nullable String textComment() {
        boolean isText = kinds.equals(Set.of(Value.Kind.CELL)) || kinds.equals(Set.of(Value.Kind.STRING));
        return isText ? null : Converter.MIXED_COLUMN;
    }

    private Type timeType() {
        if (shapes.equals(Set.of(Shape.DATE))) {
            return Types.DateType.get();
        }
        return shapes.contains(Shape.INSTANT) || scalars.options().timezone().isPresent()
                ? Types.TimestampType.withZone()
                : Types.TimestampType.withoutZone();
    }

    private Shape shapeOf(Value value) {
        return switch (value.kind()) {
            case BOOLEAN -> Shape.BOOLEAN;
            case NUMBER -> Shape.NUMBER;
            case OBJECT, ARRAY -> Shape.NESTED;
            case STRING -> Scalars.notFinite(value).isPresent() ? Shape.NUMBER_OR_TEXT : timeOrText(value.text());
            case CELL -> {
                String cell = value.text().strip();
                if (Numbers.isPlain(cell) && !scalars.isAmbiguous(cell)) {
                    yield Shape.NUMBER;
                }
                if (cell.equalsIgnoreCase("true") || cell.equalsIgnoreCase("false")) {
                    yield Shape.BOOLEAN;
                }
                // As a date it is refused with advice, where as text it would pass unnoticed.
                if (Moment.isYearLast(cell)) {
                    yield Shape.DATE;
                }
                if (Scalars.hasComma(cell)
                        || Scalars.NOT_FINITE.contains(cell)
                        || (NUMBER.matcher(cell).matches() && !Scalars.isCode(cell))) {
                    ambiguousNumber |= scalars.isAmbiguous(cell)
                            || GROUPED_THOUSANDS.matcher(cell).matches();
                    yield DIALLING_CODE.matcher(cell).matches() ? Shape.NUMBER_OR_TEXT : Shape.NUMBER;
                }
                yield Scalars.notFinite(value).isPresent() ? Shape.NUMBER_OR_TEXT : timeOrText(cell);
            }
        };
    }

    private static Shape timeOrText(String text) {
        try {
            return Moment.find(text)
                    .map(moment -> moment.time() == null
                            ? Shape.DATE
                            : moment.offset() == null ? Shape.LOCAL_TIME : Shape.INSTANT)
                    .orElse(Shape.TEXT);
        } catch (IllegalArgumentException | DateTimeException noSuchTime) {
            return Shape.TEXT;
        }
    }

    private boolean fits(Value value, Type type) {
        try {
            scalars.read(value, type);
            return true;
        } catch (IllegalArgumentException unfit) {
            return false;
        }
    }
}
