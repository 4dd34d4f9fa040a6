package io.tallyhouse.query.engine.syntax;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import com.google.common.primitives.Ints;
import io.tallyhouse.model.Failure;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The places in a statement that take parameters: each {@code ?}, or {@code $1}, {@code $2} and so on. A value is
 * written there as a literal, so it prunes files as any constant does, and works in every kind of statement.
 */
public final class Placeholders {
    /**
     * @param cast the type that the statement casts it to, or empty
     * @param isKept whether it is stored, returned or joined to a text as it is
     */
    private record Place(int index, int start, int end, String cast, boolean isKept) {}

    /** PostgreSQL's protocol counts them in 16 bits. */
    private static final int MAX_COUNT = 65_535;

    private static final String IN_ANY = "[]";

    private static final Pattern TYPE = Pattern.compile("(?i)[a-z]\\w{0,31}(\\(\\d{1,3}(, ?\\d{1,3})?\\))?(\\[]){0,8}");

    private static final Map<String, String> SYNONYMS =
            Map.of("INT", "INT4", "SMALLINT", "INT2", "REAL", "FLOAT4", "DEC", "NUMERIC");

    private final String sql;
    private final List<Place> places;

    private Placeholders(String sql, List<Place> places) {
        this.sql = sql;
        this.places = places;
    }

    public static Placeholders in(String sql) {
        List<Token> tokens = SqlTokens.of(sql).rest();
        List<Place> plain = new ArrayList<>();
        List<Place> numbered = new ArrayList<>();
        Deque<Boolean> listsValues = new ArrayDeque<>(List.of(true));
        for (int at = 0; at < tokens.size(); at++) {
            Token token = tokens.get(at);
            if (token.nesting() > 0) {
                listsValues.push(listsValues.element()
                        && isAny(tokens, at - 1, "VALUES", ",")
                        && !isAny(tokens, at + 1, "SELECT", "VALUES", "WITH", "FROM"));
            } else if (token.nesting() < 0 && listsValues.size() > 1) {
                listsValues.pop();
            }
            if (token.is("?")) {
                plain.add(new Place(
                        plain.size(),
                        token.start(),
                        token.end(),
                        cast(tokens, at, at + 1),
                        isKept(tokens, at, at + 1, listsValues.element())));
            } else if (token.is("$") && at + 1 < tokens.size()) {
                Token number = tokens.get(at + 1);
                numbered.add(new Place(
                        index(token, number),
                        token.start(),
                        number.end(),
                        cast(tokens, at, at + 2),
                        isKept(tokens, at, at + 2, listsValues.element())));
            }
        }
        if (!plain.isEmpty() && !numbered.isEmpty()) {
            throw Failure.INVALID.because("a statement's parameters are either all ? or all numbered, as in $1");
        }
        if (plain.size() > MAX_COUNT) {
            throw Failure.TOO_LARGE.because("a statement has at most 65,535 parameters");
        }
        return new Placeholders(sql, plain.isEmpty() ? numbered : plain);
    }

    /** How many values the statement takes. */
    public int count() {
        return places.stream().mapToInt(Place::index).max().orElse(-1) + 1;
    }

    /**
     * For each parameter, the type that the statement casts it to, in upper case, or else empty.
     * One that stands alone in ANY or ALL, or after IN, counts as a list of text.
     */
    public List<String> casts() {
        ListMultimap<Integer, Place> byIndex = Multimaps.index(places, Place::index);
        return IntStream.range(0, count())
                .mapToObj(index -> sharedType(Lists.transform(byIndex.get(index), Place::cast)))
                .toList();
    }

    /**
     * The statement in which, as in PostgreSQL, a parameter whose first place has a cast has that type wherever it has none.
     *
     * @param isText whether the parameter with this index has no type of its own
     */
    public String withFirstCasts(IntPredicate isText) {
        ListMultimap<Integer, Place> byIndex = Multimaps.index(places, Place::index);
        StringBuilder text = new StringBuilder(sql);
        List<String> shared = casts();
        for (Place place : places.reversed()) {
            String first = byIndex.get(place.index()).getFirst().cast();
            if (place.cast().isEmpty()
                    && TYPE.matcher(first).matches()
                    && shared.get(place.index()).isEmpty()
                    && isText.test(place.index())) {
                text.insert(place.end(), "::" + first + " ");
            }
        }
        return text.toString();
    }

