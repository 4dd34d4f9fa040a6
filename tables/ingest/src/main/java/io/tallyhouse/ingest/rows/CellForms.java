package io.tallyhouse.ingest.rows;

import java.util.regex.Pattern;

/** What spreadsheets and exports put among numbers. Even where it is not read, it shows that a column is not meant as text. */
final class CellForms {
    private static final int MAX_CHARS = 48;

    private static final String CURRENCY =
            "(?:[A-Z]{0,2}\\p{Sc}|USD|EUR|GBP|CHF|JPY|CNY|CAD|AUD|INR|BRL|SEK|NOK|DKK|PLN|kr|zł|円|元)";
    private static final String SYMBOL = "(?:" + CURRENCY + "|[%‰]|°[CF]?)";
    /** With no space before them, such letters make a label, as in {@code 4g} or {@code 5m}. */
    private static final String UNIT =
            "(?:" + SYMBOL + "|[mk]?g|lbs?|oz|[mck]?m|mi|ft|[mµn]?s|sec|min|h|[kKMGT]i?B|ml|kWh?|px|pcs)";
    /** An IP address is not a number in groups. */
    private static final String DIGITS =
            "(?:(?!(?:\\d+\\.){3})[1-9]\\d{0,2}(?<group>[,.'’\\h])\\d{3}(?:\\k<group>\\d{3})*(?:(?!\\k<group>)[.,]\\d+)?|\\d*[.,]?\\d+)";

    private static final Pattern ROUGHLY = Pattern.compile("(?:about|approx\\.?|ca\\.|[~≈<>≤≥–])\\h?");
    private static final Pattern FORMATTED_NUMBER = Pattern.compile("(?:" + ROUGHLY + ")?[-–(]?(?:" + CURRENCY
            + "\\h*)?[-(]?" + DIGITS + "\\)?(?:" + SYMBOL + "|\\h" + UNIT + ")?[-)]?");
    private static final Pattern PLACEHOLDER =
            Pattern.compile("[(<\\[]?(?:(?i:null|none|nil|n[/.]?a\\.?|nat|undefined|unknown|missing|blank|empty|tbd)|"
                    + UNIT + ")[)>\\]]?" + "|#[A-Z/0]+[!?]|#N/A|#+|[-–—?.]{1,3}|0000-00-00[ 0:.]*"
                    + "|" + CURRENCY + "\\h*-|-\\h*" + CURRENCY);

    private CellForms() {}

    /** Such as {@code $9.99}, {@code (5)}, {@code 5-}, {@code 1 200} or {@code 12 kg}. */
    static boolean isFormattedNumber(String cell) {
        return cell.length() <= MAX_CHARS && FORMATTED_NUMBER.matcher(cell).matches();
    }

    /** Such a number without a word like {@code about}, which is no unit. */
    static boolean hasUnit(String cell) {
        return isFormattedNumber(cell) && !ROUGHLY.matcher(cell).lookingAt();
    }

    /** Such as {@code NULL}, {@code n/a}, a dash, a formula's error, or a unit in a line under the header. */
    static boolean isPlaceholder(String cell) {
        return cell.length() <= MAX_CHARS && PLACEHOLDER.matcher(cell).matches();
    }
}
