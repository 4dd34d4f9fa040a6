package io.tallyhouse.query.engine.syntax;

import java.math.BigInteger;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A text that sorts as a number does, and is the same for all its spellings. No type of SQL holds every number that JSON can, so
 * numbers are compared by these. A key is a digit for the sign, then the exponent, and then the significant digits.
 */
public final class NumberKey {
    /** The functions that give the key of a text, and of a JSON value. */
    public static final String OF_TEXT = "tallyhouse_number";

    public static final String OF_JSON = "tallyhouse_json_number";

    private static final int MAX_EXPONENT = 3000;

    /** An exponent takes two signs from '(' on, so that most keys fit into the 12 bytes that DuckDB keeps in a vector itself. */
    private static final int EXPONENT_BASE = 80;

    private static final Pattern OTHER_BASE = Pattern.compile("0(?:x([0-9a-f]+)|b([01]+))");

    private NumberKey() {}

    /** Empty if the text is no number. */
    public static Optional<String> of(String text) {
        String number = text.strip();
        return ofDecimal(number).or(() -> ofRareSpelling(number.toLowerCase(Locale.ROOT)));
    }

    /** As in a cast, a string may hold the number, and a boolean is 1 or 0. */
    public static Optional<String> ofJson(String json) {
        String value = json.strip();
        boolean isString = value.length() > 1 && value.startsWith("\"") && value.endsWith("\"");
        String text = isString ? value.substring(1, value.length() - 1) : value;
        return of(text.equals("true") ? "1" : text.equals("false") ? "0" : text);
    }

    private static Optional<String> ofRareSpelling(String number) {
        Matcher other = OTHER_BASE.matcher(number);
        if (other.matches()) {
            return ofDecimal(new BigInteger(number.substring(2), other.group(1) == null ? 2 : 16).toString());
        }
        return switch (number) {
            case "-inf", "-infinity" -> Optional.of("1");
            case "inf", "infinity", "+inf", "+infinity" -> Optional.of("5");
            case "nan", "-nan" -> Optional.of("6");
            default -> ofDecimal(number.replaceAll("(?<=\\d)_(?=\\d)", ""));
        };
    }

    private static Optional<String> ofDecimal(String number) {
        boolean isNegative = number.startsWith("-");
        StringBuilder digits = new StringBuilder();
        int at = isNegative || number.startsWith("+") ? 1 : 0;
        int exponent = 0;
        boolean hasDigit = false;
        for (boolean isFraction = false; at < number.length(); at++) {
            char next = number.charAt(at);
            if (next == '.' && !isFraction) {
                isFraction = true;
            } else if (next < '0' || next > '9') {
                break;
            } else if (next == '0' && digits.isEmpty()) {
                hasDigit = true;
                exponent -= isFraction ? 1 : 0;
            } else {
                hasDigit = true;
                exponent += isFraction ? 0 : 1;
                digits.append(next);
            }
        }
        String rest = number.substring(at);
        if (!hasDigit || !(rest.isEmpty() || isExponent(rest))) {
            return Optional.empty();
        }
        exponent += rest.isEmpty() ? 0 : Integer.parseInt(rest.substring(1));
        return Math.abs(exponent) > MAX_EXPONENT ? Optional.empty() : Optional.of(key(isNegative, exponent, digits));
    }

    private static boolean isExponent(String text) {
        return text.matches("[eE][+-]?[0-9]{1,9}");
    }

    private static String key(boolean isNegative, int exponent, StringBuilder digits) {
        if (digits.isEmpty()) {
            return "3";
        }
        while (digits.charAt(digits.length() - 1) == '0') {
            digits.setLength(digits.length() - 1);
        }
        if (!isNegative) {
            return "4" + twoSigns(exponent) + digits;
        }
        for (int at = 0; at < digits.length(); at++) {
            digits.setCharAt(at, (char) ('0' + '9' - digits.charAt(at)));
        }
        // The letter sorts after every digit, so that -1 comes after -1.5.
        return "2" + twoSigns(-exponent) + digits + "z";
    }

    private static String twoSigns(int exponent) {
        int biased = exponent + MAX_EXPONENT;
        return new String(new char[] {(char) ('(' + biased / EXPONENT_BASE), (char) ('(' + biased % EXPONENT_BASE)});
    }
}
