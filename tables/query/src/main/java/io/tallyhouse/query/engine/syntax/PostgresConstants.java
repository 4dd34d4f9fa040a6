package io.tallyhouse.query.engine.syntax;

import com.google.common.base.Ascii;
import io.tallyhouse.model.Failure;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Keeps the value of a constant or parameter that is cast to {@code bytea} or {@code numeric}, as PostgreSQL does. */
public final class PostgresConstants {
    /** DuckDB decodes only the first of these bytes, and takes the other digits for letters. */
    private static final Pattern HEX_BYTES = Pattern.compile("\\\\x[0-9a-fA-F]{3,}");

    public static final Pattern NUMBER =
            Pattern.compile("[+-]?(\\d{1,500}(\\.\\d{0,500})?|\\.\\d{1,500})([eE][+-]?\\d{1,3})?");

    private static final Pattern OTHER_STRING = Pattern.compile("(?s)[eE]'(.*)'|(\\$[^$]*\\$)(.*)\\2");

    private static final int MAX_DIGITS = 38;

    /** DuckDB's numeric has this many digits before its point, and this many after. */
    private static final int USUAL_WHOLE = 15;

    private static final int USUAL_SCALE = 3;

    private static final List<String> NUMERICS = List.of("NUMERIC", "DECIMAL", "DEC");

    private static final Pattern BEFORE_A_VALUE = Pattern.compile(
            "(?i)SELECT|DISTINCT|FROM|WHERE|ON|BY|HAVING|QUALIFY|AND|OR|NOT|BETWEEN|CASE|WHEN|THEN|ELSE|I?LIKE");

    private final String sql;
    private final List<Token> tokens;
    private final NavigableMap<Integer, String> insertions = new TreeMap<>();

    /** Where the word ends that an insertion replaces. */
    private final Map<Integer, Integer> marked = new HashMap<>();

    /** Within an INSERT's VALUES, a column's type tells what its text means. */
    private boolean isInValues;

    private int lists;

    private PostgresConstants(String sql) {
        this.sql = sql;
        this.tokens = SqlTokens.of(sql).rest();
    }

    /** @param parameters the text of each, or of its elements */
    public static String respelled(String sql, List<List<String>> parameters) {
        PostgresConstants constants = new PostgresConstants(sql);
        constants.findAll(parameters);
        constants.markOtherNumerics();
        StringBuilder text = new StringBuilder(sql);
        constants
                .insertions
                .descendingMap()
                .forEach((at, words) -> text.replace(at, constants.marked.getOrDefault(at, at), words));
        return text.toString();
    }

    /** The precision and scale that hold all these numbers, as in {@code (20, 5)}. Empty if the usual ones do. */
    public static String digitsFor(List<String> values) {
        int whole = 0;
        int scale = 0;
        for (String value : values) {
            if (NUMBER.matcher(value.strip()).matches()) {
                BigDecimal number = new BigDecimal(value.strip()).stripTrailingZeros();
                whole = Math.max(whole, number.precision() - number.scale());
                scale = Math.max(scale, number.scale());
            }
        }
        if (whole + scale > MAX_DIGITS) {
            throw Failure.INVALID.because("a numeric has at most 38 digits, and those in an array share one scale");
        }
        scale = Math.max(scale, Math.min(USUAL_SCALE, MAX_DIGITS - whole));
        return whole <= USUAL_WHOLE && scale <= USUAL_SCALE
                ? ""
                : "(%d, %d)".formatted(Math.min(MAX_DIGITS, Math.max(whole, USUAL_WHOLE) + scale), scale);
    }

    /** Such text is other bytes in each dialect, so it is stored only with a cast that says which is meant. */
    static String refusingHexText(String value, String otherwise) {
        // The guard repeats its value, which thousands of rows have no room for.
        List<Token> words = SqlTokens.of(value).rest().stream()
                .filter(token -> !token.is("(") && !token.is(")"))
                .toList()
                .reversed();
        boolean isCast = words.size() > 2
                && (words.getFirst().is("BYTEA") || words.getFirst().is("BLOB"))
                && (words.get(1).is(":") || words.get(1).is("AS"));
        if (isCast || (words.size() == 1 && words.getFirst().kind() == Token.Kind.STRING && !value.contains("\\x"))) {
            return otherwise;
        }
        return """
        CASE WHEN typeof((%1$s)) = 'VARCHAR' AND regexp_full_match(CAST((%1$s) AS VARCHAR), '%2$s')
        THEN error('this text could be bytes in the hex format; cast it to bytea if so, or else to BLOB')
        ELSE %3$s END""".formatted(value, HEX_BYTES, otherwise);
    }

