package io.tallyhouse.cli.ingest;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Utf8;
import com.google.common.collect.Range;
import io.tallyhouse.ingest.text.Event;
import io.tallyhouse.ingest.text.Value;
import io.tallyhouse.ingest.text.Value.Kind;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.util.UUIDUtil;
import org.apache.parquet.example.data.Group;
import org.apache.parquet.schema.GroupType;
import org.apache.parquet.schema.LogicalTypeAnnotation.DateLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.DecimalLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.EnumLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.IntLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.JsonLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.ListLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.MapLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.StringLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.TimeLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.TimeUnit;
import org.apache.parquet.schema.LogicalTypeAnnotation.TimestampLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.UUIDLogicalTypeAnnotation;
import org.apache.parquet.schema.PrimitiveType;
import org.apache.parquet.schema.Type;
import org.jspecify.annotations.Nullable;

/** Spells Parquet's values as JSON, exactly. Iceberg's reader would take nanoseconds for microseconds. */
final class ParquetValues {
    private static final Range<Double> LARGE_WHOLE_NUMBERS = Range.closed(0x1p53, 1e38);
    private static final long JULIAN_DAY_OF_EPOCH = 2_440_588;

    private ParquetValues() {}

    static Event fields(Group struct, long row) {
        Event event = new Event(row);
        for (int field = 0; field < struct.getType().getFieldCount(); field++) {
            event.add(struct.getType().getFieldName(field), field(struct, field));
        }
        return event;
    }

    private static @Nullable Value field(Group parent, int field) {
        int count = parent.getFieldRepetitionCount(field);
        if (parent.getType().getType(field).isRepetition(Type.Repetition.REPEATED)) {
            return array(IntStream.range(0, count).mapToObj(index -> value(parent, field, index)));
        }
        return count == 0 ? null : value(parent, field, 0);
    }

    private static @Nullable Value value(Group parent, int field, int index) {
        Type type = parent.getType().getType(field);
        if (type.isPrimitive()) {
            return primitive(type.asPrimitiveType(), parent, field, index);
        }
        Group group = parent.getGroup(field, index);
        return switch (type.getLogicalTypeAnnotation()) {
            case null -> new Value(Kind.OBJECT, fields(group, 0).toJson());
            case ListLogicalTypeAnnotation _ ->
                wrapsElements(group.getType())
                        ? array(repeated(group).map(wrapper -> field(wrapper, 0)))
                        : field(group, 0);
            case MapLogicalTypeAnnotation _ -> {
                Event entries = new Event(0);
                repeated(group)
                        .forEach(entry ->
                                entries.add(requireNonNull(field(entry, 0)).text(), field(entry, 1)));
                yield new Value(Kind.OBJECT, entries.toJson());
            }
            default -> throw unsupported(type);
        };
    }

    /** False for the older lists of two levels. */
    static boolean wrapsElements(GroupType list) {
        Type repeated = list.getType(0);
        return !repeated.isPrimitive()
                && repeated.asGroupType().getFieldCount() == 1
                && !List.of("array", list.getName() + "_tuple").contains(repeated.getName());
    }

    private static Stream<Group> repeated(Group group) {
        return IntStream.range(0, group.getFieldRepetitionCount(0)).mapToObj(index -> group.getGroup(0, index));
    }

    private static Value array(Stream<@Nullable Value> elements) {
        return new Value(
                Kind.ARRAY,
                elements.map(each -> each == null ? "null" : each.toJson()).collect(Collectors.joining(",", "[", "]")));
    }

    private static Value primitive(PrimitiveType type, Group parent, int field, int index) {
        return switch (type.getPrimitiveTypeName()) {
            case BOOLEAN -> new Value(Kind.BOOLEAN, Boolean.toString(parent.getBoolean(field, index)));
            case FLOAT -> real(parent.getFloat(field, index));
            case DOUBLE -> real(parent.getDouble(field, index));
            case INT32 -> whole(type, parent.getInteger(field, index));
            case INT64 -> whole(type, parent.getLong(field, index));
            case INT96 -> {
                ByteBuffer bytes = parent.getInt96(field, index).toByteBuffer().order(ByteOrder.LITTLE_ENDIAN);
                long nanos = bytes.getLong();
                yield string(Instant.EPOCH
                        .plus(Duration.ofDays(bytes.getInt() - JULIAN_DAY_OF_EPOCH))
                        .plusNanos(nanos));
            }
            case BINARY, FIXED_LEN_BYTE_ARRAY ->
                bytes(type, parent.getBinary(field, index).getBytes());
        };
    }

    private static Value real(double number) {
        // The shortest spelling of such a number is another whole number, which a long or a decimal would keep.
        if (LARGE_WHOLE_NUMBERS.contains(Math.abs(number))) {
            return new Value(Kind.NUMBER, new BigDecimal(number).toPlainString());
        }
        return new Value(Double.isFinite(number) ? Kind.NUMBER : Kind.STRING, Double.toString(number));
    }

    private static Value whole(PrimitiveType type, long number) {
        return switch (type.getLogicalTypeAnnotation()) {
            case null -> new Value(Kind.NUMBER, Long.toString(number));
            case IntLogicalTypeAnnotation integer
            when integer.isSigned() -> new Value(Kind.NUMBER, Long.toString(number));
            case IntLogicalTypeAnnotation integer ->
                new Value(
                        Kind.NUMBER,
                        Long.toUnsignedString(
                                integer.getBitWidth() == Long.SIZE ? number : Integer.toUnsignedLong((int) number)));
            case DecimalLogicalTypeAnnotation decimal ->
                new Value(
                        Kind.NUMBER,
                        BigDecimal.valueOf(number, decimal.getScale()).toPlainString());
            case DateLogicalTypeAnnotation _ -> string(LocalDate.ofEpochDay(number));
            case TimeLogicalTypeAnnotation time ->
                string(LocalTime.ofNanoOfDay(duration(number, time.getUnit()).toNanos()));
            case TimestampLogicalTypeAnnotation time -> {
                Instant instant = Instant.EPOCH.plus(duration(number, time.getUnit()));
                yield string(time.isAdjustedToUTC() ? instant : LocalDateTime.ofInstant(instant, ZoneOffset.UTC));
            }
            default -> throw unsupported(type);
        };
    }

    private static Value bytes(PrimitiveType type, byte[] bytes) {
        return switch (type.getLogicalTypeAnnotation()) {
            case null -> string(HexFormat.of().formatHex(bytes));
            case StringLogicalTypeAnnotation _, EnumLogicalTypeAnnotation _, JsonLogicalTypeAnnotation _ -> {
                checkArgument(Utf8.isWellFormed(bytes), "column '%s' has text that is not UTF-8", type.getName());
                yield string(new String(bytes, UTF_8));
            }
            case UUIDLogicalTypeAnnotation _ -> string(UUIDUtil.convert(bytes));
            case DecimalLogicalTypeAnnotation decimal ->
                new Value(Kind.NUMBER, new BigDecimal(new BigInteger(bytes), decimal.getScale()).toPlainString());
            default -> throw unsupported(type);
        };
    }

    private static Duration duration(long count, TimeUnit unit) {
        return Duration.of(count, ChronoUnit.valueOf(unit.name()));
    }

    private static Value string(Object value) {
        return new Value(Kind.STRING, value.toString());
    }

    private static IllegalArgumentException unsupported(Type type) {
        return new IllegalArgumentException(
                "column '%s' has the unsupported type %s".formatted(type.getName(), type.getLogicalTypeAnnotation()));
    }
}
