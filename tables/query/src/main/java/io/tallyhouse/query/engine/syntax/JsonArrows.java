package io.tallyhouse.query.engine.syntax;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Streams;
import io.tallyhouse.query.engine.syntax.Respelling.Span;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Puts {@code p -> 'a'} in parentheses where it is tested or joined to a text. The arrow also makes a lambda, so DuckDB binds it last of all, and would
 * look {@code p -> 'a' > 0} up under the key {@code 'a' > 0}.
 */
public final class JsonArrows {
    private static final String[] TESTS = {
        "=", "<", ">", "!", "|", "AND", "OR", "NOT", "IN", "IS", "BETWEEN", "LIKE", "ILIKE", "SIMILAR"
    };

    private static final Pattern TAKES_A_LAMBDA =
            Pattern.compile("(?i).*(transform|apply|filter|reduce|columns|invoke)");

    private final List<Token> tokens;

    private JsonArrows(List<Token> tokens) {
        this.tokens = tokens;
    }

    public static SqlTokens bound(SqlTokens query) {
        if (!query.source().contains("->")) {
            return query;
        }
        Respelling text = new Respelling(query);
        new JsonArrows(query.rest()).bind(text);
        return SqlTokens.of(text.text());
    }

    /** Refuses an arrow before {@code ||} that has been left as it is, since its value or its key is computed. */
    static void refuseOthers(JsonNode parent, Respelling text) {
        if (parent.has("expression") && !parent.has("type")) {
            // It only wraps an argument, which has been judged with its call.
            return;
        }
        boolean takesALambda =
                TAKES_A_LAMBDA.matcher(SyntaxTree.function(parent)).matches() || parent.has("columns");
        Stream<JsonNode> parts = Streams.concat(
                SyntaxTree.arguments(parent).stream(),
                parent.valueStream().flatMap(part -> part.isArray() ? part.valueStream() : Stream.of(part)));
        RefusedForms.refuseIf(
                !takesALambda
                        && parts.anyMatch(
                                arrow -> arrow.path("syntax_type").asText().equals("SINGLE_ARROW")
                                        && SyntaxTree.function(arrow.path("expr"))
                                                .equals("||")
                                        && text.follows(arrow.path("expr"), ">")),
                "-> before ||; write (json -> key) || text, or json -> (key || text)");
    }

    private void bind(Respelling text) {
        Deque<Integer> open = new ArrayDeque<>(List.of(0));
        for (int at = 0; at < tokens.size(); at++) {
            if (tokens.get(at).nesting() > 0) {
                open.push(at);
            } else if (tokens.get(at).nesting() < 0 && open.size() > 1) {
                open.pop();
            } else if (isName(at) && !is(at - 1, ".", ":") && arrowAt(at - 2) == 0 && !isLambda(at, open.element())) {
                Span path = new Span(at, endOfPath(at));
                if (path.to() > at && isTested(path)) {
                    text.replace(path, "(" + text.text(path) + ")");
                }
            }
        }
    }

    /** The start itself, if no single arrow follows the column's name. */
    private int endOfPath(int start) {
        int end = start + 1;
        while (is(end, ".") && isName(end + 1)) {
            end += 2;
        }
        boolean hasSingle = false;
        for (int arrow = arrowAt(end); arrow > 0 && isKey(end + arrow); arrow = arrowAt(end)) {
            hasSingle |= arrow == 2;
            end += arrow + 1;
        }
        return hasSingle ? end : start;
    }

    private boolean isTested(Span path) {
        boolean isWhole = is(path.from() - 1, "(", ",") || is(path.from() - 1, TESTS) || isWord(path.from() - 1);
        boolean hasEnded = path.to() == tokens.size() || is(path.to(), ")", ",") || isWord(path.to());
        return isWhole && (is(path.to(), TESTS) || (hasEnded && is(path.from() - 1, TESTS)));
    }

    private boolean isLambda(int parameter, int bracket) {
        return is(parameter - 1, "(", ",")
                && arrowAt(parameter + 1) == 2
                && isName(bracket - 1)
                && TAKES_A_LAMBDA.matcher(tokens.get(bracket - 1).text()).matches();
    }

    /** How many tokens it has. */
    private int arrowAt(int index) {
        return is(index, "-") && touches(index + 1) ? (touches(index + 2) ? 3 : 2) : 0;
    }

    private boolean touches(int index) {
        return is(index, ">")
                && tokens.get(index - 1).end() == tokens.get(index).start();
    }

    private boolean isKey(int index) {
        return has(index, Token.Kind.STRING)
                || (index < tokens.size() && tokens.get(index).text().matches("\\d+"));
    }

    private boolean isName(int index) {
        return isWord(index) || has(index, Token.Kind.QUOTED_NAME);
    }

    private boolean isWord(int index) {
        return has(index, Token.Kind.WORD);
    }

    private boolean has(int index, Token.Kind kind) {
        return index >= 0 && index < tokens.size() && tokens.get(index).kind() == kind;
    }

    private boolean is(int index, String... words) {
        return index >= 0 && index < tokens.size() && Stream.of(words).anyMatch(tokens.get(index)::is);
    }
}
