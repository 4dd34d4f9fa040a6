package io.tallyhouse.query.engine.syntax;

import io.tallyhouse.model.Failure;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/** Bounds the types that DuckDB describes before the node parses them. A short query can compute a type of any size. */
public final class TypeLimits {
    /** About three times what the widest table has. */
    private static final int MAX_TOKENS = 250_000;

    /** The code that reads a type recurses. No table is so deep, since its full names would be too long. */
    private static final int MAX_DEPTH = 512;

    private TypeLimits() {}

    /** @param described the types of a query's columns, as DESCRIBE spells them */
    public static void check(List<String> described) {
        List<Token> tokens =
                Lexer.read(String.join(",", described), MAX_TOKENS + 1).rest();
        if (tokens.size() > MAX_TOKENS) {
            throw Failure.TOO_LARGE.because(
                    "written out, the columns' types have over %d words and signs".formatted(MAX_TOKENS));
        }
        // Backwards, since a list's brackets come after its element.
        Deque<Integer> enclosing = new ArrayDeque<>(List.of(0));
        int depth = 0;
        for (Token token : tokens.reversed()) {
            if (token.is("]")) {
                depth++;
            } else if (token.is(")")) {
                enclosing.push(++depth);
            } else if (token.is("(")) {
                enclosing.pop();
            } else if (token.is(",")) {
                depth = enclosing.element();
            }
            if (depth > MAX_DEPTH) {
                throw Failure.TOO_LARGE.because(
                        "the columns' types are nested over %d levels deep".formatted(MAX_DEPTH));
            }
        }
    }
}
