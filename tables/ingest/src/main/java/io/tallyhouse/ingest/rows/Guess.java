package io.tallyhouse.ingest.rows;

import com.google.common.base.Ascii;
import io.tallyhouse.ingest.text.Event;
import io.tallyhouse.ingest.text.Value;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.types.Types.NestedField;
import org.jspecify.annotations.Nullable;

/**
 * Chooses a new column's type from all the values that one post has for it. Text takes anything and a type is for good,
 * so cells of numbers or times of which some cannot be read refuse the post, and do not become text. A string of JSON
 * is text by its sender's choice, unless it is a time in the usual spelling, for which JSON has no type.
 */
final class Guess {
    private static final Pattern ID_NAME = Pattern.compile("(?i:(.*[^a-z])?id)|.*[a-z](Id|ID)");
    private static final Pattern DATE_NAME =
            Pattern.compile("(?i:(.*[^a-z])?(date|datetime|timestamp|at))|.*[a-z](Date|DateTime|Timestamp|At)");
    /** The years 1954 to 2064, as a spreadsheet counts their days. */
    private static final Pattern DAY_COUNT = Pattern.compile("[2-5]\\d{4}([.,]\\d++)?");

    /** Longer than any number or time that can be read. */
    private static final int SAMPLE_CHARS = 1000;

    private static final Type WIDE_DECIMAL = Types.DecimalType.of(38, 18);

    private static final Set<ValueShape> TIMES =
            EnumSet.of(ValueShape.DATE, ValueShape.LOCAL_TIME, ValueShape.INSTANT, ValueShape.UNREADABLE_TIME);
    private static final Set<ValueShape> NUMBERS =
            EnumSet.of(ValueShape.NUMBER, ValueShape.NUMBER_OR_TEXT, ValueShape.UNREADABLE_NUMBER);

    private record Sample(Value value, long line) {}

    final String name;
    final long firstLine;
    private final Converter converter;
    private final Scalars scalars;
    private final Optional<Type> declared;
    /** The first value of each shape, in the post's order. */
    private final Map<ValueShape, Sample> samples = new LinkedHashMap<>();
    /** All of their shapes but {@code PLACEHOLDER}. */
    private final Set<ValueShape> shapes = EnumSet.noneOf(ValueShape.class);

    private final Set<Value.Kind> kinds = EnumSet.noneOf(Value.Kind.class);
    /** Those that hold every number so far, the best first. */
    private final List<Type> numberTypes;

    private long timesLessOthers;
    private long numbersLessOthers;
    private boolean hasLargeWhole;
    private boolean areAllWhole = true;
    private boolean hasCode;
    private boolean countsDays;
    private boolean hasTextString;

    /** A value of JSON that is neither a number nor a word such as {@code "n/a"} shows that the mix is meant. */
    private boolean hasOtherJson;

    Guess(String name, long firstLine, Scalars scalars) {
        this.name = name;
        this.firstLine = firstLine;
        this.converter = new Converter(scalars, _ -> {});
        this.scalars = scalars;
        declared = scalars.options().types().entrySet().stream()
                .filter(typed -> Columns.fold(typed.getKey()).equals(Columns.fold(name)))
                .min(Map.Entry.comparingByKey())
                .map(Map.Entry::getValue);
        countsDays = DATE_NAME.matcher(name).matches();
        // A column cannot go from long to double, so a price of 10 must leave room for 9.99.
        numberTypes = new ArrayList<>(
                ID_NAME.matcher(name).matches()
                        ? List.of(Types.LongType.get(), Types.DoubleType.get(), WIDE_DECIMAL)
                        : List.of(Types.DoubleType.get(), Types.LongType.get(), WIDE_DECIMAL));
    }

    void see(Value value, long line) {
        if (scalars.mayBeMissing(value)) {
            return;
        }
        kinds.add(value.kind());
        if (scalars.isMissing(value)) {
            return;
        }
        ValueShape shape = ValueShape.of(value, scalars);
        if (!samples.containsKey(shape)) {
            samples.put(
                    shape,
                    new Sample(
                            new Value(value.kind(), Ascii.truncate(value.text().strip(), SAMPLE_CHARS, "")), line));
        }
        if (shape == ValueShape.PLACEHOLDER) {
            return;
        }
        shapes.add(shape);
        timesLessOthers += TIMES.contains(shape) ? 1 : -1;
        numbersLessOthers += shape == ValueShape.NUMBER ? 1 : -1;
        hasCode = hasCode
                || (shape == ValueShape.TEXT && Scalars.isCode(value.text().strip()));
        hasTextString = hasTextString || (value.kind() == Value.Kind.STRING && !isUsualTime(value, shape));
        hasOtherJson = hasOtherJson
                || (value.kind() != Value.Kind.CELL
                        && !NUMBERS.contains(shape)
                        && !(value.kind() == Value.Kind.STRING && CellForms.isPlaceholder(value.text())));
        countsDays = countsDays
                && value.kind() == Value.Kind.CELL
                && DAY_COUNT.matcher(value.text()).matches();
        if ((shape == ValueShape.NUMBER || shape == ValueShape.NUMBER_OR_TEXT)
                && !Numbers.isPlainAndWhole(value.text())) {
            numberTypes.removeIf(type -> !fits(value, type));
            hasLargeWhole = hasLargeWhole || Numbers.isWholeBeyondDoubles(scalars.plain(value));
            areAllWhole = areAllWhole && fits(value, Types.DecimalType.of(38, 0));
        }
    }

