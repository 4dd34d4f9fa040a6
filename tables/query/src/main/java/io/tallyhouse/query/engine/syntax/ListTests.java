package io.tallyhouse.query.engine.syntax;

import io.tallyhouse.model.Failure;
import io.tallyhouse.query.engine.syntax.Respelling.Span;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Mends the operands of IN, ANY and ALL, which DuckDB's parser misreads in ways that its syntax tree no longer shows. */
public final class ListTests {
    /** The text of a select list names its columns, and must match the groups, so it keeps its spelling. */
    private enum Clause {
        SELECT_LIST,
        FILTER,
        OTHER
    }

    /** The macro that turns a NULL list, which DuckDB takes for an empty one, into a list of one NULL. */
    public static final String ELEMENTS = "tallyhouse_elements";

    private static final String TYPES = "(small|big)?int(eger|[248])?|text|varchar|uuid|date|timestamp(tz)?";
    private static final Pattern CAST_OF_ITEMS = Pattern.compile("(?i)::\\s*(%s)\\s*\\[]".formatted(TYPES));
    private static final Pattern PART_OF_A_CONSTANT = Pattern.compile("(?i)[-():]|\\d+|null|cast|as|" + TYPES);

    private final String source;
    private final List<Token> tokens;
    private final Respelling text;

    /** For each opening bracket that has been closed, the index of its mate. */
    private final int[] mates;

    private ListTests(SqlTokens query) {
        this.source = query.source();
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
        Deque<Clause> outerClauses = new ArrayDeque<>();
        Clause clause = Clause.OTHER;
        int lastTest = -1;
        for (int index = 0; index < tokens.size(); index++) {
            if (isQuantifier(index) && !is(index + 1, "(")) {
                throw Failure.INVALID.because("put the list after ANY or ALL in parentheses");
            }
            if (is(index, "EXISTS", "IN") || isQuantifier(index)) {
                lastTest = index;
            } else if (tokens.get(index).nesting() > 0) {
                open.push(index);
                outerClauses.push(clause);
            } else if (tokens.get(index).nesting() < 0 && !open.isEmpty()) {
                int start = open.pop();
                clause = outerClauses.pop();
                mates[start] = index;
                if (is(start, "(") && index > start + 1) {
                    mendOperand(new Span(start + 1, index), lastTest > start, clause);
                }
            } else if (outerClauses.peek() != Clause.SELECT_LIST) {
                clause = clauseAt(index, clause);
            }
        }
        return text.text();
    }

    private Clause clauseAt(int index, Clause before) {
        if (is(index, "SELECT")) {
            return Clause.SELECT_LIST;
        }
        if (is(index, "WHERE") || (is(index, "ON") && !is(index - 1, "DISTINCT"))) {
            return Clause.FILTER;
        }
        boolean beginsAnother = is(index, "GROUP", "HAVING", "QUALIFY", "ORDER", "USING")
                || (is(index, "FROM") && !is(index - 1, "DISTINCT"));
        return beginsAnother ? Clause.OTHER : before;
    }

    private void mendOperand(Span operand, boolean hasTest, Clause clause) {
        int word = operand.from() - 2;
        if (clause == Clause.FILTER && isQuantifier(word) && isEquality(word) && trySpellingAsIn(operand)) {
            return;
        }
        if (isQuantifier(word) && !isQuery(operand)) {
            text.replace(operand, "%s((%s))".formatted(ELEMENTS, text.text(operand)));
        } else if (is(word, "IN") && hasTest && !isQuery(operand) && isOneItem(operand)) {
            // Otherwise the parser keeps only the subquery of a lone EXISTS, IN or ANY.
            text.replace(operand, "coalesce(%s)".formatted(text.text(operand)));
        }
    }

    private boolean isEquality(int quantifier) {
        return is(quantifier, "ANY", "SOME") && is(quantifier - 1, "=") && !is(quantifier - 2, "<", ">", "!", "=");
    }

    /**
     * Turns {@code = ANY} of a list of constants into IN, if that is what it is. DuckDB would make a join of it, which prunes no file and
     * gives quoted items no type but text.
     */
    private boolean trySpellingAsIn(Span operand) {
        int open = operand.from() + (is(operand.from(), "ARRAY", "list_value") ? 1 : 0);
        boolean isList = is(open, "[") ? !is(open - 1, "list_value") : is(open, "(") && is(open - 1, "list_value");
        if (!isList || mates[open] == open + 1) {
            return false;
        }
        SqlTokens rest = new SqlTokens(source, tokens.subList(mates[open] + 1, operand.to()));
        Matcher cast = CAST_OF_ITEMS.matcher(rest.text());
        List<SqlTokens> items = new SqlTokens(source, tokens.subList(open + 1, mates[open])).list();
        if (!(rest.isEmpty() || cast.matches()) || !items.stream().allMatch(ListTests::isConstant)) {
            return false;
        }
        String form = rest.isEmpty() ? "%s" : "CAST(%s AS " + cast.group(1) + ")";
        text.replace(
                new Span(operand.from() - 3, operand.to() + 1),
                "IN (%s)".formatted(Sql.list(items, item -> form.formatted(item.text()))));
        return true;
    }

    private static boolean isConstant(SqlTokens item) {
        return !item.isEmpty()
                && item.rest().stream()
                        .allMatch(token -> token.kind() == Token.Kind.STRING
                                || (token.kind() != Token.Kind.QUOTED_NAME
                                        && PART_OF_A_CONSTANT
                                                .matcher(token.text())
                                                .matches()));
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
