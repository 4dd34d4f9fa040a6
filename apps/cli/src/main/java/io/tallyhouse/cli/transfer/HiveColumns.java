package io.tallyhouse.cli.transfer;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.base.Utf8;
import io.tallyhouse.ingest.rows.Numbers;
import io.tallyhouse.model.Failure;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.nio.ByteBuffer;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.Collection;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.DateTimeUtil;
import org.jspecify.annotations.Nullable;

/** The columns that folders such as {@code region=eu/day=2027-01-05} stand for. */
final class HiveColumns {
    private static final String NULL = "__HIVE_DEFAULT_PARTITION__";
    private static final Pattern ESCAPES = Pattern.compile("(?:%\\p{XDigit}{2})+");

    /** These versions name the folder of nulls {@code key=NULL}. To any other writer, that is text. */
    private static final Pattern WRITES_PLAIN_NULL = Pattern.compile("DuckDB($| version v(0\\.|1\\.[0-4]\\.))");

    /** A number would lose its first character. The two digits of a month or an hour are no code. */
    private static final Pattern CODE = Pattern.compile("(\\+|-?0\\d\\d)[\\d.]*");

    private HiveColumns() {}

    /**
     * Outermost first. Such folders at the end of the source's own path count too, so that one partition can be imported.
     *
     * @param path of a file within the source; empty if the source is the file
     * @param writer as the file names it
     */
    static Map<String, String> of(String source, String path, String writer) {
        List<String> names = Splitter.on('/').splitToList(source + path);
        int first = names.size() - Math.max(CharMatcher.is('/').countIn(path), 1);
        while (first > 0 && names.get(first - 1).indexOf('=') > 0) {
            first--;
        }
        Map<String, String> values = new LinkedHashMap<>();
        for (String folder : names.subList(first, names.size() - 1)) {
            int sign = folder.indexOf('=');
            if (sign > 0) {
                String text = folder.substring(sign + 1);
                boolean isNull =
                        text.equals("NULL") && WRITES_PLAIN_NULL.matcher(writer).lookingAt();
                String earlier = values.put(unescape(folder.substring(0, sign)), isNull ? NULL : unescape(text));
                checkArgument(earlier == null, "the folders of %s%s name one column twice", source, path);
            }
        }
        return values;
    }

    /** A number or a date only if every value would be spelled the same again, so {@code 02134} stays text. */
    static Type guess(Collection<String> texts) {
        return Stream.<Type>of(Types.LongType.get(), Types.DateType.get())
                .filter(type -> !texts.stream().allMatch(NULL::equals)
                        && texts.stream().allMatch(text -> text.equals(NULL) || isSpelledAs(type, text)))
                .findFirst()
                .orElse(Types.StringType.get());
    }

    static @Nullable Object value(Types.NestedField column, String text) {
        if (text.equals(NULL)) {
            return null;
        }
        try {
            Object value = switch (column.type()) {
                case Types.StringType _ -> ByteBuffer.wrap(text.getBytes(UTF_8));
                case Types.IntegerType _ -> Integer.valueOf(text);
                case Types.LongType _ -> Long.valueOf(text);
                case Types.FloatType _ ->
                    notFinite(text).map(Double::floatValue).orElseGet(() -> Numbers.toFloat(text, /* exact= */ true));
                case Types.DoubleType _ -> notFinite(text).orElseGet(() -> Numbers.toDouble(text, /* exact= */ true));
                case Types.UUIDType _
                when UUID.fromString(text).toString().equalsIgnoreCase(text) -> UUID.fromString(text);
                case Types.DecimalType decimal ->
                    new BigDecimal(text).setScale(decimal.scale(), RoundingMode.UNNECESSARY);
                case Types.TimestampType time
                when time.shouldAdjustToUTC() -> micros(OffsetDateTime.parse(text.replace(' ', 'T')));
                case Types.TimestampType _ ->
                    micros(LocalDateTime.parse(text.replace(' ', 'T')).atOffset(ZoneOffset.UTC));
                case Types.DateType _ -> Math.toIntExact(LocalDate.parse(text).toEpochDay());
                case Types.BooleanType _ when text.matches("(?i)true|false") -> Boolean.valueOf(text);
                default -> throw new IllegalArgumentException("no folder holds this type");
            };
            checkArgument(!(value instanceof Number) || !CODE.matcher(text).matches());
            return value;
        } catch (IllegalArgumentException | DateTimeException | ArithmeticException unfit) {
            throw Failure.INVALID.because(
                    "the folder %s=%s cannot be read as %s".formatted(column.name(), text, column.type()), unfit);
        }
    }

    private static Optional<Double> notFinite(String text) {
        return switch (text.toLowerCase(Locale.ROOT)) {
            case "nan", "-nan" -> Optional.of(Double.NaN);
            case "inf", "infinity" -> Optional.of(Double.POSITIVE_INFINITY);
            case "-inf", "-infinity" -> Optional.of(Double.NEGATIVE_INFINITY);
            default -> Optional.empty();
        };
    }

    private static long micros(OffsetDateTime time) {
        checkArgument(time.equals(time.truncatedTo(ChronoUnit.MICROS)), "it is finer than a microsecond");
        return DateTimeUtil.microsFromTimestamptz(time);
    }

    private static boolean isSpelledAs(Type type, String text) {
        try {
            return text.equals(
                    type instanceof Types.DateType
                            ? LocalDate.parse(text).toString()
                            : Long.toString(Long.parseLong(text)));
        } catch (NumberFormatException | DateTimeException other) {
            return false;
        }
    }

    /** Unlike in a URL, a plus sign or a stray percent sign stands for itself. */
    private static String unescape(String text) {
        return ESCAPES.matcher(text).replaceAll(escapes -> {
            byte[] bytes = HexFormat.of().withPrefix("%").parseHex(escapes.group());
            checkArgument(Utf8.isWellFormed(bytes), "the escapes in the folder name %s are not UTF-8", text);
            return Matcher.quoteReplacement(new String(bytes, UTF_8));
        });
    }
}
