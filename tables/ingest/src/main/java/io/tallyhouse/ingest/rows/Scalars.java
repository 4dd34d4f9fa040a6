package io.tallyhouse.ingest.rows;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import com.google.common.base.Utf8;
import com.google.common.collect.Range;
import io.tallyhouse.ingest.text.Value;
import io.tallyhouse.ingest.text.Value.Kind;
import io.tallyhouse.model.events.EventOptions;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.time.LocalTime;
import java.util.HexFormat;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.DateTimeUtil;

/**
 * Reads one post's values as primitive types, in the form that the Parquet writer takes. A value that would change is
 * an {@link IllegalArgumentException} or a {@link DateTimeException} that says how.
 *
 * @param semicolons the post is CSV of the kind that is saved where a point groups thousands
 */
record Scalars(EventOptions options, boolean semicolons) {
    static final Set<String> NOT_FINITE = Set.of("NaN", "Infinity", "-Infinity");
    private static final Pattern WITH_COMMA = Pattern.compile("[-+]?(\\d[\\d.]*,[\\d,.]*\\d|,\\d+)([eE][-+]?\\d+)?");
    private static final Pattern MAYBE_THOUSANDS = Pattern.compile("[-+]?[1-9]\\d{0,2}\\.\\d{3}");
    private static final Pattern CODE = Pattern.compile("[-+]?0\\d[\\d.,]*([eE][-+]?\\d+)?|\\+\\d{7,}");
    private static final Pattern EPOCH = Pattern.compile("-?\\d+(\\.\\d+)?");
    private static final Pattern UUID_FORM = Pattern.compile("\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}");
    /** The years 1 to 9999. A time outside them was surely counted in another unit. */
    private static final Range<BigDecimal> EPOCH_MICROS =
            Range.closedOpen(new BigDecimal("-62135596800e6"), new BigDecimal("253402300800e6"));

    Object read(Value value, Type type) {
        checkArgument(
                !wouldLoseItsPrefix(value, type),
                "its leading zero or plus sign would be lost; a code or phone number needs a string column");
        return switch (type) {
            case Types.StringType _ -> utf8(value.isNested() ? value.text() : text(value, Kind.STRING));
            case Types.BooleanType _ -> bool(text(value, Kind.BOOLEAN).strip());
            case Types.IntegerType _ -> Numbers.toInt(numeral(value));
            case Types.LongType _ -> Numbers.toLong(numeral(value));
            case Types.FloatType _ ->
                notFinite(value).map(Double::floatValue).orElseGet(() -> Numbers.toFloat(numeral(value)));
            case Types.DoubleType _ -> notFinite(value).orElseGet(() -> Numbers.toDouble(numeral(value)));
            // Iceberg's own JSON writes a decimal as a string.
            case Types.DecimalType decimal ->
                Numbers.toDecimal(value.kind() == Kind.STRING ? value.text() : numeral(value), decimal);
            case Types.DateType _ -> Moment.parse(word(value)).days();
            case Types.TimeType _ -> DateTimeUtil.microsFromTime(Moment.exact(LocalTime.parse(word(value))));
            case Types.TimestampType timestamp -> micros(value, timestamp);
            case Types.UUIDType _ -> uuid(word(value));
            case Types.BinaryType _ -> hex(word(value));
            case Types.FixedType fixed -> {
                ByteBuffer bytes = hex(word(value));
                checkArgument(bytes.remaining() == fixed.length(), "it has %s bytes", bytes.remaining());
                yield bytes;
            }
            default -> throw new IllegalArgumentException("events cannot fill a column of this type");
        };
    }

    static ByteBuffer utf8(String text) {
        // Throws on half of a surrogate pair, which encoding would replace.
        checkArgument(Utf8.encodedLength(text) >= 0);
        return ByteBuffer.wrap(text.getBytes(UTF_8));
    }

