package io.tallyhouse.query.engine.syntax;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import com.google.common.primitives.Ints;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.query.engine.syntax.Token.Kind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/**
 * A cursor that cuts a statement into its clauses. DuckDB shows the syntax tree only of a SELECT, so any other statement
 * is cut here, and its expressions and queries are put together as a SELECT for DuckDB to parse.
 */
public final class SqlTokens {
    private final String source;
    private final List<Token> tokens;
    private int next;

    SqlTokens(String source, List<Token> tokens) {
        this.source = source;
        this.tokens = tokens;
    }

    public static SqlTokens of(String sql) {
        return Lexer.read(sql, Integer.MAX_VALUE);
    }

    /** Cuts a script at its semicolons, and leaves out empty statements. */
    public static List<String> statements(String script) {
        return Lexer.statements(script);
    }

    public boolean isEmpty() {
        return next == tokens.size();
    }

    /** What is left, as written. */
    public String text() {
        return isEmpty()
                ? ""
                : source.substring(tokens.get(next).start(), tokens.getLast().end());
    }

    public SqlTokens copy() {
        return slice(next, tokens.size());
    }

    /** Whether any of these phrases comes next. A phrase is keywords and signs with spaces between. */
    public boolean peek(String... phrases) {
        return Arrays.stream(phrases).anyMatch(phrase -> lengthOf(phrase) > 0);
    }

    public boolean accept(String phrase) {
        int length = lengthOf(phrase);
        next += length;
        return length > 0;
    }

    public void expect(String phrase) {
        if (!accept(phrase)) {
            throw unexpected(phrase);
        }
    }

    public void expectEnd() {
        if (!isEmpty()) {
            throw unexpected("nothing more");
        }
    }

    public String identifier() {
        return take("a name", Kind.WORD, Kind.QUOTED_NAME).text();
    }

    /** A string, a name, a word or a whole number. */
    public String value() {
        return take("a value", Kind.values()).text();
    }

    /** A string as it is written, with its quotes of whatever kind. */
    public String string() {
        if (isEmpty()
                || !(tokens.get(next).kind() == Kind.STRING
                        || (tokens.get(next).kind() == Kind.OTHER
                                && tokens.get(next).text().matches("(?s)[eE]'.*|\\$.+")))) {
            throw unexpected("a string");
        }
        next++;
        return slice(next - 1, next).text();
    }

    public int number() {
        String text = isEmpty() ? "" : tokens.get(next).text();
        if (!text.matches("\\d+") || Ints.tryParse(text) == null) {
            throw unexpected("a whole number");
        }
        return Integer.parseInt(value());
    }

    public Name name() {
        List<String> written = new ArrayList<>();
        List<String> folded = new ArrayList<>();
        do {
            Token part = take("a name", Kind.WORD, Kind.QUOTED_NAME);
            written.add(part.text());
            folded.add(part.kind() == Kind.WORD ? Ascii.toLowerCase(part.text()) : part.text());
        } while (accept("."));
        return new Name(written, folded);
    }

    /** What is between the next parenthesis and its mate. */
    public SqlTokens parenthesized() {
        expect("(");
        SqlTokens inside = until(")");
        expect(")");
        return inside;
    }

    /** Takes all up to the first of these phrases that is outside any bracket or CASE, or else all that is left. */
    public SqlTokens until(String... phrases) {
        int start = next;
        int brackets = 0;
        int cases = 0;
        for (; !isEmpty(); next++) {
            boolean isKeyword = brackets == 0 && !follows(".") && !(follows("DISTINCT") && peek("FROM"));
            if (isKeyword && cases == 0 && peek(phrases)) {
                break;
            }
            brackets += tokens.get(next).nesting();
            cases += !isKeyword ? 0 : peek("CASE") ? 1 : peek("END") && cases > 0 ? -1 : 0;
            if (brackets < 0) {
                throw unexpected("no closing bracket");
            }
        }
        if (brackets > 0) {
            throw unexpected("a closing bracket");
        }
        return slice(start, next);
    }

    /** Takes all that a {@link #copy} has taken. */
    public SqlTokens upTo(SqlTokens copy) {
        next += copy.next;
        return slice(next - copy.next, next);
    }

    /** Takes all that is left, cut at commas. */
    public List<SqlTokens> list() {
        List<SqlTokens> items = new ArrayList<>();
        do {
            items.add(until(","));
        } while (accept(",") && !isEmpty());
        return items;
    }

    /** A cursor at the token that starts at this offset of the source. */
    public SqlTokens at(int offset) {
        int index = Collections.binarySearch(
                tokens, new Token(Kind.OTHER, "", offset, offset), Comparator.comparingInt(Token::start));
        if (index < 0) {
            throw Failure.UNSUPPORTED.because("a table cannot be named in this place");
        }
        return slice(index, tokens.size());
    }

    /** The whole statement, with comments blanked. */
    public String source() {
        return source;
    }

    /** The offset at which the last token taken ends. */
    public int offset() {
        return tokens.get(next - 1).end();
    }

    /** Where the next token starts. */
    public int nextOffset() {
        return tokens.get(next).start();
    }

    public RequestException unexpected(String expected) {
        return Failure.INVALID.because("expected %s, but found %s"
                .formatted(expected, isEmpty() ? "nothing" : "\"" + Ascii.truncate(text(), 40, "...") + "\""));
    }

    List<Token> rest() {
        return tokens.subList(next, tokens.size());
    }

    private boolean follows(String word) {
        return next > 0 && tokens.get(next - 1).is(word);
    }

    private int lengthOf(String phrase) {
        int end = next;
        for (String word : Splitter.on(' ').split(phrase)) {
            if (end == tokens.size() || !tokens.get(end++).is(word)) {
                return 0;
            }
        }
        return end - next;
    }

    private Token take(String expected, Kind... kinds) {
        if (isEmpty() || !List.of(kinds).contains(tokens.get(next).kind())) {
            throw unexpected(expected);
        }
        return tokens.get(next++);
    }

    private SqlTokens slice(int from, int to) {
        return new SqlTokens(source, tokens.subList(from, to));
    }
}
