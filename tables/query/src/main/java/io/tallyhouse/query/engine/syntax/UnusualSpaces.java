package io.tallyhouse.query.engine.syntax;

import java.util.HexFormat;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Before it parses, DuckDB turns no-break and other unusual spaces into plain ones. That pass means to spare strings and
 * quoted names, but misjudges where they end. {@link Lexer} has already done its job, so we switch it off.
 */
public final class UnusualSpaces {
    private UnusualSpaces() {}

    /**
     * What to put before a statement. To the parser it is a comment. To that pass, which knows no such comments, it opens a
     * string that never ends. Its length depends only on the statement.
     */
    public static String shield(String sql) {
        if (sql.chars().allMatch(sign -> sign < 0x80)) {
            return "";
        }
        String tag;
        do {
            tag = "$x" + HexFormat.of().toHexDigits(ThreadLocalRandom.current().nextLong()) + "$";
        } while (sql.contains(tag));
        return "/*" + tag + "*/";
    }
}