    /** Whether some place has no cast. */
    public boolean hasUncast() {
        return places.stream()
                .anyMatch(place -> place.cast().isEmpty() || place.cast().equals(IN_ANY));
    }

    /** The parameters whose first place has no cast. */
    public BitSet bareAtFirst() {
        BitSet bare = new BitSet();
        places.reversed().forEach(place -> bare.set(place.index(), place.cast().isEmpty()));
        return bare;
    }

    /** The parameters that are compared or computed with in a place that has no cast. */
    public BitSet bareOperands() {
        BitSet operands = new BitSet();
        places.stream()
                .filter(place -> place.cast().isEmpty() && !place.isKept())
                .forEach(place -> operands.set(place.index()));
        return operands;
    }

    /** @param isListed whether it is outside any subquery, call, IN list or other part of an expression */
    private static boolean isKept(List<Token> tokens, int first, int after, boolean isListed) {
        boolean begins = isAny(tokens, first - 1, "(", ",", "SELECT")
                || (isAny(tokens, first - 1, "=")
                        && isAny(tokens, first - 3, "SET", ",")
                        && isAny(tokens, 0, "UPDATE", "MERGE"));
        boolean ends = after == tokens.size() || isAny(tokens, after, ")", ",", "AS", "FROM", "WHERE", "WHEN");
        return (isListed && begins && ends)
                || isAny(tokens, first - 1, "|", "LIKE", "ILIKE")
                || isAny(tokens, after, "|");
    }

    private static boolean isAny(List<Token> tokens, int at, String... words) {
        return at >= 0 && at < tokens.size() && Stream.of(words).anyMatch(tokens.get(at)::is);
    }

    /** A cast may narrow neither another cast, nor a place before it. */
    private static String sharedType(List<String> casts) {
        List<String> stated = casts.stream()
                .filter(cast -> !cast.isEmpty() && !cast.equals(IN_ANY))
                .distinct()
                .toList();
        // DuckDB does not read PostgreSQL's text of an array.
        if (casts.stream().anyMatch(cast -> cast.endsWith(IN_ANY))) {
            return stated.size() == 1 ? stated.getFirst() : "VARCHAR[]";
        }
        // As text, a fraction would be rounded to the type of the column that it meets.
        if (stated.size() == 1 && stated.getFirst().matches("DOUBLE|FLOAT8|NUMERIC|DECIMAL")) {
            return stated.getFirst();
        }
        return stated.size() == 1 ? casts.getFirst() : "";
    }

    /** @param values JSON's own, or objects that give a type with the value */
    public String filled(List<JsonNode> values, int maxChars) {
        if (values.size() != count()) {
            throw Failure.INVALID.because(
                    "the statement takes %d parameter(s), but was given %d".formatted(count(), values.size()));
        }
        StringBuilder text = new StringBuilder();
        int copied = 0;
        for (Place place : places) {
            text.append(sql, copied, place.start())
                    .append(' ')
                    .append(literal(values.get(place.index())))
                    .append(' ');
            copied = place.end();
            if (text.length() > maxChars) {
                throw Failure.TOO_LARGE.because(
                        "a statement has at most %d KiB, with its parameters".formatted(maxChars >> 10));
            }
        }
        return text.append(sql, copied, sql.length()).toString();
    }

    /** The statement with a {@code ?} in each place. */
    public String unnumbered() {
        return respelled(_ -> "?");
    }

    /** The statement with a parameter of its own in each place. */
    public String numberedByPlace() {
        return respelled(place -> "$" + (place + 1));
    }

    /** For each place, the index of its parameter. */
    public List<Integer> indexes() {
        return Lists.transform(places, Place::index);
    }

    private String respelled(IntFunction<String> byPlace) {
        StringBuilder text = new StringBuilder();
        int copied = 0;
        for (int at = 0; at < places.size(); at++) {
            text.append(sql, copied, places.get(at).start()).append(byPlace.apply(at));
            copied = places.get(at).end();
        }
        return text.append(sql, copied, sql.length()).toString();
    }

