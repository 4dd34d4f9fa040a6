package io.tallyhouse.data.columns;

import java.util.Locale;
import java.util.regex.Pattern;
import org.apache.iceberg.avro.AvroSchemaUtil;

/** Iceberg's writers escape a column's name in files, and not all in the same way. */
public final class EscapedNames {
    /** Java escapes each half of a character beyond the basic plane, and PyIceberg the whole. */
    private static final Pattern HALVES = Pattern.compile("_x(D[89AB][0-9A-F]{2})_x(D[C-F][0-9A-F]{2})");

    private EscapedNames() {}

    /** The same for a name and for what any writer makes of it. */
    static String of(String name) {
        if (name.isEmpty()) {
            return name;
        }
        return HALVES.matcher(AvroSchemaUtil.makeCompatibleName(name))
                .replaceAll(halves -> "_x%X"
                        .formatted(Character.toCodePoint((char) Integer.parseInt(halves.group(1), 16), (char)
                                Integer.parseInt(halves.group(2), 16))));
    }

    /** Also the same in any case. */
    public static String folded(String name) {
        return of(name).toLowerCase(Locale.ROOT);
    }
}
