package io.tallyhouse.cli.sql;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * SQL cut at the semicolons that are outside quotes and comments.
 *
 * @param terminated whether the last statement has its semicolon
 */
record SqlScript(List<String> statements, boolean terminated) {
    /** A quote that is never closed takes the rest of the text. A doubled quote is two quoted pieces. */
    private static final Pattern TOKEN = Pattern.compile(
            "(?<blank>[\\s\\x{FEFF}]++|--[^\\n]*+)|/\\*|[eE]'(?:[^'\\\\]++|\\\\.|'')*+'?|'[^']*+'?|\"[^\"]*+\"?"
                    + "|(?<tag>\\$(?:\\p{L}\\w*+)?\\$).*?(?:\\k<tag>|\\z)|\\w[\\w$]*+|.",
            Pattern.DOTALL);

    private static final Pattern COMMENT_MARK = Pattern.compile("/\\*|\\*/");

    static SqlScript parse(String text) {
        List<String> statements = new ArrayList<>();
        int start = -1;
        Matcher token = TOKEN.matcher(text);
        for (int at = 0; at < text.length() && token.find(at); ) {
            int commentEnd = token.group().equals("/*") ? endOfComment(text, at) : -1;
            if (token.group().equals(";")) {
                if (start >= 0) {
                    statements.add(text.substring(start, at));
                }
                start = -1;
            } else if (start < 0 && token.group("blank") == null && commentEnd < 0) {
                start = at;
            }
            at = commentEnd >= 0 ? commentEnd : token.group().equals("/*") ? text.length() : token.end();
        }
        if (start >= 0) {
            statements.add(text.substring(start));
        }
        return new SqlScript(statements, start < 0);
    }

    /** Comments nest. It is -1 for one that is never closed. */
    private static int endOfComment(String text, int start) {
        Matcher mark = COMMENT_MARK.matcher(text).region(start, text.length());
        int depth = 0;
        while (mark.find()) {
            depth += mark.group().equals("/*") ? 1 : -1;
            if (depth == 0) {
                return mark.end();
            }
        }
        return -1;
    }
}
