package io.tallyhouse.data.pruning;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.ByteBuffers;
import org.apache.iceberg.util.UUIDUtil;

/** The values at which each type's order and transforms turn, and that order, written without the product's code. */
final class EdgeValues {
    static final long HOUR = 3_600_000_000L;
    static final long DAY = 24 * HOUR;

    static final List<Type> TYPES = Stream.of(
                    "boolean",
                    "int",
                    "long",
                    "float",
                    "double",
                    "decimal(3,1)",
                    "decimal(38,2)",
                    "date",
                    "time",
                    "timestamp",
                    "timestamptz",
                    "string",
                    "uuid",
                    "binary",
                    "fixed[2]")
            .<Type>map(Types::fromPrimitiveString)
            .toList();

    private EdgeValues() {}

    static List<Object> of(Type type) {
        return switch (type.typeId()) {
            case BOOLEAN -> List.of(false, true);
            case INTEGER, DATE ->
                around(Integer.MIN_VALUE, Integer.MAX_VALUE, 0, -365, 100, 20_000, 1_000_000_000)
                        .filter(number -> number == (int) number)
                        .<Object>mapToObj(number -> (int) number)
                        .toList();
            case LONG -> boxed(around(Long.MIN_VALUE, Long.MAX_VALUE, Integer.MIN_VALUE, Integer.MAX_VALUE, 0, -100));
            case TIME -> List.of(0L, 1L, HOUR, DAY - 1);
            case TIMESTAMP -> timestamps();
            case FLOAT ->
                List.of(
                        Float.NEGATIVE_INFINITY,
                        -Float.MAX_VALUE,
                        -0f,
                        0f,
                        Float.MIN_VALUE,
                        7.038531e-26f,
                        0.1f,
                        Float.MAX_VALUE,
                        Float.POSITIVE_INFINITY,
                        Float.NaN);
            case DOUBLE ->
                List.of(
                        Double.NEGATIVE_INFINITY,
                        -Double.MAX_VALUE,
                        -0d,
                        0d,
                        Double.MIN_VALUE,
                        0.1,
                        Double.MAX_VALUE,
                        Double.POSITIVE_INFINITY,
                        Double.NaN);
            case DECIMAL -> decimals((Types.DecimalType) type);
            case STRING ->
                List.of(
                        "", "\0", "#", "#🚀", "#🚀u", "#🚀up", "#🚀🚀", "#🚁", "#\uffff", "#a", "#ab", "#abc", "🚀",
                        "\uffff");
            case UUID ->
                each(
                        text -> UUID.fromString(text.repeat(4) + "-0000-0000-" + text.repeat(2) + "-000000000000"),
                        "00",
                        "2b",
                        "7f",
                        "80",
                        "d4",
                        "ff");
            case FIXED -> each(EdgeValues::bytes, "0000", "007f", "7fff", "8000", "ffff");
            default ->
                each(
                        EdgeValues::bytes,
                        "",
                        "00",
                        "0000",
                        "000000ff",
                        "7f",
                        "80",
                        "c0ffee",
                        "c0ffee00",
                        "ff",
                        "ffffff",
                        "ffffffff");
        };
    }

    /** Neither is NaN. */
    static int compare(Object left, Object right) {
        return switch (left) {
            case Boolean flag -> flag.compareTo((Boolean) right);
            case BigDecimal number -> number.compareTo((BigDecimal) right);
            case Float _, Double _ -> {
                double first = ((Number) left).doubleValue();
                double second = ((Number) right).doubleValue();
                yield first == second ? 0 : Double.compare(first, second);
            }
            case Number number -> Long.compare(number.longValue(), ((Number) right).longValue());
            default -> Arrays.compareUnsigned(toBytes(left), toBytes(right));
        };
    }

    private static byte[] toBytes(Object value) {
        return switch (value) {
            case UUID uuid -> UUIDUtil.convert(uuid);
            case ByteBuffer bytes -> ByteBuffers.toByteArray(bytes);
            default -> value.toString().getBytes(UTF_8);
        };
    }

    private static List<Object> timestamps() {
        return boxed(around(
                Long.MIN_VALUE,
                Long.MAX_VALUE,
                0,
                -HOUR,
                -DAY,
                -365 * DAY,
                -365 * DAY + 999_999,
                -DAY + 999_999,
                -365 * DAY + 15 * HOUR,
                20_000 * DAY,
                Integer.MAX_VALUE * HOUR + HOUR,
                Integer.MIN_VALUE * HOUR));
    }

    private static List<Object> decimals(Types.DecimalType type) {
        BigDecimal step = BigDecimal.ONE.movePointLeft(type.scale());
        BigDecimal greatest =
                BigDecimal.TEN.pow(type.precision() - type.scale()).subtract(step);
        List<Object> values = new ArrayList<>(List.of(greatest, greatest.negate()));
        around(0, -100, 100).forEach(steps -> values.add(step.multiply(BigDecimal.valueOf(steps))));
        return values;
    }

    private static LongStream around(long... points) {
        return Arrays.stream(points)
                .flatMap(point -> LongStream.of(point - 1, point, point + 1))
                .distinct();
    }

    private static List<Object> boxed(LongStream numbers) {
        return numbers.<Object>mapToObj(number -> number).toList();
    }

    private static List<Object> each(Function<String, Object> parse, String... texts) {
        return Stream.of(texts).map(parse).toList();
    }

    private static Object bytes(String hex) {
        return ByteBuffer.wrap(HexFormat.of().parseHex(hex));
    }
}