    /** The value of each place. */
    public List<?> inOrder(List<?> values) {
        return Lists.transform(places, place -> values.get(place.index()));
    }

    static int index(Token sign, Token number) {
        Integer position =
                number.kind() == Token.Kind.OTHER && number.start() == sign.end() ? Ints.tryParse(number.text()) : null;
        if (position == null || position < 1 || position > MAX_COUNT) {
            throw Failure.INVALID.because("a parameter is written as ?, or as $1 to $" + MAX_COUNT);
        }
        return position - 1;
    }

    private static String cast(List<Token> tokens, int first, int after) {
        SqlTokens rest = new SqlTokens("", tokens.subList(after, tokens.size()));
        if (first >= 2 && Stream.of("ANY", "ALL").anyMatch(tokens.get(first - 2)::is) && rest.peek(")")) {
            return IN_ANY;
        }
        boolean isCast =
                rest.accept(": :") || (first >= 2 && tokens.get(first - 2).is("CAST") && rest.accept("AS"));
        if (!isCast && isAny(tokens, first - 1, "IN") && !rest.peek("|", "[") && !isInPosition(tokens, first - 1)) {
            return IN_ANY;
        }
        return isCast && !rest.isEmpty() ? typeName(rest) : "";
    }

    /** The IN of {@code position(a IN b)} takes a text. */
    private static boolean isInPosition(List<Token> tokens, int in) {
        int at = in;
        for (int depth = 0;
                depth < 1 && at > 0 && (depth < 0 || !(isAny(tokens, at - 1, "IN") && isAny(tokens, at, "?", "$"))); ) {
            depth += tokens.get(--at).nesting();
        }
        return tokens.get(at).is("(") && isAny(tokens, at - 1, "POSITION");
    }

    /** A type may hold more than its first word does, as FLOAT(53) does. */
    private static String typeName(SqlTokens type) {
        type.accept("pg_catalog .");
        String name = Ascii.toUpperCase(type.value());
        name = SYNONYMS.getOrDefault(name, name);
        if (type.peek("(")) {
            name = name.equals("FLOAT") ? "DOUBLE" : name;
            type.parenthesized();
        }
        var _ = type.accept("WITHOUT TIME ZONE") || type.accept("PRECISION");
        return name + (type.accept("WITH TIME ZONE") ? "TZ" : "") + (type.peek("[", "ARRAY") ? "[]" : "");
    }

    /** The parentheses keep a string from being read as a name, or as the rest of the string before it. */
    public static String literal(JsonNode value) {
        return switch (value.getNodeType()) {
            case NULL, BOOLEAN -> "(" + value.asText() + ")";
            case NUMBER -> numberForm(value).formatted(value.asText());
            case STRING -> string(value.asText());
            case ARRAY -> "list_value(" + Sql.list(ImmutableList.copyOf(value), Placeholders::literal) + ")";
            default -> typed(value);
        };
    }

    /** Without a cast, an integer would be a column's position in ORDER BY, GROUP BY and DISTINCT ON. */
    private static String numberForm(JsonNode number) {
        if (!number.isIntegralNumber()) {
            return "CAST('%s' AS DOUBLE)";
        }
        return number.canConvertToInt() ? "('%s'::INT)" : number.canConvertToLong() ? "('%s'::BIGINT)" : "(%s)";
    }

    /** DuckDB takes no NUL in a statement. */
    private static String string(String text) {
        String quoted = Sql.string(text);
        String spelled = quoted.replace("\0", "', chr(0), '");
        return (spelled.equals(quoted) ? "(" : "concat(") + spelled + ")";
    }

    private static String typed(JsonNode typed) {
        String type = typed.path("type").asText();
        if (typed.size() != 2 || !typed.has("value") || !TYPE.matcher(type).matches()) {
            throw Failure.INVALID.because("a parameter that is an object has a type's name and a value, as in"
                    + " {\"type\": \"DATE\", \"value\": \"2027-01-05\"}");
        }
        String value = literal(typed.required("value"));
        return "CAST(%s AS %s)".formatted(type.equalsIgnoreCase("BLOB") ? "unhex(" + value + ")" : value, type);
    }
}