    private void findAll(List<List<String>> parameters) {
        int plain = 0;
        for (int at = 0; at < tokens.size(); ) {
            Token token = tokens.get(at);
            int first = at++;
            isInValues |= token.is("VALUES") && tokens.getFirst().is("INSERT");
            Matcher number = NUMBER.matcher(sql).region(token.start(), sql.length());
            Matcher string = OTHER_STRING.matcher(sql).region(token.start(), token.end());
            lists += token.is("[") || token.is("]") ? token.nesting() : 0;
            if (token.kind() == Token.Kind.STRING) {
                followCasts(first, at, List.of(token.text()));
            } else if (token.kind() == Token.Kind.OTHER && string.matches()) {
                followCasts(
                        first,
                        at,
                        List.of(
                                string.group(1) == null
                                        ? string.group(3)
                                        : string.group(1).replaceAll("\\\\(.)", "$1")));
            } else if (token.is("?") || (token.is("$") && at < tokens.size())) {
                int index = token.is("?") ? plain++ : Placeholders.index(token, tokens.get(at++));
                followCasts(first, at, index < parameters.size() ? parameters.get(index) : List.of());
            } else if (number.lookingAt()) {
                while (at < tokens.size() && tokens.get(at).start() < number.end()) {
                    at++;
                }
                followCasts(first, at, List.of(number.group()));
            }
        }
    }

    /** A driver may add parentheses and a cast of its own, inside the statement's. */
    private void followCasts(int first, int after, List<String> values) {
        SqlTokens rest = new SqlTokens(sql, tokens.subList(after, tokens.size()));
        int before = is(first - 1, "-") ? first - 2 : first - 1;
        boolean isCast = is(before, "BLOB");
        if (tokens.get(first).kind() == Token.Kind.STRING && NUMERICS.stream().anyMatch(name -> is(first - 1, name))) {
            insertions.put(tokens.get(first - 1).end(), digitsFor(values));
        }
        while (true) {
            boolean isInCast = is(before, "(") && (is(before - 1, "CAST") || is(before - 1, "TRY_CAST"));
            if ((isInCast || opensGroup(before)) && rest.accept(")")) {
                before -= isInCast ? 2 : 1;
                continue;
            }
            if (!rest.accept(": :") && !(isInCast && rest.accept("AS"))) {
                break;
            }
            isCast = true;
            rest.accept("pg_catalog .");
            String type = rest.accept("DOUBLE PRECISION") ? "DOUBLE" : Ascii.toUpperCase(rest.value());
            if (type.equals("BYTEA")) {
                decodeIfHex(first, after, values);
            } else if (NUMERICS.contains(type) && !rest.peek("(")) {
                if (values.stream()
                        .allMatch(value -> NUMBER.matcher(value.strip()).matches())) {
                    insertions.put(rest.offset(), digitsFor(values));
                }
            } else if (!type.matches("TEXT|VARCHAR|DOUBLE")) {
                break;
            } else if (rest.peek("(")) {
                rest.parenthesized();
            }
        }
        boolean meetsAColumn = isInValues && lists == 0 && !is(first - 1, "BYTEA");
        if (!isCast && !meetsAColumn && values.stream().anyMatch(HEX_BYTES.asMatchPredicate())) {
            throw Failure.INVALID.because(
                    "a text could be a BLOB in the hex format; cast it to bytea if so, or else to text");
        }
    }

    private void decodeIfHex(int first, int after, List<String> values) {
        if (values.equals(List.of("\\x")) || values.stream().anyMatch(HEX_BYTES.asMatchPredicate())) {
            if (values.getFirst().length() % 2 != 0) {
                throw Failure.INVALID.because("bytes in the hex format need an even number of digits");
            }
            insertions.put(tokens.get(first).start(), " unhex(substr(");
            insertions.put(tokens.get(after - 1).end(), ", 3))");
        }
    }

    /** Their values are known only to the engine, which is told which numeric is meant. */
    private void markOtherNumerics() {
        for (int at = 2; at < tokens.size(); at++) {
            Token type = tokens.get(at);
            if (NUMERICS.stream().anyMatch(type::is)
                    && !is(at + 1, "(")
                    && !insertions.containsKey(type.end())
                    && PostgresTypeNames.isCasts(tokens, at)) {
                marked.put(type.start(), type.end());
                insertions.put(type.start(), "pg_catalog.numeric");
            }
        }
    }

    /** After any other word, a parenthesis begins a function's arguments. */
    private boolean opensGroup(int at) {
        return is(at, "(")
                && (at == 0
                        || tokens.get(at - 1).kind() == Token.Kind.OTHER
                        || BEFORE_A_VALUE.matcher(tokens.get(at - 1).text()).matches());
    }

    private boolean is(int at, String text) {
        return at >= 0 && at < tokens.size() && tokens.get(at).is(text);
    }
}
