package io.tallyhouse.query.engine.syntax;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Ascii;
import com.google.common.base.Utf8;
import com.google.common.collect.Lists;
import io.tallyhouse.model.Failure;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/** A query's text while parts of it are replaced. An inner part must be replaced before the part that holds it. */
final class Respelling {
    /** The tokens from one index up to, but not including, another. */
    record Span(int from, int to) {}

    static final String START = "query_location";
    static final String LENGTH = "query_location_length";

    private static final List<String> AFTER_A_GROUP = List.of(
            ")",
            ",",
            "HAVING",
            "WINDOW",
            "QUALIFY",
            "USING",
            "ORDER",
            "LIMIT",
            "OFFSET",
            "FETCH",
            "UNION",
            "EXCEPT",
            "INTERSECT");

    private final String source;
    private final List<Token> tokens;

    /** The syntax tree counts bytes. */
    private final int[] byteOffsets;

    private final NavigableMap<Span, String> replacements = new TreeMap<>(Comparator.comparingInt(Span::from));
    private long replacedChars;

    Respelling(SqlTokens query) {
        this.source = query.source();
        this.tokens = query.rest();
        this.byteOffsets = new int[tokens.size()];
        for (int index = 0, chars = 0, bytes = 0; index < tokens.size(); index++) {
            bytes +=
                    Utf8.encodedLength(source.substring(chars, tokens.get(index).start()));
            chars = tokens.get(index).start();
            byteOffsets[index] = bytes;
        }
    }

    /** The tree's place of a cast, an IN or a BETWEEN leaves out the operand, and none includes parentheses around it. */
    Span span(JsonNode expression) {
        IntSummaryStatistics bytes = new IntSummaryStatistics();
        addPlaces(expression, bytes);
        if (bytes.getCount() == 0) {
            throw Failure.UNSUPPORTED.because("DuckDB gives wrong rows for this form of expression");
        }
        int from = tokenAt(bytes.getMin());
        if (is(from - 2, "COLUMNS") && is(from - 1, "(") && expression.findValue("columns") != null) {
            from -= 2;
        }
        int to = tokenAt(bytes.getMax());
        int depth = 0;
        int least = 0;
        for (Token token : tokens.subList(from, to)) {
            depth += token.nesting();
            least = Math.min(least, depth);
        }
        return new Span(from + least, to + depth - least);
    }

    /** What stands in the first parentheses after this expression. */
    Span bracketedAfter(JsonNode expression) {
        int open = span(expression).to();
        while (!is(open, "(")) {
            open++;
        }
        return untilClosed(open + 1);
    }

    /** The last query of a UNION that stands in parentheses. The tree gives a query no place of its own. */
    Span afterUnion(JsonNode query) {
        IntSummaryStatistics bytes = new IntSummaryStatistics();
        addPlaces(query, bytes);
        int union = tokenAt(bytes.getMin());
        while (!is(union, "UNION")) {
            union--;
        }
        return untilClosed(union + (is(union + 1, "ALL") || is(union + 1, "DISTINCT") ? 2 : 1));
    }

    private Span untilClosed(int from) {
        int to = from;
        for (int depth = 0; depth + tokens.get(to).nesting() >= 0; to++) {
            depth += tokens.get(to).nesting();
        }
        return new Span(from, to);
    }

    /** With the replacements so far, in parentheses. */
    String operand(JsonNode expression) {
        return "(" + text(span(expression)) + ")";
    }

    void replace(JsonNode expression, String text) {
        replace(span(expression), text);
    }

    void replace(Span span, String text) {
        Map<Span, String> inner = within(span);
        replacedChars += text.length()
                - inner.values().stream().mapToLong(String::length).sum();
        if (replacedChars > Sql.MAX_JSON_CHARS / 4) {
            throw Failure.TOO_LARGE.because("with its comparisons written out, the statement takes over 4 MiB");
        }
        inner.clear();
        replacements.put(span, text);
    }

    String text() {
        return replacements.isEmpty()
                ? source
                : text(new Span(0, tokens.size())).strip();
    }

    String text(Span span) {
        StringBuilder text = new StringBuilder();
        int copied = tokens.get(span.from()).start();
        for (Map.Entry<Span, String> part : within(span).entrySet()) {
            text.append(source, copied, tokens.get(part.getKey().from()).start());
            text.append(' ').append(part.getValue()).append(' ');
            copied = tokens.get(part.getKey().to() - 1).end();
        }
        return text.append(source, copied, tokens.get(span.to() - 1).end()).toString();
    }

    /** False if the parser made it up, or if it was replaced already: the tree repeats parts such as the operand of a CASE. */
    boolean isAsWritten(JsonNode expression) {
        if (!expression.has(LENGTH)) {
            return false;
        }
        int start = expression.path(START).asInt();
        Span own =
                new Span(tokenAt(start), tokenAt(start + expression.path(LENGTH).asInt()));
        Span before = replacements.floorKey(own);
        return before == null || before.to() < own.to();
    }

