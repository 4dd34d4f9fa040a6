package io.tallyhouse.query.engine.syntax;

import io.tallyhouse.model.Failure;
import io.tallyhouse.query.engine.syntax.Respelling.Span;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.stream.Stream;

/** Mends the operands of IN, ANY and ALL, which DuckDB's parser misreads in ways that its syntax tree no longer shows. */
public final class ListTests {
    /** The macro that turns a NULL list, which DuckDB takes for an empty one, into a list of one NULL. */
    public static final String ELEMENTS = "tallyhouse_elements";

    private final List<Token> tokens;
    private final Respelling text;

    /** For each opening bracket that has been closed, the index of its mate. */
    private final int[] mates;

    private ListTests(SqlTokens query) {
        this.tokens = query.rest();
        this.text = new Respelling(query);
        this.mates = new int[tokens.size()];
    }

    public static SqlTokens mended(SqlTokens query) {
        String mended = new ListTests(query).mend();
        return mended.equals(query.source()) ? query : SqlTokens.of(mended);
    }

    private String mend() {
        Deque<Integer> open = new ArrayDeque<>();
        int lastTest = -1;
        for (int index = 0; index < tokens.size(); index++) {
            if (isQuantifier(index) && !is(index + 1, "(")) {
                throw Failure.INVALID.because("put the list after ANY or ALL in parentheses");
            }
            if (is(index, "EXISTS", "IN") || isQuantifier(index)) {
                lastTest = index;
            } else if (tokens.get(index).nesting() > 0) {
                open.push(index);
            } else if (tokens.get(index).nesting() < 0 && !open.isEmpty()) {
                int start = open.pop();
                mates[start] = index;
                if (is(start, "(") && index > start + 1) {
                    mendOperand(new Span(start + 1, index), lastTest > start);
                }
            }
        }
        return text.text();
    }

    private void mendOperand(Span operand, boolean hasTest) {
        int word = operand.from() - 2;
        if (isQuantifier(word) && !isQuery(operand)) {
            text.replace(operand, "%s((%s))".formatted(ELEMENTS, text.text(operand)));
        } else if (is(word, "IN") && hasTest && !isQuery(operand) && isOneItem(operand)) {
            // Otherwise the parser keeps only the subquery of a lone EXISTS, IN or ANY.
            text.replace(operand, "coalesce(%s)".formatted(text.text(operand)));
        }
    }

    private boolean isQuantifier(int index) {
        boolean followsOperator = is(index - 1, "=", "<", ">", "~") || (is(index - 1, "*") && is(index - 2, "~"));
        return is(index, "ANY", "SOME", "ALL") && followsOperator;
    }

    private boolean isQuery(Span operand) {
        int first = operand.from();
        for (int end = operand.to(); is(first, "("); end = mates[first++]) {
            int after = mates[first] + 1;
            if (after < end) {
                return is(after, "UNION", "EXCEPT", "INTERSECT", "ORDER", "LIMIT", "OFFSET", "FETCH");
            }
        }
        return is(
                        first,
                        "SELECT",
                        "FROM",
                        "WITH",
                        "TABLE",
                        "PIVOT",
                        "UNPIVOT",
                        "PIVOT_WIDER",
                        "PIVOT_LONGER",
                        "DESCRIBE",
                        "SUMMARIZE",
                        "SHOW")
                || (is(first, "VALUES") && is(first + 1, "("));
    }

    /** A list may end with a comma. */
    private boolean isOneItem(Span list) {
        for (int index = list.from(); index < list.to() - 1; index = Math.max(index, mates[index]) + 1) {
            if (is(index, ",")) {
                return false;
            }
        }
        return true;
    }

    private boolean is(int index, String... words) {
        return index >= 0 && index < tokens.size() && Stream.of(words).anyMatch(tokens.get(index)::is);
    }
}