    /** An export that quotes every cell writes a null as a quoted blank, which must not fix the column's type. */
    boolean hasValue() {
        return !samples.isEmpty() || kinds.contains(Value.Kind.STRING) || declared.isPresent();
    }

    boolean isTime() {
        return declared.map(EventTime::isTime).orElseGet(() -> looksLikeTimes() && !hasTextString);
    }

    /** Whether it was given no type and is no time, yet the first value of some shape has such a text. */
    boolean isOtherWith(Predicate<String> text) {
        return declared.isEmpty()
                && !isTime()
                && samples.values().stream()
                        .anyMatch(sample -> text.test(sample.value().text()));
    }

    /** @param isEventTime this field is to partition the table */
    NestedField column(int id, boolean isEventTime) {
        if (declared.isPresent()) {
            return NestedField.optional(id, name, declared.get());
        }
        Sample days = countsDays && !isEventTime ? samples.get(ValueShape.NUMBER) : null;
        if (days != null) {
            throw Event.refusal(
                    days.line(),
                    name,
                    "%s looks like a spreadsheet's count of days; save the column as dates such as 2027-01-05, or to keep the numbers, set types=%s:double"
                            .formatted(days.value(), name));
        }
        Sample word = shapes.isEmpty() ? samples.get(ValueShape.PLACEHOLDER) : null;
        if (word != null && word.value().text().equalsIgnoreCase("null")) {
            throw Event.refusal(
                    word.line(),
                    name,
                    "the column would be text for good; set null=%s if that word means no value, or else types=%s:string"
                            .formatted(word.value().text(), name));
        }
        Type type = isEventTime || isTime() ? timeType() : otherType();
        NestedField column =
                NestedField.optional(id, name, type, type instanceof Types.StringType ? textComment() : null);
        String advice = "; to keep the field as text, set types=%s:string%s"
                .formatted(name, isEventTime ? ", and partition-by to another field or none" : "");
        // Text among numbers puts the type itself in doubt, as 1.10.1 does for 1.10, so skipping it would not help.
        boolean isInDoubt = isMostlyNumbers() && shapes.contains(ValueShape.TEXT) && !EventTime.isTime(type);
        if (scalars.options().skipsBadEvents()
                && !isInDoubt
                && samples.values().stream().anyMatch(sample -> fits(sample.value(), type))) {
            return column;
        }
        for (Sample sample : samples.values()) {
            try {
                converter.read(sample.value(), column);
            } catch (IllegalArgumentException unfit) {
                throw Event.refusal(sample.line(), name, unfit.getMessage() + advice);
            }
        }
        return column;
    }

    private boolean isUsualTime(Value value, ValueShape shape) {
        return TIMES.contains(shape)
                && shape != ValueShape.UNREADABLE_TIME
                && (scalars.options().dayFirst().isPresent() || Moment.startsWithYear(value.text()));
    }

    private boolean looksLikeTimes() {
        return timesLessOthers > 0 && (isCsv() || TIMES.containsAll(shapes));
    }

    boolean hasTimeOfDay() {
        return declared.orElseGet(this::timeType) instanceof Types.TimestampType;
    }

    private boolean isCsv() {
        return kinds.contains(Value.Kind.CELL);
    }

    private Type otherType() {
        if (shapes.equals(Set.of(ValueShape.BOOLEAN))) {
            return Types.BooleanType.get();
        }
        if (NUMBERS.containsAll(shapes) && shapes.contains(ValueShape.UNREADABLE_NUMBER)) {
            return Types.DoubleType.get();
        }
        return (NUMBERS.containsAll(shapes) || isMostlyNumbers())
                        && shapes.contains(ValueShape.NUMBER)
                        && !numberTypes.isEmpty()
                ? numberType()
                : Types.StringType.get();
    }

    /** A double may hold a large id by luck, but not its neighbours. */
    private Type numberType() {
        return numberTypes.stream()
                .filter(type -> !(hasLargeWhole && areAllWhole && type instanceof Types.DoubleType))
                .findFirst()
                .orElseGet(numberTypes::getFirst);
    }

    /** The rest are then taken for mistakes, unless a name or a leading zero shows that these are ids or codes. */
    private boolean isMostlyNumbers() {
        return !hasOtherJson
                && numbersLessOthers > 0
                && !hasCode
                && !ID_NAME.matcher(name).matches();
    }

    /** Never {@code JSON}, even for objects: a later string would get quotes, which no comparison with it expects. */
    private @Nullable String textComment() {
        boolean isText = kinds.equals(Set.of(Value.Kind.CELL)) || kinds.equals(Set.of(Value.Kind.STRING));
        return isText ? null : Converter.MIXED_COLUMN;
    }

    private Type timeType() {
        if (shapes.equals(Set.of(ValueShape.DATE)) || shapes.equals(Set.of(ValueShape.UNREADABLE_TIME))) {
            return Types.DateType.get();
        }
        return !looksLikeTimes()
                        || shapes.contains(ValueShape.INSTANT)
                        || shapes.contains(ValueShape.NUMBER)
                        || scalars.options().timezone().isPresent()
                ? Types.TimestampType.withZone()
                : Types.TimestampType.withoutZone();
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
