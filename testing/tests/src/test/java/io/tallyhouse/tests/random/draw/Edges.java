package io.tallyhouse.tests.random.draw;

import io.tallyhouse.tests.random.model.Bytes;
import io.tallyhouse.tests.random.model.Times;
import io.tallyhouse.tests.random.model.Type;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.LocalDateTime;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;

/** The values of each type on which code tends to go wrong. */
final class Edges {
    private static final List<Long> SMALL =
            List.of(-129L, -128L, -101L, -100L, -11L, -10L, -1L, 0L, 1L, 9L, 10L, 42L, 99L, 100L, 127L, 128L, 255L);

    private static final List<Double> FLOATS = List.of(
            Double.NaN,
            Double.NaN,
            Double.NEGATIVE_INFINITY,
            Double.POSITIVE_INFINITY,
            -0.0,
            -0.0,
            0.0,
            0.0,
            -1.5,
            2.5,
            (double) 0.1f,
            (double) Float.MAX_VALUE,
            (double) -Float.MAX_VALUE,
            (double) Float.MIN_VALUE,
            (double) -Float.MIN_VALUE);

    private static final List<Double> DOUBLES =
            List.of(0.1, 1e39, Double.MAX_VALUE, -Double.MAX_VALUE, Double.MIN_VALUE, -Double.MIN_VALUE);

    private static final List<String> MOMENTS = List.of(
            "0001-01-01T00:00",
            "1582-10-10T12:00",
            "1900-01-01T00:00:00.999999",
            "1964-08-20T00:00:00.999999",
            "1964-08-20T15:00",
            "1968-12-31T23:59:59.999999",
            "1969-01-01T00:00",
            "1969-12-01T00:00:00.999999",
            "1969-12-31T00:00",
            "1969-12-31T23:00:00.999999",
            "1969-12-31T23:59:59.999999",
            "1970-01-01T00:00",
            "1970-01-01T00:00:00.000001",
            "1970-01-02T00:00",
            "2024-02-29T13:30",
            "2026-12-31T23:59:59.999999",
            "2027-01-01T00:00",
            "9999-12-31T23:59:59.999999",
            "+10000-01-01T00:00",
            "0000-12-31T23:59:59.999999");

    /** The bounds of a file keep 16 characters by default, and the upper one is then raised. */
    private static final List<String> STRINGS = List.of(
            "",
            " ",
            "null",
            "NULL",
            "4142",
            "Zoo",
            "a",
            "a\0",
            "ab",
            "abc",
            "a%_\\'\"",
            "abcdefghijklmnop",
            "abcdefghijklmnopq",
            "abcdefghijklmnopz",
            "abcdefghijklmno🚀🚀",
            "abcdefghijklmno\uD7FFx",
            "abcdefghijklmno\uFFFFx",
            "é/=",
            "\u007F",
            "\uD7FF",
            "\uE000",
            "\uFFFD",
            "\uFFFF",
            "#🚀",
            "#🚀up",
            "#\uFFFD",
            "🚀",
            "😀😀x",
            "\uD800\uDC00",
            "\uDBFF\uDFFF",
            "\uDBFF\uDFFF".repeat(17),
            "é".repeat(150));

    private static final List<String> BINARIES = List.of(
            "",
            "00",
            "0000",
            "27",
            "4142",
            "5c78",
            "7f",
            "7fff",
            "80",
            "c0ffee",
            "c0ffee00",
            "ff",
            "ffff",
            "ff".repeat(17),
            "00".repeat(17),
            "61".repeat(15) + "ff01",
            "e9".repeat(300));

    private Edges() {}

    static List<?> of(Type type) {
        return switch (type.kind()) {
            case BOOLEAN -> List.of(false, true);
            case INT -> both(SMALL, ends(Integer.MIN_VALUE, Integer.MAX_VALUE));
            case LONG ->
                both(
                        both(SMALL, ends(Long.MIN_VALUE, Long.MAX_VALUE)),
                        List.of(-(1L << 31) - 1, 1L << 31, 1L << 32, (1L << 53) + 1));
            case FLOAT -> FLOATS;
            case DOUBLE -> both(FLOATS, DOUBLES);
            case DECIMAL -> decimals(type);
            case DATE ->
                both(
                        moments().stream()
                                .map(micros -> Math.floorDiv(micros, Times.DAY))
                                .toList(),
                        ends(Integer.MIN_VALUE, Integer.MAX_VALUE));
            case TIME -> List.of(0L, 1L, 999_999L, Times.HOUR, 12 * Times.HOUR, Times.DAY - 1, Times.DAY);
            case TIMESTAMP, TIMESTAMPTZ -> both(moments(), ends(Long.MIN_VALUE, Long.MAX_VALUE));
            case STRING -> STRINGS;
            case BINARY -> BINARIES.stream().map(Bytes::new).toList();
            case FIXED -> filled(type.size());
            case UUID -> filled(16);
            case STRUCT, LIST, MAP -> throw new IllegalArgumentException(type + " is no scalar");
        };
    }

    private static List<Long> ends(long least, long greatest) {
        return List.of(least, least + 1, least + 2, least + 100, greatest - 1, greatest);
    }

    private static List<Long> moments() {
        return MOMENTS.stream().map(LocalDateTime::parse).map(Times::micros).toList();
    }

    private static List<BigDecimal> decimals(Type type) {
        BigInteger greatest = BigInteger.TEN.pow(type.size()).subtract(BigInteger.ONE);
        Stream<BigInteger> large = Stream.of(
                        greatest,
                        greatest.subtract(BigInteger.valueOf(4)),
                        BigInteger.TWO.pow(31),
                        BigInteger.TWO.pow(63))
                .flatMap(each -> Stream.of(each, each.negate()));
        return Stream.concat(SMALL.stream().map(BigInteger::valueOf), large)
                .filter(unscaled -> unscaled.abs().compareTo(greatest) <= 0)
                .map(unscaled -> new BigDecimal(unscaled, type.scale()))
                .toList();
    }

    /** With the sign bit of each half set and clear. */
    private static List<Bytes> filled(int length) {
        return Stream.of("00", "2b", "7f", "80", "d4", "ff")
                .flatMap(first -> Stream.of("00", "41", "ff").map(rest -> new Bytes(first + rest.repeat(length - 1))))
                .toList();
    }

    private static <T> List<T> both(List<T> some, List<T> more) {
        return Stream.concat(some.stream(), more.stream()).toList();
    }
}
