package io.tallyhouse.ingest.rows;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.CharMatcher;
import com.google.common.primitives.Longs;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.regex.Pattern;
import org.apache.iceberg.types.Types;

/** Reads numbers exactly. One that a type would change is an {@link IllegalArgumentException}. */
public final class Numbers {
    /** The exponent is short, so that no number takes long to expand. */
    private static final Pattern NUMBER =
            Pattern.compile("[-+]?(\\d{1,400}(\\.\\d{0,400})?|\\.\\d{1,400})([eE][-+]?\\d{1,3})?");

    private static final Pattern WHOLE = Pattern.compile("[-+]?\\d+");
    /** Any decimal of this many digits comes back from a double as it was. */
    private static final int DOUBLE_DIGITS = 15;

    private static final long DOUBLE_WHOLE_LIMIT = 1L << 53;

    private Numbers() {}

    /** Whether it is short, and like {@code -12} or {@code 0.5}. Most are, and patterns would take most of a post's time. */
    static boolean isPlain(String text) {
        int start = text.startsWith("-") ? 1 : 0;
        int point = text.indexOf('.');
        int wholeDigits = (point < 0 ? text.length() : point) - start;
        if (text.length() > DOUBLE_DIGITS || wholeDigits == 0 || (wholeDigits > 1 && text.charAt(start) == '0')) {
            return false;
        }
        for (int index = start; index < text.length(); index++) {
            if (index != point && (text.charAt(index) < '0' || text.charAt(index) > '9')) {
                return false;
            }
        }
        return true;
    }

    /** A long, a double and a wide decimal each hold such a number exactly. */
    static boolean isPlainAndWhole(String text) {
        return text.indexOf('.') < 0 && isPlain(text);
    }

    /** Whether it is only digits, and in the range where doubles skip whole numbers. */
    static boolean isWholeBeyondDoubles(String text) {
        return text.length() > DOUBLE_DIGITS
                && WHOLE.matcher(text).matches()
                && Math.abs(Double.parseDouble(text)) > DOUBLE_WHOLE_LIMIT;
    }

    static long toLong(String text) {
        Long plain = Longs.tryParse(text);
        try {
            return plain != null ? plain : exact(text).longValueExact();
        } catch (ArithmeticException unfit) {
            throw new IllegalArgumentException("it has a fraction, or is out of range", unfit);
        }
    }

    static int toInt(String text) {
        long value = toLong(text);
        checkArgument(value == (int) value, "it is out of range");
        return (int) value;
    }

    /** @param exact a whole number must be held to its last digit */
    public static double toDouble(String text, boolean exact) {
        if (isPlainAndWhole(text)) {
            return Math.copySign((double) Long.parseLong(text), text.charAt(0) == '-' ? -1 : 1);
        }
        requireNumber(text);
        double value = Double.parseDouble(text);
        if (text.length() > DOUBLE_DIGITS || text.indexOf('e') >= 0 || text.indexOf('E') >= 0) {
            requireSame(text, value, Double.toString(value), exact);
        }
        return value;
    }

    public static float toFloat(String text, boolean exact) {
        requireNumber(text);
        float value = Float.parseFloat(text);
        requireSame(text, value, Float.toString(value), exact);
        return value;
    }

    static BigDecimal toDecimal(String text, Types.DecimalType type) {
        BigDecimal value = exact(text);
        checkArgument(value.stripTrailingZeros().scale() <= type.scale(), "it would be rounded");
        BigDecimal scaled = value.setScale(type.scale(), RoundingMode.UNNECESSARY);
        checkArgument(scaled.precision() <= type.precision(), "it is out of range");
        return scaled;
    }

    static BigDecimal exact(String text) {
        requireNumber(text);
        return new BigDecimal(text);
    }

    static boolean isNumber(String text) {
        return isPlain(text) || NUMBER.matcher(text).matches();
    }

    /** With ASCII for the typographic minus, and for the full-width digits and signs of East Asian keyboards. */
    static String inAscii(String text) {
        if (CharMatcher.ascii().matchesAllOf(text)) {
            return text;
        }
        char[] chars = text.replace('−', '-').toCharArray();
        for (int index = 0; index < chars.length; index++) {
            if (chars[index] >= '＋' && chars[index] <= '９') {
                chars[index] = (char) (chars[index] - '０' + '0');
            }
        }
        return new String(chars);
    }

    private static void requireNumber(String text) {
        checkArgument(isNumber(text), "it is not a number");
    }

    /** It must be the shortest spelling, as JavaScript's large numbers are, or exact, or if it is not whole, exact to as many digits. */
    private static void requireSame(String text, double value, String shortest, boolean exact) {
        checkArgument(Double.isFinite(value), "it is out of range");
        BigDecimal written = new BigDecimal(text);
        boolean isWhole = WHOLE.matcher(text).matches();
        MathContext digits =
                isWhole ? MathContext.UNLIMITED : new MathContext(written.precision(), RoundingMode.HALF_EVEN);
        checkArgument(
                (!(exact && isWhole) && new BigDecimal(shortest).compareTo(written) == 0)
                        || new BigDecimal(value).round(digits).compareTo(written) == 0,
                "it would be rounded to %s",
                shortest);
    }
}