    boolean hasChanged(JsonNode expression) {
        return !replacements.isEmpty()
                && expression.findValue(LENGTH) != null
                && !within(span(expression)).isEmpty();
    }

    /** The tree has a group only once, however many grouping sets repeat it. */
    void replaceRepeats(JsonNode group) {
        Span first = span(group);
        int length = first.to() - first.from();
        for (int from = first.to(); from + length <= tokens.size() && !is(from, "SELECT"); from++) {
            Span copy = new Span(from, from + length);
            Span before = replacements.lowerKey(copy);
            if ((is(from - 1, "(") || is(from - 1, ","))
                    && (AFTER_A_GROUP.stream().anyMatch(word -> is(copy.to(), word)) || copy.to() == tokens.size())
                    && (before == null || before.to() <= from)
                    && words(copy).equals(words(first))) {
                replace(copy, text(first));
            }
        }
    }

    private List<String> words(Span span) {
        return Lists.transform(
                tokens.subList(span.from(), span.to()),
                token -> token.kind() == Token.Kind.WORD
                        ? Ascii.toLowerCase(token.text())
                        : source.substring(token.start(), token.end()));
    }

    /** Those of a call such as {@code a.f(item)} are not its own. */
    Span withParentheses(JsonNode item) {
        Span span = span(item);
        while (is(span.from() - 1, "(") && is(span.to(), ")") && !is(span.from() - 3, ".")) {
            span = new Span(span.from() - 1, span.to() + 1);
        }
        return span;
    }

    /** Gives an alias to an item of a select list. The tree also has select lists that the parser made up. */
    void alias(JsonNode item, String alias) {
        Span span = withParentheses(item);
        int before = span.from() - (is(span.from() - 1, "ALL") ? 2 : 1);
        if (Stream.of("SELECT", "DISTINCT", ",", ")").anyMatch(word -> is(before, word))
                && !text(span).strip().startsWith(alias + ":")) {
            replace(span, alias + ": " + text(span));
        }
    }

    /** The same call, with its FILTER and OVER, of another function and without so many of its last arguments. */
    String callOf(JsonNode call, String function, int dropped) {
        Span span = span(call);
        int name = tokenAt(call.path(START).asInt());
        while (!(Ascii.equalsIgnoreCase(tokens.get(name).text(), SyntaxTree.function(call)) && is(name + 1, "("))) {
            name++;
        }
        List<Integer> ends = new ArrayList<>(List.of(name + 2));
        int close = name + 1;
        for (int depth = 1; depth > 0; ) {
            depth += tokens.get(++close).nesting();
            if (!is(ends.getLast(), "ORDER")
                    && (depth == 0 || (depth == 1 && (is(close, ",") || is(close, "ORDER"))))) {
                ends.add(close);
            }
        }
        return (name > span.from() ? text(new Span(span.from(), name)) : "")
                + function
                + text(new Span(name + 1, ends.get(ends.size() - 1 - dropped)))
                + text(new Span(close, span.to()));
    }

    private boolean is(int index, String word) {
        return index >= 0 && index < tokens.size() && tokens.get(index).is(word);
    }

    boolean follows(JsonNode expression, String word) {
        int from = span(expression).from();
        return from > 0 && tokens.get(from - 1).is(word);
    }

    /** In the tree, the NOT of NOT IN and NOT BETWEEN is outside the test. In the text it is inside, so it is put back. */
    void replaceTest(JsonNode test, String text) {
        replace(test, negatedAsWritten(test, text));
    }

    /** What the tree means by the test, which is without such a NOT. */
    String test(JsonNode test) {
        return negatedAsWritten(test, operand(test));
    }

    private String negatedAsWritten(JsonNode test, String text) {
        int own = tokenAt(test.path(START).asInt());
        boolean hasNot = own > span(test).from()
                && tokens.get(own - (tokens.get(own - 1).is("IN") ? 2 : 1)).is("NOT");
        return hasNot ? "(NOT " + text + ")" : text;
    }

    private Map<Span, String> within(Span span) {
        return replacements.subMap(span, new Span(span.to(), span.to()));
    }

    private int tokenAt(int byteOffset) {
        int index = Arrays.binarySearch(byteOffsets, byteOffset);
        return index < 0 ? -index - 1 : index;
    }

    private static void addPlaces(JsonNode node, IntSummaryStatistics bytes) {
        if (node.has(LENGTH)) {
            bytes.accept(node.path(START).asInt());
            bytes.accept(node.path(START).asInt() + node.path(LENGTH).asInt());
        }
        // A window's parts may stand in a WINDOW clause.
        if (!node.path("class").asText().equals("WINDOW")) {
            node.forEach(part -> addPlaces(part, bytes));
        }
    }
}
