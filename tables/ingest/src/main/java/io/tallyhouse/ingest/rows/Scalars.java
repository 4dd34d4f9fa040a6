package io.tallyhouse.ingest.rows;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import com.google.common.collect.Range;
import io.tallyhouse.ingest.text.Value;
import io.tallyhouse.ingest.text.Value.Kind;
import io.tallyhouse.model.events.EventOptions;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.nio.ByteBuffer;
import java.time.LocalTime;
import java.util.EnumSet;
import java.util.HexFormat;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Type.TypeID;
import org.apache.iceberg.types.Types;

/**
 * Reads one post's values as primitive types, in the form that the Parquet writer takes. A value that does not fit is
 * an {@link IllegalArgumentException} or a {@link DateTimeException} that says how.
 *
 * @param semicolons the post is CSV of the kind that is saved where a point groups thousands
 */
record Scalars(EventOptions options, boolean semicolons, ValueChanges changes) {
    static final Set<String> NOT_FINITE = Set.of("NaN", "Infinity", "-Infinity");
    private static final Set<TypeID> NUMBER_TYPES =
            EnumSet.of(TypeID.INTEGER, TypeID.LONG, TypeID.FLOAT, TypeID.DOUBLE, TypeID.DECIMAL);
    private static final Pattern WITH_COMMA = Pattern.compile("[-+]?(\\d[\\d.]*,[\\d,.]*\\d|,\\d+)([eE][-+]?\\d+)?");
    private static final Pattern MAYBE_THOUSANDS = Pattern.compile("[-+]?[1-9]\\d{0,2}\\.\\d{3}");
    private static final Pattern CODE = Pattern.compile("[-+]?0\\d[\\d.,]*([eE][-+]?\\d+)?|\\+\\d{7,}");
    /** As months, days, hours, minutes and seconds are written. */
    private static final Pattern TWO_DIGITS = Pattern.compile("[-+]?0\\d([.,]\\d*+)?");
    /** No program writes a number so. */
    private static final Pattern HASH = Pattern.compile("\\d{2,}+[eE]\\d++");

    private static final Pattern EPOCH = Pattern.compile("-?\\d++(\\.\\d++)?([eE]\\+?\\d\\d?)?");
    private static final Pattern UUID_FORM = Pattern.compile("\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}");
    /** The years 1 to 9999. A time outside them was surely counted in another unit. */
    private static final Range<BigDecimal> EPOCH_MICROS =
            Range.closedOpen(new BigDecimal("-62135596800e6"), new BigDecimal("253402300800e6"));

    Scalars(EventOptions options, boolean semicolons) {
        this(options, semicolons, new ValueChanges(options.exact()));
    }

