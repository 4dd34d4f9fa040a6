package io.tallyhouse.model.catalog;

import io.tallyhouse.model.TableId;
import java.util.HexFormat;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The name that a shard gives a file that came {@linkplain AttachedFiles attached} to its commit. Nothing else may have such a
 * name, so it alone says who answers for the file. It is special only in its own table, and a copy elsewhere may keep it.
 *
 * @param number counts up within the table, and the names sort by it
 */
public record AttachedName(long number, long writeId) {
    public static final long MAX_NUMBER = (1L << 48) - 1;

    private static final String START = "data/posted-";
    private static final Pattern FORM =
            Pattern.compile(START + "([0-9a-f]{8})-([0-9a-f]{12})-([0-9a-f]{16})\\.parquet");
    private static final int NUMBER_DIGITS = 12;
    private static final HexFormat HEX = HexFormat.of();

    public static Optional<AttachedName> parse(TableId table, String path) {
        if (!path.startsWith(START)) {
            return Optional.empty();
        }
        Matcher parts = FORM.matcher(path);
        return parts.matches() && HexFormat.fromHexDigits(parts.group(1)) == (int) table.serial()
                ? Optional.of(new AttachedName(
                        HexFormat.fromHexDigitsToLong(parts.group(2)), HexFormat.fromHexDigitsToLong(parts.group(3))))
                : Optional.empty();
    }

    public static Optional<AttachedName> ofKey(String key) {
        return key.startsWith(START, key.indexOf('/') + 1)
                ? TableId.owningKey(key).flatMap(table -> parse(table, TablePaths.pathOfKey(key)))
                : Optional.empty();
    }

    /** How all of a table's begin. */
    public static String prefix(TableId table) {
        return START + HEX.toHexDigits((int) table.serial()) + "-";
    }

    public String path(TableId table) {
        return prefix(table) + HEX.toHexDigits(number, NUMBER_DIGITS) + "-" + HEX.toHexDigits(writeId) + ".parquet";
    }
}
