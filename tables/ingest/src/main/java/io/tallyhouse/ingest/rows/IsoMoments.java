package io.tallyhouse.ingest.rows;

import com.google.common.math.IntMath;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneOffset;
import org.jspecify.annotations.Nullable;

/** Reads the spelling of times that programs use, for which patterns would take a third of a post's time. */
final class IsoMoments {
    private static final String TO_SECONDS = "0000-00-00T00:00:00";
    private static final String OFFSET = "+00:00";
    private static final int MAX_FRACTION_DIGITS = 9;

    private IsoMoments() {}

    /** Null if it is spelt in another way; throws if there is no such time. */
    static @Nullable Moment find(String text) {
        if (!hasShape(text, 0, TO_SECONDS)) {
            return null;
        }
        int end = TO_SECONDS.length();
        int nanos = 0;
        if (hasShape(text, end, ".0")) {
            int start = ++end;
            while (end - start < MAX_FRACTION_DIGITS && hasShape(text, end, "0")) {
                end++;
            }
            nanos = number(text, start, end) * IntMath.pow(10, MAX_FRACTION_DIGITS - (end - start));
        }
        int rest = text.length() - end;
        boolean isUtc = rest == 1 && text.charAt(end) == 'Z';
        if (rest > 0 && !isUtc && !(rest == OFFSET.length() && hasShape(text, end, OFFSET))) {
            return null;
        }
        return new Moment(
                LocalDate.of(number(text, 0, 4), number(text, 5, 7), number(text, 8, 10)),
                LocalTime.of(number(text, 11, 13), number(text, 14, 16), number(text, 17, 19), nanos / 1000 * 1000),
                rest == 0 ? null : isUtc ? ZoneOffset.UTC : ZoneOffset.of(text.substring(end)),
                nanos % 1000 != 0);
    }

    private static boolean hasShape(String text, int start, String shape) {
        boolean fits = text.length() >= start + shape.length();
        for (int index = 0; fits && index < shape.length(); index++) {
            char found = text.charAt(start + index);
            fits = switch (shape.charAt(index)) {
                case '0' -> found >= '0' && found <= '9';
                case 'T' -> found == 'T' || found == ' ';
                case '+' -> found == '+' || found == '-';
                default -> found == shape.charAt(index);
            };
        }
        return fits;
    }

    private static int number(String text, int start, int end) {
        return Integer.parseInt(text, start, end, 10);
    }
}
