package io.tallyhouse.query.engine.syntax;

import com.google.common.base.Strings;
import io.tallyhouse.model.Failure;
import io.tallyhouse.query.engine.syntax.Token.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Finds the words, names and strings of a statement. No guard rests on it: DuckDB parses all that is run. */
final class Lexer {
    private static final String SPACE = "\\s\\p{Z}\\u200B-\\u200F\\u2060\\uFEFF";
    private static final String LETTER = "[A-Za-z_[^\\x00-\\x7F]&&[^" + SPACE + "]]";
    private static final String DIGITS = "\\d++(?:_\\d++)*+";
    private static final Pattern NEXT = Pattern.compile(
            String.join(
                    "|",
                    "(?<blank>[" + SPACE + "]++|--[^\\n\\r]*+)",
                    "(?<comment>/\\*)",
                    "(?<string>'(?:[^']++|'')*+')",
                    "(?<name>\"(?:[^\"]++|\"\")*+\")",
                    "(?<dollars>\\$(?:" + LETTER + "(?:" + LETTER + "|\\d)*+)?\\$)",
                    "(?<escaped>[eE]'(?:[^'\\\\]++|''|\\\\.)*+')",
                    "(?<word>" + LETTER + "(?:" + LETTER + "|[\\d$])*+)",
                    DIGITS + "(?:\\.(?:" + DIGITS + ")?+)?+(?:[eE][+-]?+" + DIGITS + ")?+",
                    "(?<open>['\"\\x00])",
                    "."),
            Pattern.DOTALL);
    private static final Pattern COMMENT_MARK = Pattern.compile("/\\*|\\*/");

    private Lexer() {}

    /**
     * Comments and unusual spaces become plain ones, so that any run of tokens can be set into other SQL.
     *
     * @param maxTokens the text after so many is not read
     */
    static SqlTokens read(String sql, int maxTokens) {
        SqlTokens all = scan(sql, maxTokens);
        List<Token> tokens = new ArrayList<>(all.rest());
        while (!tokens.isEmpty() && tokens.getLast().is(";")) {
            tokens.removeLast();
        }
        if (tokens.stream().anyMatch(token -> token.is(";"))) {
            throw Failure.INVALID.because("send one statement at a time");
        }
        return new SqlTokens(all.source(), tokens);
    }

    static List<String> statements(String script) {
        List<Token> tokens = scan(script, Integer.MAX_VALUE).rest();
        List<String> statements = new ArrayList<>();
        int first = 0;
        for (int index = 0; index <= tokens.size(); index++) {
            if (index == tokens.size() || tokens.get(index).is(";")) {
                if (index > first) {
                    statements.add(script.substring(
                            tokens.get(first).start(), tokens.get(index - 1).end()));
                }
                first = index + 1;
            }
        }
        return statements;
    }

    private static SqlTokens scan(String sql, int maxTokens) {
        StringBuilder plain = new StringBuilder(sql);
        List<Token> tokens = new ArrayList<>();
        Matcher next = NEXT.matcher(sql);
        for (int start = 0, end; start < sql.length() && tokens.size() < maxTokens; start = end) {
            if (!next.region(start, sql.length()).lookingAt() || next.group("open") != null) {
                throw Failure.INVALID.because("the statement has a NUL, or a quote that is never closed");
            }
            end = next.group("comment") != null ? commentEnd(sql, start) : tokenEnd(sql, next);
            if (next.group("escaped") != null) {
                plain.replace(start, end, Strings.padEnd(UnicodeEscapes.resolved(next.group()), end - start, ' '));
            }
            if (next.group("blank") == null && next.group("comment") == null) {
                tokens.add(token(next, end));
                continue;
            }
            for (int position = start; position < end; position++) {
                plain.setCharAt(position, sql.charAt(position) == '\n' ? '\n' : ' ');
            }
        }
        return new SqlTokens(plain.toString(), tokens);
    }

    private static Token token(Matcher match, int end) {
        String text = match.group();
        if (match.group("string") == null && match.group("name") == null) {
            return new Token(match.group("word") != null ? Kind.WORD : Kind.OTHER, text, match.start(), end);
        }
        String quote = text.substring(0, 1);
        return new Token(
                quote.equals("'") ? Kind.STRING : Kind.QUOTED_NAME,
                text.substring(1, text.length() - 1).replace(quote + quote, quote),
                match.start(),
                end);
    }

    private static int tokenEnd(String sql, Matcher match) {
        if (match.group("dollars") == null) {
            return match.end();
        }
        int closing = sql.indexOf(match.group(), match.end());
        if (closing < 0) {
            throw Failure.INVALID.because("the string that starts with " + match.group() + " is never closed");
        }
        return closing + match.group().length();
    }

    private static int commentEnd(String sql, int start) {
        Matcher mark = COMMENT_MARK.matcher(sql).region(start, sql.length());
        for (int depth = 0; mark.find(); ) {
            depth += mark.group().equals("/*") ? 1 : -1;
            if (depth == 0) {
                return mark.end();
            }
        }
        throw Failure.INVALID.because("a comment is never closed");
    }
}
