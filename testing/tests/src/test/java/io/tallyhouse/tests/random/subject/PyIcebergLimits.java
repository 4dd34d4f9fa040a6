package io.tallyhouse.tests.random.subject;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import io.tallyhouse.tests.random.model.Column;
import io.tallyhouse.tests.random.model.Contents;
import io.tallyhouse.tests.random.model.Kind;
import io.tallyhouse.tests.random.model.Logic;
import io.tallyhouse.tests.random.model.ModelFilter;
import io.tallyhouse.tests.random.model.Row;
import io.tallyhouse.tests.random.model.SpecField;
import io.tallyhouse.tests.random.model.Times;
import io.tallyhouse.tests.random.model.Transform;
import io.tallyhouse.tests.random.model.Type;
import io.tallyhouse.tests.random.model.Values;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Where PyIceberg 0.11 is itself unable or wrong. Only these cases are left out for it, and each is counted.
 * {@code test_pyiceberg_faults.py} shows them with no server.
 */
public final class PyIcebergLimits {
    /** Patterns of an exception, and of the function that raised it, that nothing a server sends can have caused. */
    private static final Map<String, String> CRASHES = Map.of(
            "ValueError: Cannot explicitly project List or Map.*", "it cannot test a list or map for null",
            "ArrowNotImplementedError: (Function .*|Keys of type )extension.*", "Arrow cannot compare UUIDs",
            "ArrowNotImplementedError: extension.* in pyarrow.lib.Schema.empty_table.*",
                    "Arrow cannot make an empty table with a nested UUID",
            "TypeError: '[<>]=?' not supported between instances of 'NoneType'.* in visit_(less|greater)_than.*",
                    "its residuals order a null partition",
            "(OverflowError|ValueError): (date value out of range|year \\S+ is out of range|days=|Python int too large).*",
                    "Python's years are 1 to 9999",
            "(ArrowInvalid|PyIceberg died): .*Map array keys array should have no nulls.*",
                    "Arrow spoils a map from which it takes rows",
            "ArrowInvalid: Can't view array .* nulls in input cannot be viewed as non-nullable.*",
                    "Arrow cannot widen a required field of a null struct",
            "ZeroDivisionError: .* in bin_pack_arrow_table.*", "it cannot write a partition of NaN",
            "UnicodeEncodeError: .*surrogates not allowed.* in max_as_bytes.*", "it raises a bound to a surrogate");

    /** It spells each partition value out in a file's key. The refusal counts only if that key is really over S3's limit. */
    private static final String KEY_TOO_LONG =
            "(?s)OSError: When initiating multiple part upload for key '[^']{1025,}' .*a key has at most 1024 bytes.*";

    private PyIcebergLimits() {}

    public static Optional<String> explain(RuntimeException crash) {
        if (String.valueOf(crash.getMessage()).matches(KEY_TOO_LONG)) {
            return Optional.of("its key for a long partition value is over 1,024 bytes");
        }
        return CRASHES.entrySet().stream()
                .filter(known -> String.valueOf(crash.getMessage()).matches("(?s)" + known.getKey()))
                .map(Map.Entry::getValue)
                .findAny();
    }

    /** The other transforms need the optional package pyiceberg-core. */
    public static boolean canAppend(Subject subject) {
        return subject.spec().stream().allMatch(field -> field.transform().name() == Transform.Name.IDENTITY);
    }

    public static Optional<String> whyNotWrite(Subject subject, List<Row> rows) {
        for (SpecField field : subject.spec()) {
            List<Object> partitions = Lists.transform(rows, field::of);
            if (partitions.containsAll(List.of(0.0, -0.0))) {
                return Optional.of("it writes rows twice if both zeros are partitions");
            }
            if (partitions.contains(null) && field.source().field().required()) {
                return Optional.of("it takes a required field of a null struct for present");
            }
        }
        return Optional.empty();
    }

