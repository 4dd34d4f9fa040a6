package io.tallyhouse.query.engine.syntax;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Tells from a statement's words alone which column each numbered parameter is compared with, or stored in. */
public final class ParameterColumns {
    /** What a parameter stands beside. */
    public sealed interface Partner {}

    /** A column of one of the {@link #tables}, if any has it. */
    public record Named(String column) implements Partner {}

    /** A column of the first of the {@link #tables}. */
    public record Positioned(int index) implements Partner {}

    /** It follows LIMIT or OFFSET. */
    public record RowCount() implements Partner {}

    private static final String[] BEFORE_A_TEST = {"WHERE", "AND", "OR", "NOT", "ON", "SET", "WHEN", "HAVING", "(", ","
    };

    private final String sql;
    private final List<Token> tokens;

    /** For each token, the bracket that it is in, or else -1. */
    private final int[] openers;

    /** For each token, how many commas come before it in that bracket. */
    private final int[] items;

    public ParameterColumns(String sql) {
        SqlTokens all = SqlTokens.of(sql);
        this.sql = all.source();
        this.tokens = all.rest();
        this.openers = new int[tokens.size()];
        this.items = new int[tokens.size()];
        for (int at = 0, opener = -1, item = 0; at < tokens.size(); at++) {
            if (tokens.get(at).nesting() < 0 && opener >= 0) {
                item = items[opener];
                opener = openers[opener];
            }
            openers[at] = opener;
            items[at] = item;
            item += is(at, ",") ? 1 : 0;
            if (tokens.get(at).nesting() > 0) {
                opener = at;
                item = 0;
            }
        }
    }

    /** As written. Some may be WITH queries, or no names of tables at all. */
    public List<String> tables() {
        Set<String> names = new LinkedHashSet<>();
        for (int at = 1; at < tokens.size(); at++) {
            if (is(at - 1, "FROM", "JOIN", "UPDATE", "INTO", "USING") && isName(at)) {
                int last = at;
                while (is(last + 1, ".") && isName(last + 2)) {
                    last += 2;
                }
                names.add(sql.substring(tokens.get(at).start(), tokens.get(last).end()));
            }
        }
        return List.copyOf(names);
    }

    /** By the parameter's index, for its first place. */
    public Map<Integer, Partner> partners() {
        Set<String> aliases = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
        IntStream.range(1, tokens.size())
                .filter(at -> is(at - 1, "AS"))
                .forEach(at -> aliases.add(tokens.get(at).text()));
        int values = IntStream.range(0, is(0, "INSERT") ? tokens.size() : 0)
                .filter(at -> openers[at] < 0 && is(at, "VALUES", "SELECT"))
                .findFirst()
                .orElse(-1);
        List<String> inserted = insertedColumns(values);
        Map<Integer, Optional<Partner>> found = new HashMap<>();
        for (int at = 0; at + 1 < tokens.size(); at++) {
            if (is(at, "$")) {
                boolean isInserted =
                        is(values, "VALUES") && isWholeItem(at) && openers[at] > values && openers[openers[at]] < 0;
                found.putIfAbsent(
                        Placeholders.index(tokens.get(at), tokens.get(at + 1)),
                        isInserted
                                ? Optional.of(
                                        items[at] < inserted.size()
                                                ? new Named(inserted.get(items[at]))
                                                : new Positioned(items[at]))
                                : partner(at)
                                        .filter(each ->
                                                !(each instanceof Named named && aliases.contains(named.column()))));
            }
        }
        Map<Integer, Partner> partners = new HashMap<>();
        found.forEach((index, partner) -> partner.ifPresent(each -> partners.put(index, each)));
        return partners;
    }

    private List<String> insertedColumns(int values) {
        List<String> names = new ArrayList<>();
        for (int at = 0; at < values; at++) {
            if (openers[at] >= 0 && isName(at)) {
                names.add(tokens.get(at).text());
            }
        }
        return names;
    }

    private Optional<Partner> partner(int at) {
        if (is(at + 2, "+", "-", "*", "/", "%", "|", ":", "[", ".", "^", "AT")) {
            return Optional.empty();
        }
        if (is(at - 1, "LIMIT", "OFFSET")) {
            return Optional.of(new RowCount());
        }
        if (isWholeItem(at) && is(openers[at] - 1, "IN")) {
            return columnBefore(openers[at] - 1);
        }
        int between = is(at - 1, "AND") && is(at - 3, "$") ? at - 4 : at - 1;
        if (is(between, "BETWEEN")) {
            return columnBefore(between);
        }
        int operand = is(at - 1, "(") && is(at - 2, "ANY", "ALL") ? at - 2 : at;
        int operator = operand;
        while (is(operator - 1, "=", "<", ">", "!")) {
            operator--;
        }
        return operator == operand ? Optional.empty() : columnBefore(operator);
    }

    private Optional<Partner> columnBefore(int operator) {
        int column = operator - (is(operator - 1, "NOT") ? 2 : 1);
        int start = column;
        while (is(start - 1, ".")) {
            start -= 2;
        }
        return isName(column) && is(start - 1, BEFORE_A_TEST)
                ? Optional.of(new Named(tokens.get(column).text()))
                : Optional.empty();
    }

    private boolean isWholeItem(int at) {
        return is(at - 1, "(", ",") && is(at + 2, ")", ",") && openers[at] >= 0;
    }

    private boolean isName(int at) {
        return at >= 0
                && at < tokens.size()
                && (tokens.get(at).kind() == Token.Kind.WORD || tokens.get(at).kind() == Token.Kind.QUOTED_NAME);
    }

    private boolean is(int at, String... words) {
        return at >= 0 && at < tokens.size() && Stream.of(words).anyMatch(tokens.get(at)::is);
    }
}
