package io.tallyhouse.ingest.rows;

import com.google.common.base.CharMatcher;
import io.tallyhouse.model.events.EventOptions;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Numbers as spreadsheets show them. A unit or a mark is left off only if the sender has named it, or it has one meaning. */
final class FormattedNumbers {
    private static final int MAX_CHARS = 80;
    private static final CharMatcher SPACES = CharMatcher.anyOf(" \u00A0\u2009\u202F");

    /** A unit stands before the digits or after them, and the sign on either side of one that stands before. The point of {@code $.50} is the number's. */
    private static final Pattern WITH_UNIT = Pattern.compile(
            "(?<sign>[-+(]?)(?:(?<before>[^-+(\\d.,\\h](?:(?!(?<=\\p{Sc})[.,]\\d)[^-+(\\d\\h])*+)\\h*+(?<inner>[-+(]?))?"
                    + "(?<digits>[.,]?\\d(?:[\\d.,'’\\h]*\\d)?)(?:\\h*+(?<after>[^-\\d.,'’)\\h][^)\\h]*+))?(?<close>\\)?)");
    /** In threes, or as in India. */
    private static final Pattern GROUPED = Pattern.compile(
            "[-+]?[1-9]\\d{0,2}(?<mark>[,. '])(?:(?:\\d{3}\\k<mark>)*|(?:\\d\\d\\k<mark>)+)\\d{3}(?<fraction>(?!\\k<mark>)[.,]\\d+)?");

    private FormattedNumbers() {}

    /** The text as it is if it is no such number. */
    static String plain(String text, EventOptions options) {
        if (text.length() > MAX_CHARS) {
            return text;
        }
        String bare = options.units().isEmpty()
                ? text
                : Measure.in(text)
                        .filter(measure -> options.units().contains(measure.unit()))
                        .map(Measure::number)
                        .orElse(text);
        if (options.thousands().isEmpty() && bare.indexOf(',') < 0) {
            return bare;
        }
        Matcher grouped = grouped(bare);
        if (!grouped.matches()) {
            return bare;
        }
        char mark = grouped.group("mark").charAt(0);
        // Only a comma that groups can come before a point.
        boolean isEvident = mark == ','
                && grouped.group("fraction") != null
                && options.decimalMark().orElse('.') == '.';
        return isEvident || options.thousands().equals(Optional.of(mark))
                ? CharMatcher.is(mark).removeFrom(grouped.group())
                : bare;
    }

    /** Why what {@link #plain} has left is not read, with the option that would have it read. */
    static String problem(String text, EventOptions options, boolean knowsMarks) {
        Optional<Measure> measure = CellForms.hasUnit(text) ? Measure.in(text) : Optional.empty();
        if (measure.isPresent()) {
            return "its unit would be lost, and other rows may have another; to keep only the number, set unit="
                    + measure.get().unit();
        }
        Matcher grouped = grouped(text);
        if (text.length() <= MAX_CHARS && options.thousands().isEmpty() && grouped.matches()) {
            char mark = grouped.group("mark").charAt(0);
            String name = EventOptions.THOUSANDS.inverse().get(mark);
            boolean mayBeDecimal =
                    !knowsMarks && options.decimalMark().isEmpty() && grouped.end("mark") + 3 == text.length();
            if (mayBeDecimal) {
                return "its mark is ambiguous; set thousands=%1$s if it groups thousands, or else decimal-mark=%1$s"
                        .formatted(name);
            }
            if (!options.decimalMark().equals(Optional.of(mark))) {
                return "if its digits are grouped in thousands, set thousands=" + name;
            }
        }
        if (!knowsMarks) {
            return options.decimalMark()
                    .map("the decimal mark is '%s', and its other marks do not group thousands"::formatted)
                    .orElse("its mark is ambiguous; set decimal-mark=comma or decimal-mark=point");
        }
        return CellForms.isFormattedNumber(text)
                ? "write the number with no words, brackets or grouping, and with its sign first"
                : "it is not a number";
    }

    private static Matcher grouped(String text) {
        return GROUPED.matcher(SPACES.replaceFrom(text, ' ').replace('’', '\''));
    }

    private record Measure(String number, String unit) {
        /** Brackets around an amount are how accounts write a minus. */
        static Optional<Measure> in(String text) {
            Matcher parts = WITH_UNIT.matcher(text);
            if (!parts.matches() || (parts.group("before") == null) == (parts.group("after") == null)) {
                return Optional.empty();
            }
            boolean isBefore = parts.group("before") != null;
            String signs = parts.group("sign") + (isBefore ? parts.group("inner") : "") + parts.group("close");
            String unit = parts.group(isBefore ? "before" : "after");
            return switch (signs) {
                case "", "+" -> Optional.of(new Measure(parts.group("digits"), unit));
                case "-", "()" -> Optional.of(new Measure("-" + parts.group("digits"), unit));
                default -> Optional.empty();
            };
        }
    }
}