    /** It turns each file's bounds into Python's dates and times. */
    public static boolean canWrite(Type type, Object value) {
        if (Times.isDated(type.kind())) {
            int year = Times.date(type.kind(), (Long) value).getYear();
            return year >= 1 && year <= 9999;
        }
        return !Times.isEndOfDay(type, value);
    }

    public static Optional<String> whyNotScan(Subject subject, FilesReply listing, ModelFilter filter) {
        if (listing.deletes().stream().anyMatch(DescribedFile::isEqualityDelete)) {
            return Optional.of("it cannot apply equality deletes");
        }
        if (listing.deletes().stream()
                .anyMatch(file -> file.isInNanPartition() && !file.json().has("referenced-data-file"))) {
            return Optional.of("it finds no deletes for a whole partition of NaN");
        }
        List<SpecField> partitionings = listing.data().stream()
                .flatMap(file -> listing.fieldsOf(file.specId()).valueStream())
                .distinct()
                .flatMap(field -> subject.partitioning(field).stream())
                .toList();
        if (partitionings.stream()
                .anyMatch(field -> field.transform().name() == Transform.Name.TRUNCATE
                        && negatesALongerPrefix(filter, field, false))) {
            return Optional.of("it truncates a negated prefix");
        }
        return filter.checks()
                .filter(check -> !check.constants().isEmpty())
                .flatMap(check -> Stream.concat(
                        whyNotCompare(check).stream(),
                        partitionings.stream()
                                .filter(field -> field.source().equals(check.column()))
                                .flatMap(field -> whyNotPrune(field, check, subject.contents()).stream())))
                .findFirst();
    }

    /** Its planning is not affected. */
    public static Optional<String> whyNotFilterRows(Subject subject, ModelFilter filter) {
        return Optional.of("it narrows a constant to the type of an older file")
                .filter(_ -> filter.checks()
                        .anyMatch(check -> !check.constants().stream()
                                .allMatch(constant -> isValueOf(
                                        subject.firstField(check.column()).type(), check.column(), constant))));
    }

    /** It reads and writes a null list or map of structs as an empty one. */
    public static Row withEmpties(Type schema, Row row) {
        return (Row) emptied(schema, row);
    }

    /**
     * Whether the row's fate hangs on a check that PyIceberg's evaluators answer in different ways.
     *
     * @param isRequired by the schema to which it binds the filter
     * @param hidesNan whether it misses the row's NaN in a column
     */
    public static boolean isUndecided(
            ModelFilter filter, Row row, Predicate<Column> isRequired, Predicate<Column> hidesNan) {
        BiPredicate<ModelFilter.Check, Boolean> doubts = (check, negated) -> isInDoubt(check, row, isRequired, negated)
                || ((check.op() == ModelFilter.Op.IS_NAN || check.op() == ModelFilter.Op.NOT_NAN)
                        && Values.isNaN(check.column().of(row))
                        && hidesNan.test(check.column()));
        return keeps(filter, row, doubts, false, true) != keeps(filter, row, doubts, false, false);
    }

    /** Whether PyIceberg wrote the row's file, and the column there has just one value beside its NaNs, and no null. */
    public static boolean hidesNan(Subject subject, FilesReply listing, Row row, Column column) {
        return listing.data().stream()
                .filter(file -> subject.files().ids(file).contains(row.id()))
                .filter(subject.files()::isByPyIceberg)
                .anyMatch(file -> isOneNumber(subject.files().rows(subject.contents(), file, List.of()).stream()
                        .map(column::of)
                        .filter(value -> !Values.isNaN(value))
                        .toList()));
    }

    private static boolean isOneNumber(List<Object> values) {
        return !values.isEmpty()
                && values.stream()
                        .allMatch(value -> value instanceof Double real && real == (double) values.getFirst());
    }

    private static Object emptied(Type type, Object value) {
        return switch (value) {
            case null -> {
                boolean ofStructs =
                        type.kind().isNested() && type.element().type().kind() == Kind.STRUCT;
                yield !ofStructs || type.kind() == Kind.STRUCT ? null : type.kind() == Kind.LIST ? List.of() : Map.of();
            }
            case Row row -> Row.of(type, field -> emptied(field.type(), row.get(field)));
            case List<?> list ->
                Lists.transform(list, each -> emptied(type.element().type(), each));
            case Map<?, ?> map ->
                Maps.transformValues(map, each -> emptied(type.element().type(), each));
            default -> value;
        };
    }