    Object read(Value value, Type type) {
        if (value.kind() != Kind.NUMBER && NUMBER_TYPES.contains(type.typeId()) && !Numbers.isPlain(value.text())) {
            checkIsNoCode(value, type);
        }
        return switch (type) {
            case Types.StringType _ -> utf8(value.isNested() ? value.text() : spelling(value, Kind.STRING));
            case Types.BooleanType _ -> bool(spelling(value, Kind.BOOLEAN).strip());
            case Types.IntegerType _ -> Numbers.toInt(numeral(value));
            case Types.LongType _ -> Numbers.toLong(numeral(value));
            case Types.FloatType _ ->
                notFinite(value)
                        .map(Double::floatValue)
                        .orElseGet(() -> Numbers.toFloat(numeral(value), options.exact()));
            case Types.DoubleType _ ->
                notFinite(value).orElseGet(() -> Numbers.toDouble(numeral(value), options.exact()));
            // Iceberg's own JSON writes a decimal as a string.
            case Types.DecimalType decimal ->
                Numbers.toDecimal(
                        value.kind() == Kind.STRING && options.thousands().isEmpty() && Numbers.isNumber(value.text())
                                ? value.text()
                                : numeral(value),
                        decimal);
            case Types.DateType _ ->
                Moment.parse(word(value), options.dayFirst()).days();
            case Types.TimeType _ -> {
                long nanos = LocalTime.parse(word(value)).toNanoOfDay();
                changes.truncateTimeIf(nanos % 1000 != 0);
                yield nanos / 1000;
            }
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

    ByteBuffer utf8(String text) {
        return ByteBuffer.wrap(changes.withWholeCharacters(text).getBytes(UTF_8));
    }

    /** Whether it is a blank or a null marker, and so no value in a column that does not hold text. */
    boolean isMissing(Value value) {
        return (value.kind() == Kind.CELL || (value.kind() == Kind.STRING && !options.exact()))
                && (value.text().isBlank() || options.isNullMarker(value.text().strip()));
    }

    /** pandas writes a bare NaN for a missing value of any type. */
    boolean mayBeMissing(Value value) {
        return value.kind() == Kind.NUMBER && value.text().equals("NaN") && !options.exact();
    }

    /** A number's text in ASCII, without the unit and the grouping that are known to be such. */
    String plain(Value value) {
        String text = Numbers.inAscii(value.text().strip());
        return value.kind() == Kind.NUMBER
                        || (Numbers.isPlain(text) && options.thousands().isEmpty())
                ? text
                : FormattedNumbers.plain(text, options);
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

    private void checkIsNoCode(Value value, Type type) {
        String text = plain(value);
        // The other types may have been guessed from codes that happened to have no zero.
        boolean isPartOfATime = value.kind() == Kind.CELL
                && (type instanceof Types.IntegerType || type instanceof Types.FloatType)
                && TWO_DIGITS.matcher(text).matches();
        checkArgument(
                !isCode(text) || isPartOfATime || options.dropsLeadingZeros(),
                "its leading zero or plus sign would be lost; a code or phone number needs a string column, and for a padded number set leading-zeros=drop");
        checkArgument(
                !HASH.matcher(text).matches(),
                "it looks like a hash, which needs a string column; if it is a number, give its exponent a sign");
    }

    /** Whether a number with these points and commas can be read. */
    boolean knowsMarks(String text) {
        return options.decimalMark()
                .map(mark -> text.indexOf(mark == ',' ? '.' : ',') < 0)
                .orElseGet(() -> !isAmbiguous(text));
    }

    private String numeral(Value value) {
        if (value.kind() == Kind.NUMBER) {
            return value.text();
        }
        String text = plain(new Value(value.kind(), spelling(value, Kind.NUMBER)));
        String numeral = text.replace(options.decimalMark().orElse('.'), '.');
        if (!knowsMarks(text) || !Numbers.isNumber(numeral)) {
            throw new IllegalArgumentException(FormattedNumbers.problem(text, options, knowsMarks(text)));
        }
        return numeral;
    }

    private long micros(Value value, Types.TimestampType type) {
        String text = value.text().strip();
        if (text.indexOf('-', 1) > 0 || !EPOCH.matcher(text).matches()) {
            Moment moment = Moment.parse(word(value), options.dayFirst());
            changes.truncateTimeIf(moment.isTruncated());
            return type.shouldAdjustToUTC() ? moment.instantMicros(options.timezone()) : moment.localMicros();
        }
        TimeUnit unit = options.epochUnit()
                .orElseThrow(
                        () -> new IllegalArgumentException("its unit is ambiguous; set epoch-unit to s, ms, us or ns"));
        BigDecimal micros = Numbers.exact(text).multiply(BigDecimal.valueOf(unit.toNanos(1), 3));
        checkArgument(EPOCH_MICROS.contains(micros), "in this epoch-unit it is not within the years 1 to 9999");
        changes.truncateTimeIf(micros.stripTrailingZeros().scale() > 0);
        return micros.setScale(0, RoundingMode.FLOOR).longValueExact();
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

    /** Senders waver between 18 and "18", or true and "true", and the text is the same. */
    private String spelling(Value value, Kind usual) {
        return options.exact() || value.isNested() ? text(value, usual) : value.text();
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