    /** Python, R and DuckDB each spell these in their own way in CSV. */
    static Optional<Double> notFinite(Value value) {
        if (value.kind() != Kind.CELL) {
            return NOT_FINITE.contains(value.text()) ? Optional.of(Double.valueOf(value.text())) : Optional.empty();
        }
        return switch (Ascii.toLowerCase(value.text().strip())) {
            case "nan", "-nan" -> Optional.of(Double.NaN);
            case "inf", "+inf", "infinity", "+infinity" -> Optional.of(Double.POSITIVE_INFINITY);
            case "-inf", "-infinity" -> Optional.of(Double.NEGATIVE_INFINITY);
            default -> Optional.empty();
        };
    }

    /** A leading zero, or a plus sign before many digits, marks a code or phone number. */
    static boolean isCode(String text) {
        return !Numbers.isPlain(text) && CODE.matcher(text).matches();
    }

    static boolean hasComma(String cell) {
        return cell.indexOf(',') >= 0 && WITH_COMMA.matcher(cell).matches();
    }

    boolean isAmbiguous(String cell) {
        return options.decimalMark().isEmpty()
                && (hasComma(cell)
                        || (semicolons && MAYBE_THOUSANDS.matcher(cell).matches()));
    }

    /** These types may have been guessed from postcodes that happened to have no zero. An int or float was declared. */
    private static boolean wouldLoseItsPrefix(Value value, Type type) {
        return value.kind() != Kind.NUMBER
                && (type instanceof Types.LongType
                        || type instanceof Types.DoubleType
                        || type instanceof Types.DecimalType)
                && isCode(value.text().strip());
    }

    private String numeral(Value value) {
        String text = text(value, Kind.NUMBER).strip();
        if (value.kind() == Kind.NUMBER) {
            return text;
        }
        if (options.decimalMark().isEmpty()) {
            checkArgument(
                    !isAmbiguous(text),
                    "its mark is ambiguous; set decimal-mark to comma or point, and do not group thousands");
            return text;
        }
        char mark = options.decimalMark().get();
        checkArgument(
                text.indexOf(mark == ',' ? '.' : ',') < 0,
                "the decimal mark is '%s', and thousands cannot be grouped",
                mark);
        return text.replace(mark, '.');
    }

    private long micros(Value value, Types.TimestampType type) {
        String text = value.text().strip();
        if (!EPOCH.matcher(text).matches()) {
            Moment moment = Moment.parse(word(value));
            return type.shouldAdjustToUTC() ? moment.instantMicros(options.timezone()) : moment.localMicros();
        }
        TimeUnit unit = options.epochUnit()
                .orElseThrow(
                        () -> new IllegalArgumentException("its unit is ambiguous; set epoch-unit to s, ms or us"));
        BigDecimal micros = Numbers.exact(text).multiply(BigDecimal.valueOf(unit.toMicros(1)));
        checkArgument(EPOCH_MICROS.contains(micros), "in this epoch-unit it is not within the years 1 to 9999");
        checkArgument(micros.stripTrailingZeros().scale() <= 0, "it is finer than a microsecond");
        return micros.longValueExact();
    }

    private static boolean bool(String text) {
        return switch (text.toLowerCase(Locale.ROOT)) {
            case "true", "t", "yes", "1" -> true;
            case "false", "f", "no", "0" -> false;
            default -> throw new IllegalArgumentException("it is neither true nor false");
        };
    }

    private static UUID uuid(String text) {
        checkArgument(UUID_FORM.matcher(text).matches(), "it is not a UUID");
        return UUID.fromString(text);
    }

    private static ByteBuffer hex(String text) {
        return ByteBuffer.wrap(HexFormat.of().parseHex(text));
    }

    private static String word(Value value) {
        return text(value, Kind.STRING).strip();
    }

    private static String text(Value value, Kind expected) {
        if (value.kind() != expected && value.kind() != Kind.CELL) {
            throw new IllegalArgumentException(
                    "it is a JSON " + value.kind().name().toLowerCase(Locale.ROOT));
        }
        return value.text();
    }
}