    private static Optional<String> whyNotCompare(ModelFilter.Check check) {
        return Optional.of("it takes infinity to be no float")
                .filter(_ -> check.column().kind() == Kind.FLOAT
                        && check.constants().stream().anyMatch(each -> ((Double) each).isInfinite()));
    }

    private static Optional<String> whyNotPrune(SpecField field, ModelFilter.Check check, Contents contents) {
        Kind kind = field.source().kind();
        if (field.transform().name() == Transform.Name.IDENTITY && (kind == Kind.DOUBLE || kind == Kind.UUID)) {
            return Optional.of("it misreads a partition of a " + kind);
        }
        if (field.transform().name() == Transform.Name.BUCKET
                && check.constants().stream().anyMatch(PyIcebergLimits::isLeastOfItsLength)) {
            return Optional.of("it hashes a byte too many of some negative decimals");
        }
        return Optional.of("it looks for a partition that is outside its type")
                .filter(_ -> !contents.rows().stream().allMatch(field::fits));
    }

    private static boolean negatesALongerPrefix(ModelFilter filter, SpecField field, boolean negated) {
        if (filter instanceof ModelFilter.Check check) {
            return check.column().equals(field.source())
                    && check.op() == (negated ? ModelFilter.Op.STARTS_WITH : ModelFilter.Op.NOT_STARTS_WITH)
                    && check.constants().getFirst() instanceof String prefix
                    && prefix.codePoints().count() > field.transform().width();
        }
        return filter.parts().stream()
                .anyMatch(part -> negatesALongerPrefix(part, field, negated != filter instanceof ModelFilter.Not));
    }

    private static boolean isValueOf(Type former, Column column, Object constant) {
        return former.equals(column.type())
                || switch (constant) {
                    case Long whole -> whole == whole.intValue();
                    case Double real -> Double.isFinite(real) && real == real.floatValue();
                    default -> ((BigDecimal) constant).precision() <= former.size();
                };
    }

    /** Such as -128 or -32768, without the point. */
    private static boolean isLeastOfItsLength(Object constant) {
        return constant instanceof BigDecimal decimal
                && decimal.unscaledValue().abs().toByteArray().length
                        > decimal.unscaledValue().toByteArray().length;
    }

    private static boolean keeps(
            ModelFilter filter,
            Row row,
            BiPredicate<ModelFilter.Check, Boolean> doubts,
            boolean negated,
            boolean inDoubt) {
        Stream<Boolean> parts = filter.parts().stream()
                .map(part -> keeps(part, row, doubts, negated != filter instanceof ModelFilter.Not, inDoubt));
        return switch (filter) {
            case ModelFilter.Check check when doubts.test(check, negated) -> inDoubt;
            case ModelFilter.Check _, ModelFilter.All _ ->
                Logic.EXPRESSIONS.keeps(negated ? new ModelFilter.Not(filter) : filter, row);
            default ->
                negated != filter instanceof ModelFilter.And
                        ? parts.allMatch(kept -> kept)
                        : parts.anyMatch(kept -> kept);
        };
    }

    private static boolean isInDoubt(ModelFilter.Check check, Row row, Predicate<Column> isRequired, boolean negated) {
        if (check.op() == ModelFilter.Op.IS_NULL || check.op() == ModelFilter.Op.NOT_NULL) {
            return new Column(check.column().parent()).of(row) == null && isRequired.test(check.column());
        }
        Object value = check.column().of(row);
        boolean isNegative = negated != check.op().name().startsWith("NOT_");
        boolean isSet = check.op() == ModelFilter.Op.IN || check.op() == ModelFilter.Op.NOT_IN;
        return (isNegative && (value == null || Values.isNaN(value)))
                || (isSet && value instanceof Double real && real == 0);
    }
}
